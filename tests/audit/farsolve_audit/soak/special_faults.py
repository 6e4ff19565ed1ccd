"""Faults that need a story of their own. The admin's requests within them are recorded like anybody's."""

import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np

from farsolve_lab.processes import process_group

from . import disks, generation_faults
from .evidence import acknowledges
from .means import Skipped
from .record import ENDED, Call
from .systems import CORRECTION, System, matrix_file
from farsolve_lab import issued

GROUPS = {
    "generations": generation_faults.KINDS,
    "repair": ("dead_disks", "scanner_away", "wipe_in_outage"),
    "voters": ("flip_key", "flip_state", "flip_in_blackout", "lose_last_writes", "empty_workers_first"),
    "members": ("drain_sites", "drain_half", "grow", "retire"),
    "uploads": ("lose_piece", "free_id"),
    "one_copy": ("lose_only_copy", "lose_sender", "lose_senders_site"),
    "links": ("lose_link", "lose_two_links", "spoil_link", "slow_disk", "flap_site"),
    "room": ("tight_disks",),
    "power": ("power_cut",),
}


class SpecialFaults(generation_faults.GenerationFaults):
    file_system: disks.FileSystem | None = None

    def _system(self, matrix: str = "plain:100:1", form: str = "", columns: int = 60) -> System:
        return [matrix, f"{self.random.randrange(1, 10**9)}:{columns}:r", form]

    def _solved_jobs(self, count: int) -> list[str]:
        """Their results are large enough to be stored in fragments."""
        work = [(self.admin.fresh(), self._system()) for _ in range(count)]
        with ThreadPoolExecutor(8) as pool:
            entries = list(pool.map(lambda each: self.admin.ask("solve", *each, pinned=0, timeout=30), work))
        return [entry["job"] for entry in entries if entry["code"] == 0]

    def _solved_job(self) -> str:
        for _ in range(3):
            if jobs := self._solved_jobs(1):
                return jobs[0]
        raise Skipped("no job was solved")

    def _others(self, nodes: Iterable[str]) -> list[str]:
        others = sorted(set(self.workers) - set(nodes))
        return self.random.sample(others, len(others))

    @contextmanager
    def _settings(self, nodes: list[str], edit: Callable[[str, str], str]) -> Iterator[None]:
        originals = {name: Path(self.nodes[name].config).read_text() for name in nodes}
        for name, text in originals.items():
            Path(self.nodes[name].config).write_text(edit(name, text))
        try:
            yield
        finally:
            for name, text in originals.items():
                Path(self.nodes[name].config).write_text(text)

    # Repair

    def _take_it_at_its_word(self, lost: list[str], avoid: Iterable[str] = ()) -> None:
        """As many of the other workers are wiped as `cluster` says may be lost now, up to seven."""
        def allowed() -> int:
            views = [self.cluster(avoid) for _ in range(2)]
            absent = {node["name"] for view in views for node in view.get("nodes", []) if not node["live"]}
            return min(7, *map(self.tolerance, views)) if absent <= set(lost) else 0

        count = 7 if self.within(60, lambda: allowed() == 7) else allowed()
        self.note["all_clear"] = count
        self.destroy(self._others(lost)[:count])

    def dead_disks(self) -> None:
        """The processes live on, and every read and write of a block fails."""
        self.require_repair()
        dead, flag = self._others([])[:4], self.record.folder / "tmp/dead"
        self.restart(dead, LD_PRELOAD=disks.bad_disk_library(self.record.folder), DEAD_WHILE=flag,
                     DISKS=self.lab.folder / "data")
        self.within(30, lambda: all(self.lab.run("whoami", via=name, timeout=3).code == 0
                                    for name in set(dead) & set(self.world.workers)))
        self._solved_jobs(16)
        self.excuse(dead)
        self.destroyed(dead)
        flag.touch()
        self._solved_jobs(2)  # so that each has met the failure
        with self.hushed():
            time.sleep(40)
            self._take_it_at_its_word(dead, avoid=dead)
        self.destroy(dead)
        flag.unlink()
        self.restart(dead, DEAD_WHILE="")

    def scanner_away(self) -> None:
        """Three workers come back with empty disks while four others, some of them scanners, stand still."""
        self.require_repair()
        with self.hushed():
            self._solved_jobs(40)
            time.sleep(15)
            self.within(30, self.repaired)
            workers = self._others([])
            away, lost = workers[:4], workers[4:7]
            self.strike("pause", away)
            self.within(20, lambda: (live := self.counted(away)) and not live & set(away))
            self.destroy(lost)
            self.restart(lost)
            time.sleep(5)
            self.within(20, lambda: set(lost) <= self.counted(away))
            time.sleep(3)
            self.wake(away)
            time.sleep(30)
            self._take_it_at_its_word(lost)

    def wipe_in_outage(self) -> None:
        """Workers come back with empty disks, and wait for a quorum for over a minute."""
        self.require_repair()
        with self.hushed():
            self._solved_jobs(16)
            time.sleep(10)
            voters = [name for site in self.random.sample(self.sites, 2)
                      for name in self.at(site, self.voters)]
            lost = self._others([])[:4]
            self.strike("kill", voters)
            time.sleep(3)
            self.destroy(lost)
            self.restart(lost)
            time.sleep(70)
            self.restart(voters)
            time.sleep(30)
            self._take_it_at_its_word(lost)

    # The voters

    def _flip(self, voters: list[str], job: str, pattern: bytes) -> None:
        """Flips the last bit of each match in the databases of voters that are down, stale copies included.

        If the format has changed, a bit soon after the job's id takes its place.
        """
        name = re.escape(job.split("/")[1].encode())
        self.excuse(voters)
        self.destroyed(voters)
        for file in (file for voter in voters for file in Path(self.nodes[voter].data_dir).glob(
                "etcd/member/snap/db")):
            data = bytearray(file.read_bytes())
            for aim in (pattern.replace(b"ID", name), name + b".{%d}" % self.random.randrange(40)):
                if places := [found.end() - 1 for found in re.finditer(aim, data, re.DOTALL)]:
                    self.note.setdefault("flipped", []).append([aim.decode("latin1"), len(places)])
                    break
            for place in places:
                data[place] ^= 1
            file.write_bytes(data)

    def _flip_at_a_site(self, pattern: bytes) -> None:
        """One or both of a site's voters are damaged, and its workers are asked about the job."""
        self.require_repair()
        job, site = self._solved_job(), self.random.choice(self.sites)
        voters = self.at(site, self.voters)[:self.random.choice([1, 2, 2])]
        time.sleep(3)
        self.strike("kill", voters)
        self._flip(voters, job, pattern)
        self.restart(voters)
        time.sleep(10)
        self.within(20, lambda: set(voters) <= self.counted())
        self.strike("kill", workers := self.at(site, self.world.workers))  # They choose their voter anew.
        self.restart(workers)
        time.sleep(8)
        for via in workers:
            self.admin.ask("status", job, via=via)
            self.admin.ask("result", job, via=via)
        self.admin.ask("solve", job, self._system("plain:100:2"), via=workers[0], timeout=20)
        self.destroy(voters)
        self.settle()

    def flip_key(self) -> None:
        self._flip_at_a_site(b"job/ID")

    def flip_state(self) -> None:
        self._flip_at_a_site(b"ID\x12\x05admin\x18\x03")

    def flip_in_blackout(self) -> None:
        """The bit is an unfinished job's `transpose`, and a worker of that site starts first."""
        self.require_repair()
        job, site = self.admin.fresh(), self.random.choice(self.sites)
        self.admin.insist("submit", job, self._system("random:1000:1", "T", 0), "--panel-width", 16)
        self.strike("kill", self.workers)
        time.sleep(1)
        self.strike("kill", self.voters)
        self._flip(damaged := self.at(site, self.voters), job, b"ID\x12\x05admin.{0,200}?\x10\x10\x50\x01")
        self.restart(self.voters)
        time.sleep(10)
        self.restart(first := self.at(site, self.world.workers)[:1])
        self.within(20, lambda: self.cluster().get("coordinator") in first)
        time.sleep(2)
        self.restart(self._others(first))
        self.admin.ask("wait", job, pinned=0, timeout=60)
        self.admin.ask("result", job)
        self.destroy(damaged)
        self.settle()

    def _signal(self, pids: Iterable[int], number: int) -> None:
        """A voter's etcd is in its process group."""
        for pid in pids:
            with suppress(ProcessLookupError):
                os.killpg(pid, number)

    def lose_last_writes(self) -> None:
        """Behind a cut, three voters lose the moment of a commit at a blackout. Three others boot late."""
        self.require_repair()
        away, *sites = self.random.sample(self.sites, 4)
        short, late = ([self.at(site, self.voters)[i] for site in sites] for i in (0, 1))
        pids, via = self.survey(), self.at(sites[0], self.world.workers)[0]
        if not set(self.voters) <= set(pids):
            raise Skipped("a voter is down")
        self.lab.cut(away)
        with self.hushed():
            time.sleep(15)
            for _ in range(6):
                job, system = self.admin.fresh(), self._system("random:100:1", columns=0)
                self.admin.ask("upload", job, system, "--example", "random", "--seed", 1, "--n", 100,
                               "--run", issued(job), via=via)
                self.note["voters_know_until"] = self.record.now()
                self._signal((pids[name] for name in short), signal.SIGSTOP)
                copies = [self.copy_disk(name, "etcd") for name in short]
                self._signal((pids[name] for name in short), signal.SIGCONT)
                entry = self.admin.ask("commit", job, system, "--run", issued(job), via=via, timeout=10)
                if entry["code"] == 0 and entry["t1"] - entry["t0"] < 0.95:
                    break
            self._signal((pids[name] for name in self.voters), signal.SIGKILL)
        self.note["lost_s"] = round(self.record.now() - entry["t0"], 2)
        self.down |= set(self.voters)
        self.strike("kill", self.nodes)
        self.put_back(copies)
        self.destroyed(short)
        self.lab.heal()
        self.restart([name for name in self.nodes if name not in late])
        time.sleep(20)
        self.settle()
        self.admin.insist("status", job)
        self.admin.ask("solve", job, self._system("random:100:2", columns=0), timeout=20)

    def empty_workers_first(self) -> None:
        """The voters are rebuilt, and workers start first with their disks not mounted, from files without
        `founding_workers`. Then the others start, and at last those disks are back."""
        self.require_repair()
        job = self._solved_job()
        empty = [name for site in self.sites for name in self.at(site, self.world.workers)[:2]][:7]
        self.note["rebuilt"] = True
        self.strike("kill", self.workers)
        copies = [self.copy_disk(name) for name in empty]
        self.destroy(empty)
        self.strike("wipe", self.voters)
        self.excuse(empty + self.voters)
        with self._settings(empty + self.voters, lambda _, text: re.sub(r"founding_workers.*\n", "", text)):
            self.restart(self.voters + empty)
            time.sleep(15)
            self.admin.ask("solve", job, self._system("plain:100:2"), pinned=0, timeout=20)
        self.heal()
        self.admin.ask("solve", job, self._system("plain:100:2"), pinned=0, timeout=20)
        self.strike("kill", empty)
        self.put_back(copies)
        self.settle()

    # Workers that come and go

    def _drain_and_lose_the_rest(self, drained: list[str]) -> None:
        self.require_repair()
        with self.draining(drained):
            time.sleep(5)
            self._solved_jobs(8)
            self.admin.ask("submit", self.admin.fresh(), self._system(), pinned=0, timeout=20)
            self.destroy(self._others(drained)[:7])

    def drain_sites(self) -> None:
        site = self.random.choice(self.sites)
        self._drain_and_lose_the_rest(self._others(self.at(site, self.workers)))

    def drain_half(self) -> None:
        self._drain_and_lose_the_rest(self._others([])[8:])

    def grow(self) -> None:
        """Six workers join, and at once a minority of those that count is lost, all of them old."""
        if len(self.workers) > len(self.world.workers):
            raise Skipped("the cluster has grown already")
        self.require_repair()
        self._solved_jobs(16)
        old = self._others([])
        self.workers += [self.lab.add_worker(site) for site in (2 * self.sites)[:6]]
        self.nodes = {node.name: node for node in self.lab.nodes()}
        self.within(self.random.choice([10, 60]), lambda: set(self.workers) <= self.counted())
        counted = self.note["counted"] = len(self.counted() & set(self.workers) | set(old))
        self.destroy(old[:(counted - 1) // 2])

    def retire(self) -> None:
        """The runbook's procedure. Then the worker joins again as a new one, while six others are lost."""
        self.require_repair()
        name, *others = self._others([])

        def drained() -> bool:
            return any(node["name"] == name and node.get("state") == "drained"
                       for node in self.cluster().get("nodes", []))

        if self.lab.run("drain", name, timeout=10).code or not self.within(60, drained):
            self.within(60, lambda: self.lab.run("drain", name, undo=True, timeout=20).code != 3)
            raise Skipped("the worker was not drained")
        self.strike("stop", [name])
        self.note["removed"] = self.within(20, lambda: self.lab.run("remove", name, timeout=10).code == 0)
        self.destroy([name, *others[:6]])
        self.heal()
        self.within(30, lambda: self.lab.run("drain", name, undo=True, timeout=10).code == 0)

    # Uploads

    def _holders(self, numbers: bytes, within_s: float = 60) -> list[str]:
        def holds(file: Path) -> bool:
            with suppress(OSError):
                return file.stat().st_mtime > time.time() - within_s and numbers in file.read_bytes()
            return False

        return [name for name in self.workers if any(map(holds, Path(self.nodes[name].data_dir).rglob("*")))]

    def lose_piece(self) -> None:
        """A program ends before its commit. It runs again with one entry corrected, whose holders crash."""
        job, seed = self.admin.fresh(), self.random.randrange(10**6)
        first = self._system(f"plain:256:{seed}", columns=0)
        call, _ = self.admin.hand_over(job, first, "halves")
        call.allow(5)
        call.wait(0)
        _, commit = self.admin.hand_over(job, [f"corrected:256:{seed}", *first[1:]], "halves")
        beside = np.random.default_rng(seed).standard_normal((256, 256))[256 // 3, 256 - 3]
        piece = np.array([beside, CORRECTION]).tobytes()
        self.strike("kill", (self._holders(piece) or self._holders(piece[8:]))[:7])
        time.sleep(8)
        commit()

    def free_id(self) -> None:
        """A provisional job loses its sender and a part. The next run commits ahead of its own sender."""
        n = self.world.profile.settings.get("defer_parity_from_n", 0) + 60
        if n == 60:
            raise Skipped("it needs a profile that defers the parity of small matrices")
        job, seed = self.admin.fresh(), self.random.randrange(10**6)
        old, new = (self._system(f"plain:{n}:{seed + i}", columns=0) for i in (0, 1))
        files = [matrix_file(self.record.folder, system[0]) for system in (old, new)]
        sender = self.admin.start("upload", job, old, files[0], "--n", n, "--stay", pinned=0)
        sender.until_it_says("staying")
        holders, pids = self._holders(np.load(files[0])[0, :64].tobytes())[:7], self.survey()
        via = sorted(set(self.world.workers) - set(holders))[0]

        def committed() -> bool:
            with suppress(OSError, ValueError):
                path = f"/v1/jobs/{job.split('/')[1]}/acknowledgement"
                return self.lab.request("GET", path, via=via, timeout_s=5).json.get("state") != "uploading"
            return False

        self.lab.shape(rtt_ms=200)  # only so that the moment is easier to hit
        commit = self.admin.start("commit", job, old, via=via)
        while commit.running and not committed():
            time.sleep(0.02)
        self._signal((pids[name] for name in holders if name in pids), signal.SIGKILL)
        self.down |= set(holders)
        sender.wait(0)
        commit.wait(0)
        self.strike("kill", holders)
        self.lab.shape(rtt_ms="25-40")
        self.admin.watch(job, lambda doc, _: doc.get("state") == "uploading" or doc.get("acknowledged"), 60)
        self.heal()
        time.sleep(12)
        commit = self.admin.start("commit", job, new, pinned=0, early=True)
        commit.allow(10)
        sender = self.admin.start("upload", job, new, files[1], "--n", n, "--stay", pinned=0)
        if commit.wait()["code"] == 0:
            self.admin.follow(job)
        sender.wait(5)

    # Between a job's commit and its acknowledgement

    def _strike_window(self, strike: Callable[[Call, list[str]], None]) -> None:
        """Once before a job's answer, and once after. `strike` is given its sender and a part's holders.

        If the job is acknowledged afterwards, the record says at which sites the disks have its first row.
        """
        n = self.world.profile.settings.get("defer_parity_from_n", 8000) + 60
        for moment in (("running", *ENDED), ENDED):
            job = self.admin.fresh()
            system = self._system(f"dam:{n}:{self.random.randrange(10**6)}", columns=0)
            row = np.load(matrix_file(self.record.folder, system[0]), mmap_mode="r")[0, :64].tobytes()
            self.victims()  # waits until earlier losses are repaired
            self.lab.shape(rtt_ms=100)  # only so that the moment is easier to hit
            sender = self.admin.start("submit", job, system, "--method", "low-rank", pinned=0, timeout=120)
            self.admin.watch(job, lambda doc, _: doc.get("state") in moment or not sender.running, 60)
            strike(sender, self._holders(row)[:2])
            self.lab.shape(rtt_ms="25-40")
            self.rest(2, 6)
            self.heal()
            was_acknowledged = acknowledges(self.admin.ask("status", job, pinned=0))
            self.admin.note(sender.wait(120))
            repeated = self.admin.ask("submit", job, system, pinned=0, timeout=120)
            if repeated["code"] == 0 and not was_acknowledged:
                sites = {self.nodes[name].site for name in self._holders(row, within_s=600)}
                self.note.setdefault("sites_at_ack", {})[job] = sorted(sites)
            self.admin.follow(job)

    def lose_only_copy(self) -> None:
        self._strike_window(lambda _, holders: self.destroy(holders) if holders else None)

    def lose_sender(self) -> None:
        def strike(sender: Call, holders: list[str]) -> None:
            sender.signal(signal.SIGKILL)
            if holders:
                self.destroy(holders)

        self._strike_window(strike)

    def lose_senders_site(self) -> None:
        def strike(sender: Call, holders: list[str]) -> None:
            sender.signal(signal.SIGKILL)
            self.destroy(self.lab.workers(self.nodes[(holders or self.workers)[0]].site))

        self._strike_window(strike)

    # Links, room and power

    def _without_links(self, home: str, others: list[str]) -> None:
        """The packets go to a device that nobody reads. All sites are still connected through a third."""
        def ip(site: str, *lines: str) -> None:
            for line in lines:
                subprocess.run(self.lab.inside(site, ["ip", *line.split()]), check=True)

        def address(site: str) -> str:
            return self.nodes[self.at(site, self.workers)[0]].address.split(":")[0]

        ways = [way for other in others for way in ((home, other), (other, home))]
        for here, there in ways:
            ip(here, f"tuntap add mode tun name lost-{there}", f"link set dev lost-{there} up",
               f"route add {address(there)} dev lost-{there} table 99")
        for site in (home, *others):
            ip(site, "rule add table 99")
        self.note |= dict(t0=self.record.now(), sites=[home, *others], must_go_on=True, grace_s=20)
        self.rest(70, 70)
        self.note["t1"] = self.record.now()
        for site in (home, *others):
            ip(site, "rule del table 99")
        for here, there in ways:
            ip(here, f"link del dev lost-{there}")

    def lose_link(self, count: int = 1) -> None:
        home = self.nodes[self.cluster().get("coordinator") or self.workers[0]].site
        self._without_links(home, self.random.sample([site for site in self.sites if site != home], count))

    def lose_two_links(self) -> None:
        self.lose_link(2)

    def spoil_link(self) -> None:
        """One link is slow or lossy, and some workers are killed meanwhile."""
        ends = self.random.sample(self.sites, 2)
        mbit, loss = self.random.choice([(20, 0), (2000, 20)])
        self.lab.shape(between=ends, mbit=mbit, loss=loss)
        self.rest(10, 30)
        self.strike("kill", self.some(self.random.randint(1, 3), 0))
        self.rest(10, 20)
        self.lab.shape(between=ends, mbit=2000, loss=0)

    def slow_disk(self) -> None:
        victim = self.random.choice(self.workers)
        self.lab.cap_disk(victim, 5)
        self.rest(20, 40)
        self.lab.cap_disk(victim, 0)

    def flap_site(self) -> None:
        self.lab.flap(self.random.choice(self.sites), 5, keep_clients=self.chance(0.7))
        self.rest(30, 60)
        self.lab.heal()

    def tight_disks(self) -> None:
        """The disks have room for one more large job. It is refused for a NaN, and sent again without."""
        n = 4000

        def limit(name: str, text: str) -> str:
            used = subprocess.run(["du", "-sm", self.nodes[name].data_dir], capture_output=True).stdout
            disk_mb = int(used.split()[0]) + 5 * 8 * n * n // len(self.workers) // 2**20
            return re.sub(r"(?m)^disk_mb = .*$", f"disk_mb = {disk_mb}", text)

        with self.hushed():
            time.sleep(15)
            with self._settings(self.workers, limit):
                self.restart(self.workers)
                self.within(60, self.repaired)
                alone, job = self.admin.fresh(), self.admin.fresh()
                system = self._system(f"plain:{n}:2", columns=0)
                self.note["fits"] = not self.admin.ask("submit", alone, system, pinned=0, timeout=90)["code"]
                self.admin.retire(alone)
                if self.note["fits"]:
                    self.admin.insist("submit", job, [f"with-nan:{n}:1", *system[1:]])
                    self.admin.ask("submit", job, system, pinned=0, timeout=120, fits=True)
                    self.admin.retire(job)
        self.strike("kill", self.workers)

    def power_cut(self) -> None:
        """Everywhere at once, and every write that was not synced is lost."""
        assert self.file_system
        self.aim(self.random.choice(["ack", "x"]), list(self.nodes))
        pids = self.survey().values()
        self._signal(pids, signal.SIGSTOP)
        self.within(5, lambda: all(each.stopped for pid in pids for each in process_group(pid)))
        self.file_system.lose_power()
        self.strike("kill", self.nodes)
        if not self.within(30, self.file_system.boot):
            raise TimeoutError("the file system stays busy")
        self.settle()
