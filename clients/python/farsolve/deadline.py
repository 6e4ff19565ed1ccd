"""How long one call of the user's may take, shared by all the threads that work for it."""

import math
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from .errors import Timeout


class Deadline:
    def __init__(self, timeout_s: float | None = None) -> None:
        self._end = math.inf if timeout_s is None else time.monotonic() + timeout_s
        self._recalled = threading.Event()

    def remaining_s(self) -> float:
        return 0.0 if self._recalled.is_set() else max(0.0, self._end - time.monotonic())

    def check(self) -> None:
        if self.remaining_s() == 0:
            raise Timeout("timed out")

    def sleep(self, seconds: float) -> None:
        self._recalled.wait(min(seconds, self.remaining_s()))
        self.check()

    @contextmanager
    def passed_for_now(self) -> Iterator[None]:
        """Makes the other threads give up, so that they can be waited for."""
        self._recalled.set()
        yield
        self._recalled.clear()
