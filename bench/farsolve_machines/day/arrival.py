"""One job of a day."""

import random
from dataclasses import dataclass

USERS = 40
BUSY_USERS = ("user1", "user2", "user3")


@dataclass(frozen=True)
class Crash:
    victim: int      # among the workers, in the order of their names
    fraction: float  # of the job's steps; in a burst or a sweep day, of its whole solve
    down_s: float

    @staticmethod
    def draw(chance: random.Random, workers: int) -> "Crash":
        return Crash(chance.randrange(workers), chance.uniform(0.05, 0.8), chance.uniform(5, 20))


@dataclass(frozen=True)
class Arrival:
    id: str
    user: str
    at_s: float
    example: str
    n: int
    seed: int  # of the matrix
    matrix_of: str | None
    crash: Crash | None
    loads: int = 1
    changed_share: str | None = None  # of the rows of `matrix_of`, as `farsolve example --share` takes it
    keep_s: int = 0
