"""A day as a fluid: each job is sent, solved and saved, and shares the cluster evenly with the others."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count
from typing import Any

Work = dict[str, float]  # the seconds that it takes of each resource, if it has that to itself
Ledger = Callable[[dict[str, Any]], int | None]  # see bench/model/ledger.cpp


@dataclass(eq=False)
class Job:
    user: str
    at_s: float
    claim: dict[str, Any]  # for the ledger
    phases: list[Work]
    base: "Job | None" = None  # which must have its answer first
    ends_s: list[float] = field(default_factory=list)  # of its phases so far
    opened: int = 0  # the place of that among all openings and grants


SENT, ANSWERED, SAVED = range(3)


def fair_rates(works: list[Work]) -> list[float]:
    """Max-min fairness, by the share that each gets of the speed that it would have alone."""
    full = [1 / max(work.values()) for work in works]
    rates, rising = [0.0] * len(works), set(range(len(works)))
    free: dict[str, float] = defaultdict(lambda: 1.0)
    while rising:
        asked: dict[str, float] = defaultdict(float)
        for i in rising:
            for resource, seconds in works[i].items():
                asked[resource] += seconds * full[i]
        rise, scarce = min((free[resource] / load, resource) for resource, load in asked.items() if load)
        for resource, load in asked.items():
            free[resource] -= rise * load
        for i in rising:
            rates[i] += rise * full[i]
        rising = {i for i in rising if not works[i].get(scarce)}
    return rates


def _state(job: Job, left: dict[Job, float]) -> str:
    return ("sending", "committed", "ended")[min(len(job.ends_s), SAVED)] if job in left else "waiting"


def play(jobs: list[Job], ledger: Ledger) -> None:
    """Fills in their `ends_s`. They are in the order of their times."""
    to_come, clock_s = jobs[::-1], 0.0
    due: list[Job] = []
    left: dict[Job, float] = {}  # of the phase that each is in
    served: dict[str, int] = {}
    revisions = count(1)

    def admit() -> None:
        while ready := [job for job in due if not job.base or len(job.base.ends_s) > ANSWERED]:
            for job in ready:
                job.opened = job.opened or next(revisions)
            number = ledger({"served": served,
                             "jobs": [job.claim | {"user": job.user, "opened": job.opened,
                                                   "state": _state(job, left)} for job in (*left, *ready)]})
            if number is None and not left:
                raise SystemExit("a job does not fit the disks")
            if number is None:
                return
            due.remove(jobs[number])
            left[jobs[number]], served[jobs[number].user] = 1, next(revisions)

    while to_come or left:
        rates = dict(zip(left, fair_rates([job.phases[len(job.ends_s)] for job in left])))
        events = {job: left[job] / rates[job] for job in left}
        events |= {job: job.at_s - clock_s for job in to_come[-1:]}
        first = min(events, key=events.__getitem__)
        clock_s += events[first]
        for job in left:
            left[job] -= rates[job] * events[first]
        if first in left:
            first.ends_s.append(clock_s)
            left[first] = 1
            if len(first.ends_s) == len(first.phases):
                del left[first]
        else:
            due.append(to_come.pop())
        admit()
