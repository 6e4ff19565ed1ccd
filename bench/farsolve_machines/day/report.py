"""A day's record as rows of figures, and whether it kept the day's conditions."""

import statistics
from collections import Counter
from typing import Any

from farsolve_bench.table import Table

from ..report import combined_verdict
from . import office_report
from .arrival import BUSY_USERS

MOST_JOBS_AHEAD = 2
TOGETHER_S = 0.5  # jobs that leave the queue together start side by side, in any order
PHASES = ("queued", "solve", "load", "factor", "refine")

Record = dict[str, Any]


def _took_s(job: Record) -> float:
    return float(job["ended_s"] - job["at_s"])


def _promise_error(job: Record) -> float:
    return float(job["promised_s"] / (job["ended_s"] - job["promised_at_s"]) - 1)


def _moments(job: Record) -> tuple[float, float, float]:
    """Its acknowledgement, start and end, by the cluster's clock."""
    seconds = job["status"]["seconds"]
    acknowledged = job["status"]["created_at_s"] + seconds["upload"]
    return acknowledged, acknowledged + seconds["queued"], acknowledged + seconds["queued"] + seconds["solve"]


def jobs_ahead(job: Record, jobs: list[Record]) -> int:
    """The most jobs of one other, busy user that started while this one was in the queue."""
    acknowledged, started, _ = _moments(job)
    ahead = Counter(other["user"] for other in jobs
                    if other["status"] and other["user"] in BUSY_USERS and other["user"] != job["user"]
                    and acknowledged < _moments(other)[1] < started - TOGETHER_S)
    return max(ahead.values(), default=0)


def _verdict(job: Record, record: Record) -> Record:
    shares = [share.get(job["id"]) for share in record["residuals"]]
    return combined_verdict([share for share in shares if share], job["n"])


def _factored(job: Record) -> bool:
    return any(not attempt["reused_factors"] for attempt in job["status"].get("attempts", []))


def _kind(attempt: dict[str, Any]) -> str:
    if attempt["reused_factors"]:
        return "reused"
    return "low-rank" if attempt.get("method") == "low-rank" else str(attempt["precision"])


def _job_rows(record: Record) -> list[dict[str, str]]:
    rows = []
    for job in record["jobs"]:
        row = {"job": job["id"], "user": job["user"], "matrix": job["matrix_of"] or job["example"],
               "n": str(job["n"]), "loads": str(job["loads"]),
               "arrived": f"{job['at_s']:.0f}", "took": f"{_took_s(job):.0f}"}
        if status := job["status"]:
            seconds, verdict = status["seconds"], _verdict(job, record)
            row |= {"last byte": f"{job['last_byte_s'] - job['at_s']:.0f}",
                    "answered": f"{job['answered_s'] - job['at_s']:.0f}",
                    "acknowledged": f"{seconds['acknowledged']:.0f}" if status["acknowledged"] else "NO",
                    **{phase: f"{seconds[phase]:.1f}" for phase in PHASES},
                    "promise off by": f"{_promise_error(job):+.0%}" if "promised_s" in job else "",
                    "workers": str(status["workers"]), "d": str(status["attempts"][-1]["panel_width"]),
                    "attempts": " ".join(map(_kind, status["attempts"])),
                    "recoveries": str(len(status["recoveries"])),
                    "behind": str(jobs_ahead(job, record["jobs"])),
                    "error": f"{verdict['componentwise_error']:.0e}" if verdict["verified"] else "WRONG"}
        rows.append(row)
    return rows


def job_tables(record: Record) -> list[Table]:
    tables = [Table("Each job, in seconds.", _job_rows(record))]
    if record["day"]["office"]:
        tables.append(Table("Each wait, beside its line's best schedule.", office_report.job_rows(record)))
    return tables


def _busy_s(jobs: list[Record]) -> float:
    """The time in which some job was between its first byte and its answer."""
    busy_s = until_s = 0.0
    for job in jobs:
        busy_s += max(0, job["ended_s"] - max(job["at_s"], until_s))
        until_s = max(until_s, job["ended_s"])
    return busy_s


def _by_thirds(record: Record, column: int, over_time: Any) -> str:
    """Of the worker for which it is largest."""
    third_s = max(job["ended_s"] for job in record["jobs"]) / 3
    figures = [max(over_time([sample[column] for sample in machine["samples"]
                              if min(2, sample[0] // third_s) == third] or [0])
                   for machine in record["machines"]) for third in range(3)]
    return ", ".join(f"{figure:.2f}" for figure in figures)


def _verified(record: Record) -> list[Record]:
    return [job for job in record["jobs"] if _verdict(job, record)["verified"]]


def _most_ahead_of_light_user(record: Record) -> int:
    return max((jobs_ahead(job, record["jobs"]) for job in record["jobs"]
                if job["status"] and job["user"] not in BUSY_USERS), default=0)


def passed(record: Record) -> bool:
    done = sum(job["status"]["acknowledged"] for job in _verified(record))
    return done == len(record["jobs"]) and _most_ahead_of_light_user(record) <= MOST_JOBS_AHEAD


def summary(record: Record) -> dict[str, str]:
    jobs, verified = record["jobs"], _verified(record)
    slowest, factored = max(jobs, key=_took_s), sum(map(_factored, verified))
    return {
        "verified": f"{len(verified)} of {len(jobs)}",
        "slowest job, s": f"{_took_s(slowest):.0f} ({slowest['id']})",
        "median job, s": f"{statistics.median(map(_took_s, jobs)):.0f}",
        **(office_report.summary(record) if record["day"]["office"] else {}),
        "factorisations an hour": f"{3600 * factored / max(job['ended_s'] for job in jobs):.0f}",
        "the same, while there was work": f"{3600 * factored / _busy_s(jobs):.0f}",
        "not acknowledged": str(sum(not job["status"]["acknowledged"] for job in verified)),
        "matrices sent again, being evicted or lost": str(sum(job["resends"] for job in jobs)),
        "matrices no longer stored": str(sum(not job["status"]["matrix"]["stored"] for job in verified)),
        "machines lost": str(record["machines_lost"]),
        "crashes": str(sum(len(machine["crashes"]) for machine in record["machines"])),
        **{name: str(sum(machine["upsets"][name] for machine in record["machines"]))
           for name in record["machines"][0]["upsets"]},
        "jobs that recovered": str(sum(bool(job["status"]["recoveries"]) for job in verified)),
        "most of a busy user's jobs ahead of a light user's": str(_most_ahead_of_light_user(record)),
        "a worker's most memory by thirds, GB": _by_thirds(record, 1, max),
        "its median memory by thirds, GB": _by_thirds(record, 1, statistics.median),
        "its most disk by thirds, GB": _by_thirds(record, 2, max),
    }
