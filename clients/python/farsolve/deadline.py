"""How long one call of the user's may take."""

import math
import time

from .errors import Timeout


class Deadline:
    def __init__(self, timeout_s: float | None = None) -> None:
        self._end = math.inf if timeout_s is None else time.monotonic() + timeout_s

    def remaining_s(self) -> float:
        return max(0.0, self._end - time.monotonic())

    def check(self) -> None:
        if self.remaining_s() == 0:
            raise Timeout("timed out")
