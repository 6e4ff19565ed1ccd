"""Makes a process a straggler."""

import itertools
import os
import random
import signal
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress

PAUSE_S = 2
PAUSE_PERIOD_S = 30
GLIMPSE_S = 0.0005


@contextmanager
def _stopping(pid: int, first_after_s: float, rounds: Iterator[tuple[float, float]]) -> Iterator[None]:
    """Each of the `rounds` says for how long the process stops, and for how long it then runs."""
    over = threading.Event()

    def stop_until_over() -> None:
        # On a busy machine this thread would wait for a core, and the process would run on meanwhile.
        with suppress(OSError):
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        gap_s = first_after_s
        with suppress(ProcessLookupError):
            while not over.wait(gap_s):
                stop_s, gap_s = next(rounds)
                os.kill(pid, signal.SIGSTOP)
                over.wait(stop_s)
                os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=stop_until_over)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def pausing(pid: int, phase_s: float) -> AbstractContextManager[None]:
    """Stops the process for 2 s in every 30, first after `phase_s`."""
    return _stopping(pid, phase_s, itertools.repeat((PAUSE_S, PAUSE_PERIOD_S - PAUSE_S)))


def pausing_at_random(pid: int, dice: random.Random) -> AbstractContextManager[None]:
    """For about as much of the time: pauses of 0.2 to 3.2 s, which come as a Poisson process does."""
    rounds = ((dice.uniform(0.2, 3.2), dice.expovariate(1 / 24)) for _ in itertools.count())
    return _stopping(pid, next(rounds)[1], rounds)


def at_half_speed(pid: int) -> AbstractContextManager[None]:
    return _stopping(pid, 0, itertools.repeat((0.02, 0.02)))


def slowed(pid: int | None, stop_s: float = 0.005) -> AbstractContextManager[None]:
    """Lets the process run for half a millisecond between stops, which are too short to count as pauses."""
    assert pid is not None, "the process runs"
    return _stopping(pid, GLIMPSE_S, itertools.repeat((stop_s, GLIMPSE_S)))
