"""Cores that a process and its children have to themselves."""

import fcntl
import os
import time
from collections.abc import Collection, Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from .processes import children_of

TURNSTILE = 1 << 20  # a byte of the ledger that is no core's


class Lease:
    """A share of `pool` that no other process with the same `ledger` holds.

    A core is a lock on one byte of that file, so the kernel frees the cores of a process that dies.
    """

    def __init__(self, ledger: Path, pool: Collection[int]) -> None:
        self._ledger = ledger.open("a")
        self._pool = sorted(pool)
        self.cores: set[int] = set()  # those that it holds, or held last

    def take(self, count: int) -> None:
        """Gives back what it holds, and waits its turn for `count` cores, or for the whole of a smaller pool.

        Nobody passes the one who waits, so a large request does not starve.
        """
        self.give_back()
        count = min(count, len(self._pool))
        choices = sorted(self._pool, key=lambda core: core not in self.cores)
        taken: set[int] = set()
        fcntl.lockf(self._ledger, fcntl.LOCK_EX, 1, TURNSTILE)
        while True:
            for core in choices:
                if len(taken) < count:
                    with suppress(BlockingIOError, PermissionError):
                        fcntl.lockf(self._ledger, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, core)
                        taken.add(core)
            if len(taken) == count:
                break
            time.sleep(0.02)
        fcntl.lockf(self._ledger, fcntl.LOCK_UN, 1, TURNSTILE)
        self.cores = taken

    def give_back(self) -> None:
        fcntl.lockf(self._ledger, fcntl.LOCK_UN)


def confine(pids: Iterable[int], cores: Collection[int]) -> None:
    """Moves every thread of these processes and of their descendants."""
    for pid in pids:
        with suppress(FileNotFoundError, ProcessLookupError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                with suppress(ProcessLookupError, PermissionError):
                    os.sched_setaffinity(int(thread.name), cores)
            confine(children_of(pid), cores)


@dataclass(frozen=True)
class Reading:
    """The kernel's counters, in seconds."""

    wall_s: float
    busy_s: float    # of the chosen cores, without the work of processes that have lowered their priority
    stolen_s: float  # from the chosen cores, by a virtual machine's host
    cpu_pressure_s: float  # in which a task waited for a core, averaged over the machine's cores
    io_pressure_s: float   # or for a disk

    @staticmethod
    def of(cores: Collection[int]) -> "Reading":
        rows = {name: ticks for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines())}

        def seconds(*columns: int) -> float:
            ticks = sum(int(rows[f"cpu{core}"][column]) for core in cores for column in columns)
            return ticks / os.sysconf("SC_CLK_TCK")

        return Reading(time.monotonic(), seconds(0, 2, 5, 6), seconds(7), _pressure("cpu"), _pressure("io"))

    def since(self, earlier: "Reading") -> dict[str, float]:
        return {name: round(value - vars(earlier)[name], 2) for name, value in vars(self).items()}


def _pressure(resource: str) -> float:
    """Zero on a kernel that does not count it."""
    with suppress(OSError):
        return int(Path("/proc/pressure", resource).read_text().split()[4].removeprefix("total=")) / 1e6
    return 0
