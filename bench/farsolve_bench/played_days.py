"""Days for bench/model to play on an imaginary clock, and what to report of them."""

import random
import statistics
from collections.abc import Callable, Sequence
from typing import Any

from farsolve_machines.day.report import MOST_JOBS_AHEAD, jobs_ahead
from farsolve_machines.day.schedule import BUSY_USERS, OPENING_BURST, Day

from .table import Table

COMPRESSED_SEEDS, REAL_SEEDS = range(1, 21), range(1, 21)
REAL_LENGTH_S, AIM_S, LONGEST_JOB_S = 36_000, 1800, 7200
SITES = ["0", "1", "2", "3"]
BYTES_PER_GBIT = 125e6
CARRIED = 0.85  # of a cap between sites, by an upload on the machines
TEST_DISK_BYTES = 24e9  # that were free on each of the machines

Row = dict[str, Any]
Play = Callable[[list[Row]], list[list[Row]]]


def _jobs_of(day: Day, machines: int) -> list[Row]:
    arrivals = day.arrivals(machines)
    ids = [each.id for each in arrivals]
    sites = [day.sending_site(each.user, SITES) for each in arrivals]
    return [{"user": each.user, "at_s": each.at_s, "n": each.n, "compresses": each.example == "dam",
             "matrix": ids.index(each.matrix_of or each.id), "site": site and int(site)}
            for each, site in zip(arrivals, sites)]


def _real_jobs(seed: int, sweeps: bool) -> list[Row]:
    """The compressed day's users, and no load cases. With `sweeps`, its arrivals too."""
    chance = random.Random(seed)
    jobs = _jobs_of(Day(250_000, 30, REAL_LENGTH_S, seed, calm=True, sent_from="users-sites"), 256)
    for number, job in enumerate(jobs):
        n, at_s = chance.randint(150_000, 250_000), chance.uniform(0, REAL_LENGTH_S)
        at_s = job["at_s"] if sweeps else 0 if number < OPENING_BURST else at_s
        job |= {"at_s": at_s, "n": n, "matrix": number, "compresses": True}
    return jobs


def _times_s(day: Row, fates: list[Row]) -> list[float]:
    return [fate["ended_s"] - job["at_s"] for job, fate in zip(day["jobs"], fates)]


def _most_ahead(day: Row, fates: list[Row]) -> int:
    records = [{"user": job["user"], "status": {"created_at_s": 0, "seconds": {
        "upload": fate["uploaded_s"], "queued": fate["started_s"] - fate["uploaded_s"],
        "solve": fate["ended_s"] - fate["started_s"]}}} for job, fate in zip(day["jobs"], fates)]
    return max(jobs_ahead(record, records) for record in records if record["user"] not in BUSY_USERS)


def _links_allow_s(day: Row, gbit: float) -> float:
    """The slowest job if each site sent one copy, a job at a time, and nothing else was needed."""
    free_at_s, slowest_s = [0.0] * len(SITES), 0.0
    for job in sorted(day["jobs"], key=lambda job: job["at_s"]):
        sending_s = 8 * job["n"] ** 2 / ((len(SITES) - 1) * gbit * BYTES_PER_GBIT)
        free_at_s[job["site"]] = max(free_at_s[job["site"]], job["at_s"]) + sending_s
        slowest_s = max(slowest_s, free_at_s[job["site"]] - job["at_s"])
    return slowest_s


def bursts(play: Play, conditions: Row, measured: list[Row]) -> Table:
    """The benchmark's senders are the workers' own machines."""
    days = [conditions | ({"slowdown": 1, "pausing": False} if run["faults"] == "none" else {}) | {
        "machines": int(run["machines"]), "link_gbit": CARRIED * float(run["link_gbit"]), "has_learnt": False,
        "tick_s": 1, "disk_bytes": TEST_DISK_BYTES,
        "jobs": _jobs_of(Day(0, 0, 0, 1, True, [int(n) for n in run["orders"].split()], run["sent_from"]), 1)}
        for run in measured]
    return Table("The slowest job of a burst, in seconds from its first byte.", [
        run | {"played_s": f"{max(_times_s(day, fates)):.0f}"}
        for run, day, fates in zip(measured, days, play(days))])


def compressed(play: Play, conditions: Row) -> Table:
    days = [conditions | {"machines": 64, "link_gbit": 100, "has_learnt": False, "tick_s": 1,
                          "disk_bytes": TEST_DISK_BYTES,
                          "jobs": _jobs_of(Day(64_000, 30, 1200, seed, calm=True), 64)}
            for seed in COMPRESSED_SEEDS]
    played = list(zip(days, play(days)))
    slowest = [max(_times_s(*each)) for each in played]
    return Table(f"Played, not measured: {len(days)} compressed days on 64 machines, in seconds.", [{
        "seed 1's slowest job": f"{slowest[0]:.0f}",
        "slowest job, median day": f"{statistics.median(slowest):.0f}", "worst day": f"{max(slowest):.0f}",
        "median job": f"{statistics.median(time for each in played for time in _times_s(*each)):.0f}",
        "unfair days": str(sum(_most_ahead(*each) > MOST_JOBS_AHEAD for each in played))}])


def _real_figures(play: Play, conditions: Row, gbit: float, sweeps: bool) -> dict[str, str]:
    days = [conditions | {"jobs": _real_jobs(seed, sweeps)} for seed in REAL_SEEDS]
    slowest_s = [max(_times_s(*each)) for each in zip(days, play(days))]
    ratios = [time_s / _links_allow_s(day, gbit) for time_s, day in zip(slowest_s, days)]
    median_s = statistics.median(slowest_s)
    return {"minutes, median / worst day": f"{median_s / 60:.0f} / {max(slowest_s) / 60:.0f}",
            "days within 30 minutes": str(sum(each <= AIM_S for each in slowest_s)),
            "within two hours": str(sum(each <= LONGEST_JOB_S for each in slowest_s)),
            "over the links' limit, median / worst": f"{statistics.median(ratios):.2f} / {max(ratios):.2f}"}


def real(play: Play, conditions: Row, slowdowns: Sequence[float]) -> Table:
    """The users have machines of their own, but the senders' work is left in the workers' figures."""
    table = Table(f"Predicted, not measured: the slowest job of each of {len(REAL_SEEDS)} real days.")
    for gbit, carried in (10, CARRIED), (1, 1), (1, CARRIED):
        for slowdown in slowdowns:
            for sweeps in (False, True):
                day = conditions | {"machines": 256, "link_gbit": carried * gbit, "has_learnt": True,
                                    "tick_s": 5, "slowdown": slowdown, "senders_share": 0}
                table.rows.append({"Gbit/s a pair": str(gbit), "carried": f"{carried:.0%}",
                                   "crashes slow a solve by": f"{slowdown:g}",
                                   "after the burst": "sweeps" if sweeps else "single jobs",
                                   **_real_figures(play, day, gbit, sweeps)})
    return table
