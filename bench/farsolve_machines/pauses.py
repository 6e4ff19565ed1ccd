"""Makes a process a straggler."""

import os
import signal
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress

PAUSE_S = 2
PAUSE_PERIOD_S = 30
GLIMPSE_S = 0.0005


@contextmanager
def _stopping(pid: int, first_after_s: float, stop_s: float, run_s: float) -> Iterator[None]:
    over = threading.Event()

    def stop_until_over() -> None:
        gap_s = first_after_s
        with suppress(ProcessLookupError):
            while not over.wait(gap_s):
                os.kill(pid, signal.SIGSTOP)
                over.wait(stop_s)
                os.kill(pid, signal.SIGCONT)
                gap_s = run_s

    thread = threading.Thread(target=stop_until_over)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def pausing(pid: int, phase_s: float) -> AbstractContextManager[None]:
    """Stops the process for 2 s in every 30, first after `phase_s`."""
    return _stopping(pid, phase_s, PAUSE_S, PAUSE_PERIOD_S - PAUSE_S)


def slowed(pid: int | None, stop_s: float = 0.005) -> AbstractContextManager[None]:
    """Lets the process run for half a millisecond between stops, which are too short to count as pauses."""
    assert pid is not None, "the process runs"
    return _stopping(pid, GLIMPSE_S, stop_s, GLIMPSE_S)
