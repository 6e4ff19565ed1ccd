"""A client that polls a job, and what it can tell from outside."""

import time
from dataclasses import astuple, dataclass
from typing import Any, TextIO

from .machine import Machine

POLL_PERIOD_S = 0.5
ENDINGS = {"solved", "failed", "cancelled"}


@dataclass(frozen=True)
class Sighting:
    at_s: float
    state: str
    phase: str
    step: int
    fraction: float
    workers: int
    recoveries: int


def watch(machine: Machine, job_id: str, origin_s: float, log: TextIO) -> tuple[Any, list[Sighting]]:
    """The job's last document, and what came before."""
    sightings = []
    while True:
        try:
            job = machine.fetch_job(job_id)
        except OSError as problem:
            print(f"{time.time() - origin_s:.1f}", problem, file=log, flush=True)
        else:
            sightings.append(Sighting(round(time.time() - origin_s, 1), job["state"], job["phase"],
                                      job["step"], job["fraction"], job["workers"], len(job["recoveries"])))
            print(*astuple(sightings[-1]), file=log, flush=True)
            if job["state"] in ENDINGS:
                return job, sightings
        time.sleep(POLL_PERIOD_S)


def stalls(sightings: list[Sighting]) -> list[dict[str, float]]:
    """For each recovery: from the first sight of the old step until the job was seen past it."""
    found = []
    for before, after in zip(sightings, sightings[1:]):
        if after.recoveries == before.recoveries:
            continue
        old_step = max(seen.step for seen in sightings if seen.at_s <= before.at_s)
        began = next(seen.at_s for seen in sightings if seen.step == old_step)
        passed = next((seen.at_s for seen in sightings if seen.step > old_step), sightings[-1].at_s)
        found.append({"step": old_step, "reached_at_s": began, "passed_after_s": round(passed - began, 1)})
    return found
