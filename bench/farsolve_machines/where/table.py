"""The table: for each phase its tail, what the machines did before that, and why the last one was last."""

import json
import math
import statistics
from collections.abc import Iterable
from pathlib import Path

from farsolve_bench.table import Table

from ..recorder import FACTS
from .counters import USES, Counters
from .phases import Phase, of_solving, of_storing, spans_in

HEADINGS = dict(zip(USES, ("computing", "sending", "on disk", "idle", "stolen")))
SHORTEST_S = 0.3  # of the phases that are listed
NOTABLE = 1.4  # times the median


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)]


def uses(machines: list[Counters], start_s: float, end_s: float) -> dict[str, str]:
    seconds = {use: sum(each.gain(use, start_s, end_s) for each in machines) for use in USES}
    return {HEADINGS[use]: f"{part / max(sum(seconds.values()), 1e-9):.0%}" for use, part in seconds.items()}


def why_last(phase: Phase, machines: dict[str, Counters]) -> str:
    worker = max(phase.finished_s, key=phase.finished_s.__getitem__)
    last, end_s = machines[worker], phase.finished_s[worker]

    def over_median(figure: dict[str, float]) -> float:
        return figure[worker] / max(statistics.median(figure.values()), 1e-9)

    slowness = over_median({name: machines[name].probe_s for name in phase.finished_s})
    busy = {name: sum(machines[name].gain(use, phase.start_s, end_s) for use in USES[:2])
            for name in phase.finished_s}
    tail_from_s = min(quantile(phase.finished_s.values(), 0.5), end_s - 1)
    faulty_s, stolen_s = last.faulty_s(tail_from_s, end_s), last.gain("stolen_s", tail_from_s, end_s)
    is_busy = busy[worker] > (end_s - phase.start_s) / 2
    reasons = {f"stopped or dead for {faulty_s:.1f} s": faulty_s > (end_s - tail_from_s) / 4,
               f"its host took {stolen_s:.1f} s": stolen_s > (end_s - tail_from_s) / 4,
               f"{slowness:.1f} times slower": is_busy and slowness > NOTABLE,
               f"{over_median(busy):.1f} times as busy": is_busy and over_median(busy) > NOTABLE}
    return ", ".join(reason for reason, holds in reasons.items() if holds) or "waited for others"


def row_of(phase: Phase, machines: dict[str, Counters], origin_s: float) -> dict[str, str]:
    half_s, most_s, last_s = (quantile(phase.finished_s.values(), share) for share in (0.5, 0.9, 1))
    lengths = [span.end_s - span.start_s for span in phase.spans]
    return {"phase": phase.name, "machines": str(len(phase.finished_s)),
            **{name: f"{at_s - origin_s:.1f}" for name, at_s in
               (("began", phase.start_s), ("half", half_s), ("90%", most_s), ("last", last_s))},
            **uses([machines[worker] for worker in phase.finished_s], phase.start_s, most_s),
            "one task: median; slowest 1%":
                f"{quantile(lengths, 0.5):.2f}; {quantile(lengths, 0.99):.2f}" if lengths else "",
            "the last machine": why_last(phase, machines)}


def describe(records: Path, status_file: Path, trace_file: Path) -> str:
    """`records` has a folder from each machine."""
    everyone = [Counters(file.parent) for file in records.rglob(FACTS)]
    machines = {each.worker: each for each in everyone if each.worker}
    job = json.loads(status_file.read_text())
    origin_s, seconds = job["created_at_s"], job["seconds"]
    sent_s, answered_s = origin_s + seconds["upload"], origin_s + seconds["answered"]
    saved_s = origin_s + (seconds["acknowledged"] or seconds["upload"])  # the answer can come first
    spans = [span for span in spans_in(json.loads(trace_file.read_text())) if span.worker in machines]
    phases = [of_storing("upload", machines, origin_s, sent_s),
              *(phase for phase in of_solving(spans)
                if max(phase.finished_s.values()) - phase.start_s >= SHORTEST_S),
              of_storing("copies and parity", machines, sent_s, max(saved_s, sent_s))]
    totals = [{"who": who, "while": name, **uses(group, start_s, end_s),
               **{f"{way}, GB": f"{sum(each.gain(f'{way}_mb', start_s, end_s) for each in group) / 1e3:.1f}"
                  for way in ("received", "sent", "stored")}}
              for name, start_s, end_s in (("uploading", origin_s, sent_s), ("solving", sent_s, answered_s),
                                           ("saving", answered_s, saved_s)) if end_s > start_s
              for who, group in (("workers", list(machines.values())),
                                 *((each.host, [each]) for each in everyone if not each.worker))]
    return "\n".join(map(str, (
        Table("Seconds from the first byte. The shares are of the time until 90% had finished.",
              [row_of(phase, machines, origin_s) for phase in phases]),
        Table("All machines.", totals))))
