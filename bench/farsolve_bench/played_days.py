"""Days for bench/model to play on an imaginary clock, and what to report of them."""

import random
import statistics
from collections.abc import Callable, Sequence
from typing import Any

from farsolve_machines.day.report import MOST_JOBS_AHEAD, jobs_ahead
from farsolve_machines.day.schedule import BUSY_USERS, OPENING_BURST, Day

from .table import Table

COMPRESSED_SEEDS, REAL_SEEDS = range(1, 101), range(1, 21)
# With this, the former schedule's play of seed 1 ends within 4% of the measured day; see journal 0215.
COMPRESSED_SLOWDOWN = 3.0
BURSTS = range(1, 11)
REAL_LENGTH_S, LONGEST_JOB_S = 36_000, 7200

Row = dict[str, Any]
Play = Callable[[list[Row]], list[list[Row]]]


def _compressed_jobs(seed: int) -> list[Row]:
    arrivals = Day(64_000, 30, 1200, seed, calm=True).arrivals(64)
    ids = [each.id for each in arrivals]
    return [{"user": each.user, "at_s": each.at_s, "n": each.n,
             "matrix": ids.index(each.matrix_of or each.id)} for each in arrivals]


def _real_jobs(seed: int, burst: int, sweeps: bool) -> list[Row]:
    """The compressed day's users, and no load cases. With `sweeps`, its arrivals too."""
    chance = random.Random(seed)
    jobs = []
    for number, each in enumerate(Day(250_000, 30, REAL_LENGTH_S, seed, calm=True).arrivals(256)):
        n, at_s = chance.randint(150_000, 250_000), chance.uniform(0, REAL_LENGTH_S)
        at_s = each.at_s if sweeps else 0 if number < burst else at_s
        jobs.append({"user": each.user, "at_s": at_s, "n": n, "matrix": number})
    return jobs


def _times_s(day: Row, fates: list[Row]) -> list[float]:
    return [fate["ended_s"] - job["at_s"] for job, fate in zip(day["jobs"], fates)]


def _most_ahead(day: Row, fates: list[Row]) -> int:
    records = [{"user": job["user"], "status": {"created_at_s": 0, "seconds": {
        "upload": fate["acknowledged_s"], "queued": fate["started_s"] - fate["acknowledged_s"],
        "solve": fate["ended_s"] - fate["started_s"]}}} for job, fate in zip(day["jobs"], fates)]
    return max(jobs_ahead(record, records) for record in records if record["user"] not in BUSY_USERS)


def compressed(play: Play, uploaded_bytes_per_s: float, slowdown: float = COMPRESSED_SLOWDOWN) -> Table:
    conditions: Row = {"machines": 64, "link_gbit": 100, "has_learnt": False, "slowdown": slowdown,
                       "tick_s": 1, "uploaded_bytes_per_s": uploaded_bytes_per_s}
    days = [conditions | {"jobs": _compressed_jobs(seed)} for seed in COMPRESSED_SEEDS]
    played = list(zip(days, play(days)))
    slowest = [max(_times_s(*each)) for each in played]
    ends = [max(fate["ended_s"] for fate in fates) for _, fates in played]
    cases = [fate for day, fates in played for number, (job, fate) in enumerate(zip(day["jobs"], fates))
             if job["matrix"] != number]
    return Table(f"Played, not measured: {len(days)} compressed days on 64 machines, in seconds.", [{
        "seed 1's slowest job": f"{slowest[0]:.0f}",
        "its end": f"{ends[0]:.0f}",
        "slowest job, median day": f"{statistics.median(slowest):.0f}", "worst day": f"{max(slowest):.0f}",
        "median job": f"{statistics.median(time for each in played for time in _times_s(*each)):.0f}",
        "median end": f"{statistics.median(ends):.0f}",
        "unfair days": str(sum(_most_ahead(*each) > MOST_JOBS_AHEAD for each in played)),
        "load cases that reuse": f"{statistics.mean(fate['reused_factors'] for fate in cases):.0%}"}])


def _slowest_s(play: Play, conditions: Row, burst: int, sweeps: bool = False,
               jobs: int | None = None) -> list[float]:
    days = [conditions | {"jobs": _real_jobs(seed, burst, sweeps)[:jobs]} for seed in REAL_SEEDS]
    return [max(_times_s(*each)) for each in zip(days, play(days))]


def _median_and_worst(slowest_s: list[float]) -> str:
    within = sum(each <= LONGEST_JOB_S for each in slowest_s)
    return f"{statistics.median(slowest_s) / 60:.0f} / {max(slowest_s) / 60:.0f} / {within}"


def _largest_within(slowest_s: list[float]) -> str:
    size = next((size for size, each in enumerate(slowest_s) if each > LONGEST_JOB_S), None)
    return f"{len(slowest_s)} or more" if size is None else str(size or "none")


def _largest_burst(by_burst: list[list[float]]) -> str:
    """On the median day and on the worst, given each day's slowest job for each of BURSTS."""
    return (f"{_largest_within([statistics.median(each) for each in by_burst])} / "
            f"{_largest_within([max(each) for each in by_burst])}")


def real(play: Play, uploaded_bytes_per_s: float, slowdowns: Sequence[float]) -> Table:
    table = Table(f"Predicted, not measured. Of {len(REAL_SEEDS)} real days: the slowest job's minutes on "
                  "the median day / on the worst / days within two hours. Uploads take the measured "
                  f"{uploaded_bytes_per_s / 1e6:.1f} MB/s a machine, at best.")
    for gbit in (10, 1):
        for slowdown in slowdowns:
            conditions = {"machines": 256, "link_gbit": gbit, "has_learnt": True, "slowdown": slowdown,
                          "tick_s": 10, "uploaded_bytes_per_s": uploaded_bytes_per_s}
            by_burst = [_slowest_s(play, conditions, burst) for burst in BURSTS]
            alone = [_slowest_s(play, conditions, burst, jobs=burst) for burst in BURSTS]
            table.rows.append({
                "Gbit/s a pair": str(gbit), "faults slow a solve by": f"{slowdown:g}",
                "burst of six": _median_and_worst(by_burst[OPENING_BURST - 1]),
                "and sweeps all day": _median_and_worst(_slowest_s(play, conditions, OPENING_BURST, True)),
                "largest burst, median / worst day": _largest_burst(by_burst),
                "the same, with no other jobs": _largest_burst(alone)})
    return table
