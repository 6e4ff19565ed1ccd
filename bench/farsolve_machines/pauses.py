"""Makes a process a straggler."""

import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

PAUSE_S = 2
PAUSE_PERIOD_S = 30


@contextmanager
def pausing(pid: int, phase_s: float) -> Iterator[None]:
    """Stops the process for 2 s in every 30, first after `phase_s`."""
    over = threading.Event()

    def pause_until_over() -> None:
        gap_s = phase_s
        with suppress(ProcessLookupError):
            while not over.wait(gap_s):
                os.kill(pid, signal.SIGSTOP)
                over.wait(PAUSE_S)
                os.kill(pid, signal.SIGCONT)
                gap_s = PAUSE_PERIOD_S - PAUSE_S

    thread = threading.Thread(target=pause_until_over)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()
