"""Lets as many tests run at once as the machine has room for.

A fault test can take three cores, and a virtual machine may get half of those that it shows. So only one
test for every three cores is sure of a seat. Most tests mainly wait, so more may start while cores are idle.
"""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import IO

CORES = os.sched_getaffinity(0)
SEATS = (len(CORES) + 2) // 3
LEAST_IDLE_SHARE = 0.4


def _idle_and_all_ticks() -> tuple[int, int]:
    """Waiting for the disk, and time that the host takes, count as busy."""
    rows = {name: ticks for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines())}
    ours = [[int(tick) for tick in rows.get(f"cpu{core}", rows["cpu"])[:8]] for core in CORES]
    return sum(ticks[3] for ticks in ours), sum(map(sum, ours))


def _idle_share() -> float:
    idle_before, all_before = _idle_and_all_ticks()
    time.sleep(0.5)
    idle_after, all_after = _idle_and_all_ticks()
    return (idle_after - idle_before) / max(1, all_after - all_before)


def _take(seat: IO[str]) -> bool:
    try:
        fcntl.flock(seat, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


@contextmanager
def turn(folder: Path) -> Iterator[None]:
    """All the processes of a run share the folder."""
    with ExitStack() as files:
        seats = [files.enter_context((folder / f"seat{number}").open("w")) for number in range(SEATS)]
        with (folder / "door").open("w") as door:
            fcntl.flock(door, fcntl.LOCK_EX)
            while not any(map(_take, seats)) and _idle_share() < LEAST_IDLE_SHARE:
                pass
        for seat in seats:  # closing is not enough, since a test may have forked
            files.callback(fcntl.flock, seat, fcntl.LOCK_UN)
        yield
