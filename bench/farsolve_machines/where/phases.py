"""A job's phases, each with the time at which every machine that took part in it had finished."""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

from .counters import Counters

# Work of one name that all machines leave for so long is two phases, as two passes are.
GAP_S = 1.5
# A machine that gained less than this share of the mean took no part in storing.
LEAST_SHARE = 0.1


@dataclass(frozen=True)
class Span:
    worker: str
    name: str
    start_s: float
    end_s: float


@dataclass
class Phase:
    name: str
    start_s: float
    finished_s: dict[str, float] = field(default_factory=dict)  # by worker
    spans: list[Span] = field(default_factory=list)


def spans_in(trace: dict[str, Any]) -> list[Span]:
    events, origin_s = trace["traceEvents"], trace["otherData"]["origin_s"]
    names = {each["pid"]: each["args"]["name"].split()[0]
             for each in events if each["name"] == "process_name"}
    return [Span(names[each["pid"]], each["name"], origin_s + each["ts"] / 1e6,
                 origin_s + (each["ts"] + each["dur"]) / 1e6)
            for each in events if each["ph"] == "X"]


def of_storing(name: str, machines: dict[str, Counters], start_s: float, end_s: float) -> Phase:
    gains = {worker: each.gain("stored_mb", start_s, end_s) for worker, each in machines.items()}
    least = min(LEAST_SHARE * sum(gains.values()) / len(gains), max(gains.values()))
    return Phase(name, start_s, {worker: machines[worker].filled_at_s(start_s, end_s)
                                 for worker, gain in gains.items() if gain >= least})


def of_solving(spans: list[Span]) -> list[Phase]:
    phases: dict[str, list[Phase]] = defaultdict(list)
    for span in sorted(spans, key=lambda span: span.start_s):
        same = phases[span.name]
        if not same or span.start_s > max(same[-1].finished_s.values()) + GAP_S:
            same.append(Phase(span.name, span.start_s))
        same[-1].spans.append(span)
        same[-1].finished_s[span.worker] = max(span.end_s, same[-1].finished_s.get(span.worker, 0))
    return sorted((phase for same in phases.values() for phase in same), key=lambda phase: phase.start_s)
