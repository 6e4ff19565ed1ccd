"""Seeded random faults for a local cluster, always within what the promises cover.

Faults that only cost time may overlap, and follow each other at once. A fault that destroys data takes a
minority, and only when the service says that it has repaired the last such loss.
"""

import queue
import random
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import asdict

from farsolve_lab import Cluster, wait_until

from .damage import Backup, corrupt_files, disk_limit
from .history import EVERY_WORKER, FAULTS, Call, Fault, Lines, steady_time
from .recorder import Recorder

Episode = Callable[[], None]
REPAIR_WAIT_S = 12
SETTLE_S = 5  # before the service's report of its protection can know of the last fault
AMBUSH_WAIT_S = 10


class FaultLog:
    def __init__(self, recorder: Recorder) -> None:
        self._lines = Lines(recorder.folder / FAULTS)

    @contextmanager
    def during(self, kind: str, targets: list[str], without_quorum: Sequence[str] = ()) -> Iterator[None]:
        """Enter once the fault is in effect, and leave before healing it."""
        start = steady_time()
        yield
        self._lines.append(asdict(Fault(kind, start, steady_time(), targets, list(without_quorum))))


class Injector:
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        self._cluster, self._recorder, self._seed = cluster, recorder, seed
        self._log = FaultLog(recorder)
        self._draw = random.Random(seed)
        self._workers, self._voters, self._sites = cluster.workers(), cluster.voters(), cluster.sites()
        self._corrupted: set[str] = set()  # the service may not have noticed, so they count until wiped
        self._healed_at = 0.0

    def run(self, duration_s: float, only: list[str] | None = None,
            may_end: Callable[[], bool] = lambda: True) -> None:
        """Deals the kinds like a shuffled deck, so that a long run has them all. Ends with all healed."""
        kinds: list[Episode] = [
            self.kill, self.restart, self.short_pause, self.long_pause, self.kill_everything, self.cut,
            self.cut_one_way, self.split, self.flap, self.full_disk, self.zombie_coordinator, self.wipe,
            self.wipe_after_acknowledgement, self.roll_back, self.corrupt]
        if only:
            kinds += [self.restart_voters, self.bad_link, self.slow_disk, self.flapping_site]
            kinds = [kind for kind in kinds if kind.__name__ in only]
        dealer = random.Random(self._seed)
        deadline = time.monotonic() + duration_s
        while True:
            for episode in dealer.sample(kinds, len(kinds)):
                self._draw = random.Random(dealer.random())  # so that timing cannot shift later draws
                time.sleep(self._draw.uniform(0.5, 5))
                if time.monotonic() > deadline and may_end():
                    return
                episode()
                self._healed_at = time.monotonic()

    # Faults that cost time

    def kill(self) -> None:
        victims = self._minority(self._workers) + self._minority(self._voters, at_least=0)
        self._cluster.kill(*victims)
        self._hold("kill", victims)
        self._cluster.restart(*victims)

    def restart(self) -> None:
        """The node is back before anyone has missed it."""
        for victim in self._draw.choices(self._workers + self._voters, k=3):
            self._cluster.restart(victim)
            self._hold("restart", [victim], seconds=self._draw.uniform(0, 2))

    def short_pause(self) -> None:
        self._pause("short_pause", self._minority(self._workers + self._voters), 2)

    def long_pause(self) -> None:
        victims = self._minority(self._workers) + self._minority(self._voters, at_least=0)
        self._pause("long_pause", victims, self._draw.uniform(3, 14))

    def kill_everything(self) -> None:
        everyone = self._workers + self._voters
        self._cluster.kill(*everyone)
        self._hold("kill_everything", everyone, [EVERY_WORKER], seconds=1)
        self._cluster.restart(*self._draw.sample(everyone, len(everyone)))

    def restart_voters(self) -> None:
        """The workers run on, and must found a generation."""
        self._cluster.kill(*self._voters)
        self._hold("restart_voters", self._voters, [EVERY_WORKER], seconds=self._draw.uniform(0, 5))
        self._cluster.restart(*self._voters)
        self._second_blow(spared=[])

    def cut(self) -> None:
        self._cut("cut", one_way=False)

    def cut_one_way(self) -> None:
        self._cut("cut_one_way", one_way=True)

    def split(self) -> None:
        half = self._draw.sample(self._sites, 2)
        self._cluster.cut(*half, keep_clients=self._draw.random() < 0.7)
        self._hold("split", half, [EVERY_WORKER], seconds=self._draw.uniform(4, 22))
        self._cluster.heal()

    def flap(self) -> None:
        site = self._draw.choice(self._sites)
        for _ in range(4):
            self._cluster.cut(site, keep_clients=True)
            self._hold("flap", [site], seconds=self._draw.uniform(0.3, 4))
            self._cluster.heal()
            time.sleep(self._draw.uniform(0.3, 2))

    def flapping_site(self) -> None:
        """For long enough that the site is left out."""
        site = self._draw.choice(self._sites)
        self._cluster.flap(site, self._draw.uniform(2, 6), keep_clients=self._draw.random() < 0.7)
        self._hold_long("flapping_site", [site])
        self._cluster.heal()

    def bad_link(self) -> None:
        """Dead, slow or lossy."""
        ends = self._draw.sample(self._sites, 2)
        mbit, loss = self._draw.choice([(2000, 100), (20, 0), (2000, 20)])
        self._cluster.shape(between=ends, mbit=mbit, loss=loss)
        self._hold_long("bad_link", ends)
        self._cluster.shape(between=ends, mbit=2000, loss=0)

    def slow_disk(self) -> None:
        victim = self._draw.choice(self._workers)
        self._cluster.cap_disk(victim, 5)
        self._hold_long("slow_disk", [victim])
        self._cluster.cap_disk(victim, 0)

    def full_disk(self) -> None:
        victims = self._minority(self._workers)
        with disk_limit(self._cluster, victims, disk_mb=1):
            self._hold("full_disk", victims)

    def zombie_coordinator(self) -> None:
        """Freezes the coordinator as a job is ending, and wakes it once the job has ended without it."""
        if not (seen := self._refining_job()):
            return
        time.sleep(self._draw.uniform(0, 0.6))
        coordinator = seen.job["coordinator"]
        self._cluster.pause(coordinator)
        with self._log.during("zombie_coordinator", [coordinator]):
            via = self._draw.choice([name for name in self._workers if name != coordinator])
            if self._draw.random() < 0.5:
                self._recorder.call("cancel", seen.id, via=via, timeout_s=10)
            self._recorder.call("wait", seen.id, via=via, timeout_s=20)
            self._recorder.call("result", seen.id, via=via, timeout_s=5)
        self._cluster.resume(coordinator)

    # Faults that destroy data

    def wipe(self) -> None:
        if self._repaired():
            self._wipe("wipe", self._losable([]) + self._minority(self._voters, at_least=0))

    def wipe_after_acknowledgement(self) -> None:
        """Wipes the site that took an upload. Slow links keep any unfinished copy in flight meanwhile."""
        def is_acknowledgement(call: Call) -> bool:
            return call.verb == "submit" and call.exit == 0 and call.state == "queued" and bool(call.via)

        if not self._repaired():
            return
        sites = self._recorder.sites()
        self._cluster.shape(mbit=100)
        if seen := self._ambush(is_acknowledgement):
            neighbours = [name for name in self._workers if sites[name] == sites[seen.via]]
            self._wipe("wipe_after_acknowledgement", self._losable([seen.via, *neighbours]))
        self._cluster.shape(mbit=2000)

    def roll_back(self) -> None:
        victims = self._losable([]) + self._minority(self._voters, at_least=0)
        backup = Backup(self._cluster, victims)
        time.sleep(self._draw.uniform(2, 6))
        if not self._repaired():
            backup.discard()
            return
        backup.roll_back()
        self._hold("roll_back", victims, seconds=self._draw.uniform(0, 5))
        self._cluster.restart(*victims)

    def corrupt(self) -> None:
        if self._repaired():
            victim = self._draw.choice(sorted(self._corrupted) or self._workers)
            self._corrupted.add(victim)
            corrupt_files(self._cluster.node(victim), self._draw, "*.segment")
            self._hold("corrupt", [victim], seconds=1)

    # Their parts

    def _minority(self, nodes: list[str], at_least: int = 1) -> list[str]:
        return self._draw.sample(nodes, self._draw.randint(at_least, (len(nodes) - 1) // 2))

    def _losable(self, preferred: list[str]) -> list[str]:
        """The largest minority of the workers that has the corrupted ones."""
        order = [*sorted(self._corrupted), *preferred, *self._draw.sample(self._workers, len(self._workers))]
        return list(dict.fromkeys(order))[:(len(self._workers) - 1) // 2]

    def _hold(self, kind: str, targets: list[str], without_quorum: Sequence[str] = (),
              seconds: float | None = None) -> None:
        with self._log.during(kind, targets, without_quorum):
            time.sleep(self._draw.uniform(2, 10) if seconds is None else seconds)

    def _hold_long(self, kind: str, targets: list[str]) -> None:
        """Meanwhile workers may restart, relays and lookouts among them."""
        with self._log.during(kind, targets):
            for _ in range(3):
                time.sleep(self._draw.uniform(2, 8))
                self._second_blow(spared=[])

    def _second_blow(self, spared: list[str]) -> None:
        """Half the time, one more worker restarts while the service recovers from the first fault."""
        if self._draw.random() < 0.5:
            time.sleep(self._draw.uniform(2, 6))
            victim = self._draw.choice([name for name in self._workers if name not in spared])
            self._cluster.restart(victim)
            self._hold("second_blow", [victim], seconds=0)

    def _pause(self, kind: str, victims: list[str], seconds: float) -> None:
        self._cluster.pause(*victims)
        self._hold(kind, victims, seconds=seconds)
        self._cluster.resume(*victims)

    def _cut(self, kind: str, one_way: bool) -> None:
        site = self._draw.choice(self._sites)
        isolated = self._cluster.workers(site)
        self._cluster.cut(site, one_way=one_way, keep_clients=self._draw.random() < 0.7)
        with self._log.during(kind, [site], isolated):
            self._second_blow(spared=isolated)
            time.sleep(self._draw.uniform(3, 12))
        self._cluster.heal()

    def _wipe(self, kind: str, victims: list[str]) -> None:
        self._cluster.wipe(*victims)
        self._corrupted -= set(victims)
        with self._log.during(kind, victims):
            self._second_blow(spared=victims)
            time.sleep(self._draw.uniform(0, 8))
        self._cluster.restart(*victims)

    def _ambush(self, wanted: Callable[[Call], bool]) -> Call | None:
        """Returns as soon as any client gets a reply of the wanted kind."""
        replies: queue.Queue[Call] = queue.Queue()

        def listen(call: Call) -> None:
            if wanted(call):
                replies.put(call)

        self._recorder.listeners.append(listen)
        try:
            return replies.get(timeout=AMBUSH_WAIT_S)
        except queue.Empty:
            return None
        finally:
            self._recorder.listeners.remove(listen)

    def _refining_job(self) -> Call | None:
        deadline = time.monotonic() + 2 * AMBUSH_WAIT_S
        while time.monotonic() < deadline:
            states = self._recorder.call("list", timeout_s=5).listing
            # An admin's list has the other users' jobs too, as USER/ID. They belong to other histories.
            for job_id in [name for name, state in states.items() if state == "running" and "/" not in name]:
                while time.monotonic() < deadline:
                    call = self._recorder.call("status", job_id, timeout_s=5)
                    if call.state != "running":
                        break
                    if call.job.get("phase") in ("refining", "publishing"):
                        return call
            time.sleep(0.3)
        return None

    def _repaired(self) -> bool:
        time.sleep(max(0, self._healed_at + SETTLE_S - time.monotonic()))
        with suppress(TimeoutError):
            return wait_until(lambda: is_whole(self._recorder), "repair", REPAIR_WAIT_S, every_s=0.5)
        return False


def is_whole(recorder: Recorder) -> bool:
    """Whether the service says that every node is live, and that any minority of the workers may be lost."""
    view = recorder.cluster()
    if not view or not view["quorum"] or not all(node["live"] for node in view["nodes"]):
        return False
    minority = (sum(node["role"] == "worker" for node in view["nodes"]) - 1) // 2
    return bool(view["protection"]["complete"] and view["protection"]["tolerance"] >= minority)
