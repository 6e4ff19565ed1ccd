"""The sweep day: one user's hundred frequencies, thirty new models of uneven users, and twenty changes."""

import math
import random
from dataclasses import replace

from .arrival import BUSY_USERS, USERS, Arrival, Crash

HOUR_S = 3600
DAY_S, SWEEP_S, QUARTER_S = 8 * HOUR_S, 6 * HOUR_S, HOUR_S / 4
FREQUENCIES, MODELS, CHANGES = 100, 30, 20
SWEEP_N, SMALLEST_N, LARGEST_N = 105_000, 150_000, 250_000
FEWEST_LOADS, MOST_LOADS, MANY_LOADS, MANY_LOADS_CHANCE = 3, 24, 500, 0.1
SHARES = 50  # a change is to one of so many
KEPT_S = HOUR_S  # by every other user who comes back to a model; the rest rely on the cache


def whole_day(seed: int, workers: int) -> list[Arrival]:
    """At the full size, in the order of their times. A user's share of the models falls with their rank."""
    chance = random.Random(seed)

    def new(name: str, user: str, at_s: float, example: str, n: int) -> Arrival:
        return Arrival(f"day{seed}-{name}", user, at_s, example, n, chance.randrange(1 << 30), None,
                       Crash.draw(chance, workers), chance.randint(FEWEST_LOADS, MOST_LOADS))

    def after(model: Arrival, name: str) -> Arrival:
        return replace(model, id=f"day{seed}-{name}", matrix_of=model.id, crash=None,
                       at_s=model.at_s + chance.uniform(QUARTER_S / 2, 2 * QUARTER_S))

    sweep = [new(f"frequency{k}", BUSY_USERS[0], k * (SWEEP_S - QUARTER_S) / FREQUENCIES, "valley", SWEEP_N)
             for k in range(FREQUENCIES)]
    ranks = range(1, USERS)
    users = chance.choices([f"user{rank + 1}" for rank in ranks], [1 / rank for rank in ranks], k=MODELS)
    models = [new(f"model{k}", user, chance.uniform(0, DAY_S - 2 * QUARTER_S),
                  chance.choice(["dam", "bridge"]), chance.randint(SMALLEST_N, LARGEST_N))
              for k, user in enumerate(users)]
    changes = [replace(after(model, f"change{k}"), changed_share=f"{chance.randrange(SHARES)}/{SHARES}")
               for k, model in enumerate(chance.choices(models, k=CHANGES))]
    studies = [replace(after(model, f"loads{k}"), loads=MANY_LOADS)
               for k, model in enumerate(models) if chance.random() < MANY_LOADS_CHANCE]
    wanted_again = {job.matrix_of for job in changes + studies}
    models[::2] = [replace(model, keep_s=KEPT_S * (model.id in wanted_again)) for model in models[::2]]
    return sorted(sweep + models + changes + studies, key=lambda job: job.at_s)


def matrix_bytes(job: Arrival) -> int:
    return job.n * job.n * (16 if job.example == "valley" else 8)


def sent_bytes(job: Arrival) -> float:
    whole = matrix_bytes(job)
    return whole / SHARES if job.changed_share else 0 if job.matrix_of else whole


def busiest_quarter(day: list[Arrival]) -> list[Arrival]:
    """By its bytes, and counted from its start. Jobs on matrices from before it are left out."""
    quarters = ([job for job in day if 0 <= job.at_s - first.at_s < QUARTER_S] for first in day)
    jobs = max(quarters, key=lambda quarter: sum(map(sent_bytes, quarter)))
    return [replace(job, at_s=job.at_s - jobs[0].at_s) for job in jobs
            if job.matrix_of in (None, *(other.id for other in jobs))]


def scaled(jobs: list[Arrival], largest_n: int, pace: float, calm: bool) -> list[Arrival]:
    return [replace(job, n=job.n * largest_n // LARGEST_N, at_s=job.at_s * pace,
                    keep_s=math.ceil(job.keep_s * pace), crash=None if calm else job.crash) for job in jobs]
