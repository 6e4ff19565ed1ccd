"""The office day: 220 matrices and 100 load cases of 40 uneven users, who share six lines."""

import random
from dataclasses import dataclass, replace

from .arrival import USERS, Arrival, Crash


@dataclass(frozen=True)
class Office:
    name: str
    mbit: float
    rtt_ms: float
    loss_percent: float


OFFICES = (Office("office1", 1000, 20, 0), Office("office2", 1000, 10, 0), Office("office3", 1000, 30, 0.1),
           Office("office4", 1000, 40, 0.01), Office("branch", 300, 30, 0.1),
           Office("university", 3000, 10, 0))
USUAL_MBIT = OFFICES[0].mbit

DAY_S, PEAK_S, PEAK_AT_S = 8 * 3600, 720, 3 * 3600
LEAST_N, LARGEST_N = 1000, 250_000  # `valley` has no smaller one
SENDERS_MEMORY = 256e9
WAIT_S, WAIT_OF_LARGE_S = 600, 1800  # the aims, for a matrix that fits that memory and one that does not
LARGE_N = 100_000  # a worker crashes during each such job
FEWEST_LOADS, MOST_LOADS, LOAD_CASES = 1, 8, 100

# How many of the day's matrices, their example, and their least and greatest order.
KINDS = ((100, "valley", 105_000, 105_000), (60, "valley", 60_000, 60_000), (50, "dam", 60_000, 150_000),
         (10, "dam", 200_000, 250_000))
# Seconds into the peak, the user, the example and its order. A user's office is their number, in turn.
PEAK = ((0, 1, "dam", 250_000), (30, 2, "valley", 105_000), (60, 6, "valley", 105_000),
        (120, 7, "valley", 60_000), (180, 3, "valley", 105_000), (240, 5, "valley", 60_000),
        (300, 4, "dam", 150_000), (420, 13, "dam", 80_000), (480, 2, "valley", 105_000),
        (540, 12, "dam", 120_000), (600, 3, "valley", 105_000), (720, 10, "valley", 60_000))

# The peak's faults, in seconds from its start.
DEAD_OFFICE, DEAD_LINE_S = 0, (300, 360)
SITE_CUT_S = (480, 540)
RESTARTED_JOB, RESTART_AFTER_S = 4, 150  # in PEAK; its client is killed, and run again


def _matrix(chance: random.Random, name: str, workers: int, at_s: float, user: int, example: str,
            n: int) -> Arrival:
    crash = Crash.draw(chance, workers)
    return Arrival(name, f"user{user}", at_s, example, n, chance.randrange(1 << 30), None,
                   crash if n >= LARGE_N else None, chance.randint(FEWEST_LOADS, MOST_LOADS),
                   office=(user - 1) % len(OFFICES), aim_s=WAIT_S if _fits(example, n) else WAIT_OF_LARGE_S)


def _fits(example: str, n: int) -> bool:
    return n * n * (16 if example == "valley" else 8) <= SENDERS_MEMORY


def peak(seed: int, workers: int) -> list[Arrival]:
    """At the full size. Three of its twelve jobs share the first office's line."""
    chance = random.Random(seed)
    return [replace(_matrix(chance, f"day{seed}-peak{k + 1}", workers, *job), by_columns=k % 2 == 1,
                    restart_after_s=RESTART_AFTER_S if k == RESTARTED_JOB else None)
            for k, job in enumerate(PEAK)]


def whole_day(seed: int, workers: int) -> list[Arrival]:
    """At the full size, in the order of their times. A user's share falls with the square of their number."""
    chance, users = random.Random(-seed), range(1, USERS + 1)
    jobs = [replace(job, at_s=PEAK_AT_S + job.at_s) for job in peak(seed, workers)]
    for count, example, least_n, most_n in KINDS:
        while sum(job.example == example and least_n <= job.n <= most_n for job in jobs) < count:
            at_s = chance.uniform(0, DAY_S - PEAK_S)
            user, = chance.choices(users, [1 / (1 + user)**2 for user in users])
            job = _matrix(chance, f"day{seed}-matrix{len(jobs)}", workers, at_s + PEAK_S * (at_s > PEAK_AT_S),
                          user, example, chance.randint(least_n, most_n))
            jobs.append(replace(job, by_columns=len(jobs) % 2 == 1))
    jobs += [replace(base, id=f"day{seed}-loads{k}", matrix_of=base.id, crash=None, restart_after_s=None,
                     aim_s=WAIT_S, at_s=base.at_s + base.aim_s + chance.uniform(0, WAIT_OF_LARGE_S))
             for k, base in enumerate(chance.choices(jobs, k=LOAD_CASES))]
    return sorted(jobs, key=lambda job: job.at_s)


def scaled(jobs: list[Arrival], largest_n: int, pace: float, calm: bool) -> list[Arrival]:
    """The aims stay as they are, since a small solve is not much shorter than a large one."""
    return [replace(job, n=max(LEAST_N, job.n * largest_n // LARGEST_N), at_s=job.at_s * pace,
                    crash=None if calm else job.crash,
                    restart_after_s=None if calm or not job.restart_after_s else job.restart_after_s * pace)
            for job in jobs]
