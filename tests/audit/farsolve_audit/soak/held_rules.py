"""The rules on solves on held factors. `right`, `private` and `pinned` cover them too."""

from farsolve_lab import Json

from . import systems
from .evidence import Alarms, Job, Run, first
from .record import HELD


def _steps(job: Job, run: Run) -> list[Json]:
    return [c for c in run.on_base[job.name] if c["op"] == HELD]


def confirmed(job: Job, run: Run) -> Alarms:
    gone = first(c for c in job.calls if c["op"] == "delete" and c["code"] == 0)
    for c in (c for c in _steps(job, run) if c["code"] == 0):
        if gone and gone["t1"] < c["t0"]:
            yield "H3", "the factors of a deleted job gave an answer", [gone, c]
        for fault in (f for f in run.faults if "no_quorum" in f and f["t0"] < c["t0"] and c["t1"] < f["t1"]):
            if fault["no_quorum"] == "*" or c["via"] in fault["no_quorum"]:
                yield "H3", "held factors gave an answer without a quorum", [fault, c]


def falls_back(job: Job, run: Run) -> Alarms:
    for c in (c for c in _steps(job, run) if c["t1"] < job.stopping):
        fitting = (3, 5) if systems.nature(c["system"]) == "regular" else (1, 3, 5)
        if c["code"] > 0 and c["code"] not in fitting:
            yield "H4", f"a solve on held factors failed with exit {c['code']}", [c]


HELD_RULES = (confirmed, falls_back)
