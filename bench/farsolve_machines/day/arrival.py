"""One job of a day."""

import random
from dataclasses import dataclass

USERS = 40
BUSY_USERS = ("user1", "user2", "user3")


@dataclass(frozen=True)
class Crash:
    victim: int      # among the workers, in the order of their names
    fraction: float  # of the job's steps; in a burst or an office day, of its whole solve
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
    office: int = 0
    by_columns: bool = False  # only rows are cheap to generate, so A is the transpose, and is solved as such
    restart_after_s: float | None = None  # of its sender
    aim_s: float = 0  # for its wait
