"""Crashes, pauses, cuts and lost disks, some at the moment of a commit, an acknowledgement or a first x."""

import os
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from .means import Means

KINDS = ("kill", "pause", "cut", "split", "blackout", "coordinator", "long_absence", "wipe", "wipe_at_ack",
         "wipe_at_x", "wipe_at_provisional", "wipe_at_solved", "wipe_at_running", "cut_submit_heal_wipe",
         "roll_back", "roll_back_in_blackout", "damage", "flurry", "flap", "stutter",
         "roll_back_behind_a_cut", "drain_and_wipe", "rebuild_voters")


class OrdinaryFaults(Means):
    # Faults that cost only time

    def calm(self) -> None:
        self.rest(10, 10)

    def kill(self) -> None:
        verb = self.random.choice(["kill", "kill", "stop"])
        self.strike(verb, self.some(self.random.randint(1, 7), self.random.randint(0, 3)))
        self.rest(0, 12)

    def pause(self) -> None:
        nodes = self.some(self.random.randint(1, 7), self.random.randint(0, 3))
        if (leader := self.cluster().get("coordinator")) and leader not in nodes:
            nodes[0] = leader
        self.strike("pause", nodes)
        self.rest(2, 16)
        self.wake(nodes)

    def coordinator(self) -> None:
        for _ in range(2):
            if leader := self.cluster().get("coordinator"):
                self.strike("kill", [leader])
            self.rest(1, 6)

    def flurry(self) -> None:
        for _ in range(8):
            self.strike("kill", self.some(self.random.randint(1, 3), self.random.randint(0, 1)))
            self.heal()
            self.rest(0.5, 4)

    def stutter(self) -> None:
        """Pauses on either side of the failure timeout, with a crash during some."""
        for _ in range(4):
            nodes = self.some(self.random.randint(1, 5), 0)
            self.strike("pause", nodes)
            self.rest(1, 5)
            self.strike("kill", self.some(self.random.randint(0, 2), 0))
            self.rest(0, 2)
            self.wake(nodes)
            self.heal()
            self.rest(1, 4)

    def flap(self) -> None:
        for _ in range(4):
            self.lab.cut(self.random.choice(self.sites), one_way=self.chance(0.3),
                         keep_clients=self.chance(0.7))
            self.rest(1, 7)
            self.lab.heal()
            self.rest(0, 2)

    def cut(self, least: float = 3, most: float = 20) -> None:
        site, one_way = self.random.choice(self.sites), self.chance(0.3)
        self.lab.cut(site, one_way=one_way, keep_clients=self.chance(0.7))
        self.note |= dict(t0=self.record.now(), site=site, one_way=one_way, no_quorum=self.lab.workers(site))
        self.rest(least, most)

    def long_absence(self) -> None:
        if self.chance(0.5):
            self.cut(50, 50)
        else:
            self.strike("kill", self.victims(voters=3))
            self.note["t0"] = self.record.now()
            self.rest(50, 50)
        self.note["must_go_on"] = True

    def split(self) -> None:
        self.lab.cut(*self.random.sample(self.sites, 2), keep_clients=True)
        self.note |= dict(t0=self.record.now(), no_quorum="*")
        self.rest(8, 22)

    def blackout(self) -> None:
        self.strike("kill", self.nodes)
        self.rest(0, 3)

    # Faults that destroy disks

    def wipe(self, moment: str | None = None, nodes: list[str] | None = None) -> None:
        nodes = nodes or self.victims()
        if moment:
            self.aim(moment, nodes)
        self.destroy(nodes)
        self.rest(0, self.random.choice([0, 12]))

    def wipe_at_ack(self) -> None:
        self.wipe("ack")

    def wipe_at_x(self) -> None:
        self.wipe("x")

    def wipe_at_provisional(self) -> None:
        self.wipe("provisional")

    def wipe_at_solved(self) -> None:
        self.wipe("solved")

    def wipe_at_running(self) -> None:
        self.wipe("running")

    @contextmanager
    def draining(self, workers: Iterable[str]) -> Iterator[None]:
        """The cluster may refuse a drain."""
        codes = {name: self.lab.run("drain", name, timeout=10).code for name in workers}
        self.note["drain_codes"] = codes
        try:
            yield
        finally:
            self.heal()
            for name in codes:
                any(self.lab.run("drain", name, undo=True, timeout=20).code != 3 for _ in range(6))

    def drain_and_wipe(self) -> None:
        with self.draining(self.random.sample(self.workers, 4)):
            self.wipe(self.random.choice(["ack", "x"]))

    def rebuild_voters(self) -> None:
        """Every voter's disk is lost, and every worker restarts."""
        self.victims()
        self.aim(self.random.choice(["ack", "x"]), self.voters)
        self.strike("wipe", self.voters)
        self.heal()
        self.strike("kill", self.workers)
        self.heal()
        self.note["rebuilt"] = True
        self.settle()

    def cut_submit_heal_wipe(self) -> None:
        site = self.note["site"] = self.unhurt_site()
        nodes = self.victims(spare=site, voters=0)
        self.lab.cut(site)
        self.aim(self.random.choice(["ack", "ack", "x"]), nodes, since=self.record.now())
        self.lab.heal()
        self.destroy(nodes)

    def copy_disk(self, name: str, part: str = "") -> tuple[Path, Path]:
        """Of a node that stands still. A call that it had begun may yet remove a file."""
        original, copy = Path(self.nodes[name].data_dir, part), self.record.folder / f"tmp/{name}.copy"
        for tries_left in (1, 0):
            shutil.rmtree(copy, ignore_errors=True)
            command = ["cp", "-a", "--sparse=always", str(original), str(copy)]
            if subprocess.run(command, check=not tries_left).returncode == 0:
                break
        return original, copy

    def put_back(self, copies: Iterable[tuple[Path, Path]]) -> None:
        for original, copy in copies:
            shutil.rmtree(original)
            shutil.move(copy, original)

    def roll_back(self, everything: bool = False, site: str | None = None) -> None:
        nodes, copies = self.victims(voters=3, spare=site), []
        if site:
            self.note["voters_know_until"] = self.record.now()
            self.lab.cut(site)
        for name in set(nodes) & set(self.survey()):
            self.lab.pause(name)
            copies.append(self.copy_disk(name))
            self.lab.resume(name)
        self.rest(2, 6)
        self.aim(self.random.choice(["ack", "x"]), nodes)
        self.strike("kill", self.nodes if everything else nodes)
        self.put_back(copies)
        self.destroyed(nodes)
        self.note["rolled_back"] = nodes
        if everything:  # The stale disks come back first, with two sound voters that make them a majority.
            self.lab.heal()
            sound = sorted(set(self.voters) - set(nodes),
                           key=lambda name: (self.nodes[name].site != site, self.random.random()))
            self.restart(nodes + sound[:2])
            self.rest(*((25, 35) if site else (5, 12)))
            self.settle()

    def roll_back_in_blackout(self) -> None:
        self.roll_back(everything=True)

    def roll_back_behind_a_cut(self) -> None:
        self.roll_back(everything=True, site=self.unhurt_site())

    def damage(self) -> None:
        """Flips bits while the workers run. They are wiped afterwards: `cluster` cannot see unread damage."""
        nodes = self.victims(voters=0)
        segments = [path for name in nodes for path in Path(self.nodes[name].data_dir).rglob("*.segment")]
        for segment in segments:
            with suppress(FileNotFoundError), segment.open("r+b") as file:
                size = file.seek(0, 2)
                for place in (self.random.randrange(size) for _ in range(min(size, 3 + size // 2_000_000))):
                    byte = (os.pread(file.fileno(), 1, place) or b"\0")[0]
                    os.pwrite(file.fileno(), bytes([byte ^ 0x40]), place)
        self.rest(8, 15)
        self.destroy(nodes)
