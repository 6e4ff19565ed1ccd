"""A run's record as a few figures."""

import json
import math
import statistics
from collections import Counter
from pathlib import Path
from typing import Any

from .estimate import compare

NORMS = ("residual_norm", "matrix_norm", "x_norm", "rhs_norm")
MOMENTS = {"sent": "sent_s", "started or saved": "upload_s", "acknowledged": "acknowledged_s",
           "answered": "total_s"}
DETAILS = ("attempts", "refinement_steps", "moved_tiles", "recoveries")


def verdict(record: dict[str, Any]) -> dict[str, Any]:
    return combined_verdict([machine["residual"] for machine in record["machines"]], record["run"]["n"])


def combined_verdict(shares: list[dict[str, Any]], n: int) -> dict[str, Any]:
    """Of the independent check. Each norm is a maximum over rows, and so over the shares."""
    rows = sum(share["end_row"] - share["first_row"] for share in shares)
    if rows != n or not all(share["passed"] for share in shares):
        return {"verified": False}
    r, a, x, b = (max(share[norm] for share in shares) for norm in NORMS)
    backward, componentwise = r / (a * x + b), max(share["componentwise_error"] for share in shares)
    small = all(map(_is_small, zip(*(share["scaled_norms"] for share in shares))))
    return {"verified": small and max(backward, componentwise) <= shares[0]["bound"],
            "backward_error": backward, "componentwise_error": componentwise}


def _is_small(shares: tuple[dict[str, float], ...]) -> bool:
    """Whether one right-hand side's scaled residual is at most 1% of it, in both norms."""
    r, b = (max(share[norm] for share in shares) for norm in ("residual_inf", "rhs_inf"))
    r2, b2 = (math.hypot(*(share[norm] for share in shares)) for norm in ("residual_2", "rhs_2"))
    return r <= 0.01 * b and r2 <= 0.01 * b2


def usage(record: dict[str, Any], phase: str) -> dict[str, tuple[float, float]]:
    """Each figure's mean and maximum over the machines."""
    machines = [machine["usage"][phase] for machine in record["machines"]]
    names = dict.fromkeys(name for machine in machines for name in machine)
    columns = {name: [machine.get(name, 0) for machine in machines] for name in names}
    return {name: (statistics.fmean(column), max(column)) for name, column in columns.items()}


def compute_seconds(trace_file: Path) -> dict[str, float]:
    """What the workers' compute threads did, as a mean over the workers in the timeline."""
    spans = [event for event in json.loads(trace_file.read_text())["traceEvents"]
             if event["ph"] == "X" and event["tid"] == 1]
    workers = len({span["pid"] for span in spans})
    microseconds: Counter[str] = Counter()
    for span in spans:
        microseconds[span["name"]] += span["dur"]
    return {name: total / workers / 1e6 for name, total in microseconds.most_common()}


def estimated(record: dict[str, Any]) -> str:
    def peak_mb(name: str) -> float:
        return 1e3 * max(usage(record, phase).get(name, (0, 0))[1] for phase in ("upload", "solve"))

    figures = compare(record["estimate"], upload_s=record["upload_s"],
                      solve_s=record["job"]["seconds"]["solve"],
                      memory_mb=peak_mb("worker_memory_gb"), disk_mb=peak_mb("disk_gb"))
    return "; ".join(f"{name} {text}" for name, text in figures.items())


def describe(record: dict[str, Any], trace_file: Path) -> str:
    job = record["job"]
    lines = [f"{job['id']}: {job['state']} {job['reason']}".strip(),
             *(f"{each['method']} {each['precision']} d={each['panel_width']}: {each['outcome']}, "
               f"{each['passes']} passes, {each['factor_bytes'] / 1e6:.0f} MB of factors"
               for each in job["attempts"]),
             "from the first byte: " + ", ".join(f"{name} {record[key]:.1f} s"
                                                 for name, key in MOMENTS.items() if key in record),
             "seconds: " + ", ".join(f"{name} {value:.1f}" for name, value in job["seconds"].items()),
             "WAN, in matrices: " + ", ".join(f"{name} {value / 8 / job['n'] ** 2:.2f}"
                                              for name, value in job["wan_bytes"].items()),
             f"estimate, for what happened: {estimated(record)}",
             f"independent check: {verdict(record)}",
             *(f"{name}: {job[name]}" for name in DETAILS),
             f"stalls, as polled: {record['stalls']}"]
    for phase in ("upload", "solve"):
        lines.append(f"{phase}, mean/max of machines: " + ", ".join(
            f"{name} {mean:.2f}/{most:.2f}" for name, (mean, most) in usage(record, phase).items()))
    if trace_file.exists():
        lines.append("compute thread: " + ", ".join(
            f"{name} {seconds:.1f}" for name, seconds in compute_seconds(trace_file).items()))
    return "\n".join(lines)
