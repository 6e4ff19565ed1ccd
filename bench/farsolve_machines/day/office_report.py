"""An office day's waits, beside the best that each line allows for the bytes that were sent."""

from typing import Any

from . import best_schedule, office_day
from .schedule import Day

Record = dict[str, Any]
STRETCH, SLACK_S = 1.15, 60  # the aim for a wait, over its best


def _sent_bytes(job: Record) -> int:
    return 0 if job["matrix_of"] else int(job["status"]["matrix"]["sent_bytes"])


def _best_waits_s(day: Day, jobs: list[Record]) -> dict[str, float]:
    ends_s: dict[str, float] = {}
    for number, office in enumerate(day.offices()):
        uploads = {job["id"]: (job["at_s"], 8e-6 * _sent_bytes(job) / office.mbit)
                   for job in jobs if job["office"] == number}
        is_struck = number == office_day.DEAD_OFFICE and not day.calm
        dead_s = day.during_peak(office_day.DEAD_LINE_S) if is_struck else (0, 0)
        ends_s |= best_schedule.ends_s(uploads, dead_s)
    return {job["id"]: ends_s[job["id"]] - job["at_s"] for job in jobs}


def _waits(record: Record) -> list[Record]:
    """Of the jobs that were answered. A wait is by its sender's clock, until x is there."""
    day, jobs = Day(**record["day"]), [job for job in record["jobs"] if job["status"]]
    best_s, waits = _best_waits_s(day, jobs), []
    for job in jobs:
        seconds, wait_s = job["status"]["seconds"], job["ended_s"] - job["at_s"]
        waits.append(job | {"line": day.offices()[job["office"]].name, "wait_s": wait_s,
                            "best_s": best_s[job["id"]],
                            "is_near_best": wait_s <= STRETCH * best_s[job["id"]] + SLACK_S,
                            "to_save_s": max(0, seconds["acknowledged"] - seconds["answered"])
                            if job["status"]["acknowledged"] else float("inf")})
    return waits


def job_rows(record: Record) -> list[dict[str, str]]:
    return [{"job": job["id"], "line": job["line"],
             "matrix": job["matrix_of"] or f"{job['example']} {job['n']}",
             "by": "" if job["matrix_of"] else "columns" if job["by_columns"] else "rows",
             "sent, GB": f"{_sent_bytes(job) / 1e9:.3g}", "arrived": f"{job['at_s']:.0f}",
             "its line's best": f"{job['best_s']:.0f}",
             "last byte": f"{job['last_byte_s'] - job['at_s']:.0f}",
             "wait": f"{job['wait_s']:.0f}", "near the best": "yes" if job["is_near_best"] else "no",
             "answer to acknowledgement": f"{job['to_save_s']:.0f}"} for job in _waits(record)]


def summary(record: Record) -> dict[str, str]:
    waits, count = _waits(record), len(record["jobs"])
    return {
        f"waits within {STRETCH} times their line's best, plus {SLACK_S} s":
            f"{sum(job['is_near_best'] for job in waits)} of {count}",
        "waits within ten minutes": f"{sum(job['wait_s'] <= office_day.WAIT_S for job in waits)} of {count}",
        "the same, allowing 30 for a matrix beyond its sender's memory":
            f"{sum(job['wait_s'] <= job['aim_s'] for job in waits)} of {count}",
        "slowest from answer to acknowledgement, s":
            f"{max((job['to_save_s'] for job in waits), default=0):.0f}",
    }
