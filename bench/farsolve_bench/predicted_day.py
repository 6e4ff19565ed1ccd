"""Predicts whole sweep days from the record of a quarter of an hour.

Jobs share the cluster's intake, its cores and each link evenly, at rates that are fitted to the record.
Links carry 85% of their cap. A change or a load case takes as long to solve as its matrix did, and never
finds it evicted.
"""

import json
import statistics
import subprocess
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import permutations, product
from pathlib import Path
from typing import Any

from farsolve_lab import program
from farsolve_machines.day import sweep_day
from farsolve_machines.day.arrival import Arrival
from farsolve_machines.day.report import Record
from farsolve_machines.day.schedule import Day
from farsolve_machines.day.sweep_day import matrix_bytes, sent_bytes

from . import fluid_day
from .fluid_day import ANSWERED, SAVED, SENT, Ledger, Work
from .table import Table

SITES, BYTES_PER_GBIT = 4, 125e6
CARRIED = 0.85  # of a cap between sites, by an upload on separate machines
PARITY_ABROAD = 1.5  # times a matrix
SEEDS, FITTING_ROUNDS = range(1, 11), 60
AIM_S = 900


@dataclass
class Costs:
    """For each byte: seconds of a job that is alone, of the whole cluster, and bytes between sites."""
    lone_upload_s: float
    lone_solve_s: float
    upload_s: float
    solve_s: float
    upload_wan: float
    solve_wan: float


def _needs_parity(job: Arrival) -> bool:
    return bool(job.keep_s or job.changed_share)


@contextmanager
def _ledger(day: Day, disk_gb: float) -> Iterator[Ledger]:
    """The service's own, which is shown every job at the full size."""
    scale = (sweep_day.LARGEST_N / day.n) ** 2
    with subprocess.Popen([program().with_name("ledger_bench")], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as service:
        def ask(moment: dict[str, Any]) -> Any:
            assert service.stdout
            jobs = [job | {size: int(job[size] * by) for size, by in
                           (("matrix_bytes", scale), ("patch_bytes", scale), ("rhs_bytes", scale**0.5))}
                    for job in moment["jobs"]]
            print(json.dumps(moment | {"jobs": jobs, "disk_bytes": int(disk_gb * 1e9)}),
                  file=service.stdin, flush=True)
            return json.loads(service.stdout.readline())

        yield ask


def _phases(job: Arrival, site: int, costs: Costs, gbit: float) -> list[Work]:
    """The first copy is spread evenly from the sender's site, and all else goes evenly over all links."""
    def spread(size: float, sources: Sequence[int] = range(SITES)) -> Work:
        links = [f"{a} to {b}" for a, b in permutations(range(SITES), 2) if a in sources]
        return dict.fromkeys(links, size / len(links) / (CARRIED * gbit * BYTES_PER_GBIT))

    sent, whole = sent_bytes(job) + 8 * job.n * job.loads, matrix_bytes(job)
    abroad = 1 - 1 / SITES
    return [{job.id: sent * costs.lone_upload_s, "intake": sent * costs.upload_s}
            | spread(sent * abroad, [site]),
            {job.id: whole * costs.lone_solve_s, "cores": whole * costs.solve_s}
            | spread(whole * costs.solve_wan),
            spread(sent * max(1, costs.upload_wan - abroad) + _needs_parity(job) * PARITY_ABROAD * whole),
            *([{job.id: float(job.keep_s)}] if job.keep_s else [])]


def _play(arrivals: list[Arrival], costs: Costs, gbit: float, ledger: Ledger,
          from_all_sites: bool = True) -> list[fluid_day.Job]:
    jobs: dict[str | None, fluid_day.Job] = {}
    for number, job in enumerate(arrivals):
        site = (number if from_all_sites else int(job.user.removeprefix("user"))) % SITES
        base = jobs.get(job.matrix_of)
        claim = {"number": number, "matrix": base.claim["number"] if base else number,
                 "matrix_bytes": matrix_bytes(job), "patch_bytes": sent_bytes(job) if base else 0,
                 "rhs_bytes": matrix_bytes(job) // job.n * job.loads, "complex": job.example == "valley",
                 "needs_parity": _needs_parity(job)}
        jobs[job.id] = fluid_day.Job(job.user, job.at_s, claim, _phases(job, site, costs, gbit), base)
    fluid_day.play(list(jobs.values()), ledger)
    return list(jobs.values())


def _fit(arrivals: list[Arrival], measured: list[Record], gbit: float, ledger: Ledger) -> Costs:
    """So that the record's new matrices take as long in all as they did, to their last byte and after it."""
    new = [i for i, job in enumerate(measured) if job["status"] and not job["matrix_of"]]

    def total(figure: Callable[[int], float]) -> float:
        return sum(map(figure, new))

    def quickest(seconds: dict[int, float]) -> float:
        return min(seconds[i] / matrix_bytes(arrivals[i]) for i in new)

    size = total(lambda i: matrix_bytes(arrivals[i]))
    uploads_s = {i: measured[i]["last_byte_s"] - measured[i]["at_s"] for i in new}
    solves_s = {i: measured[i]["ended_s"] - measured[i]["last_byte_s"] for i in new}
    upload_s, solve_s = sum(uploads_s.values()), sum(solves_s.values())
    costs = Costs(quickest(uploads_s), quickest(solves_s), upload_s / size, solve_s / size,
                  *(total(lambda i: measured[i]["status"]["wan_bytes"][phase]) / size
                    for phase in ("upload", "solve")))
    for _ in range(FITTING_ROUNDS):  # in small steps, since a queue makes times grow faster than costs
        jobs = _play(arrivals, costs, gbit, ledger)
        costs.upload_s *= (upload_s / total(lambda i: jobs[i].ends_s[SENT] - jobs[i].at_s))**0.25
        costs.solve_s *= (solve_s / total(lambda i: jobs[i].ends_s[ANSWERED] - jobs[i].ends_s[SENT]))**0.25
    return costs


def _figures(days: list[list[fluid_day.Job]]) -> dict[str, str]:
    slowest = [max(job.ends_s[ANSWERED] - job.at_s for job in day) for day in days]
    jobs = [job for day in days for job in day]
    return {"slowest job, median day": f"{statistics.median(slowest):.0f}",
            "worst day": f"{max(slowest):.0f}",
            "median job": f"{statistics.median(job.ends_s[ANSWERED] - job.at_s for job in jobs):.0f}",
            "slowest acknowledgement": f"{max(job.ends_s[SAVED] - job.at_s for job in jobs):.0f}",
            "days within 15 minutes": str(sum(seconds <= AIM_S for seconds in slowest))}


def benchmark(file: Path, measured_gbit: float, caps: Sequence[float],
              disks_gb: Sequence[float]) -> list[Table]:
    record = json.loads(file.read_text())
    day = Day(**record["day"])
    if day.sweep != "quarter":
        raise SystemExit(f"{file} is not the record of a day with --sweep quarter")
    arrivals = [Arrival(**{name: job[name] for name in Arrival.__annotations__}) for job in record["jobs"]]
    with _ledger(day, disks_gb[0]) as ledger:
        costs = _fit(arrivals, record["jobs"], measured_gbit, ledger)
        replayed = _play(arrivals, costs, measured_gbit, ledger)
    days = [sweep_day.scaled(sweep_day.whole_day(seed, 1), day.n, day.length_s / sweep_day.QUARTER_S, True)
            for seed in SEEDS]
    rows = []
    for disk_gb, gbit, spread in product(disks_gb, caps, (False, True)):
        with _ledger(day, disk_gb) as ledger:
            rows.append({"Gbit/s a pair": f"{gbit:g}",
                         "a user sends from": "all sites" if spread else "one site",
                         "GB a disk": f"{disk_gb:g}",
                         **_figures([_play(each, costs, gbit, ledger, spread) for each in days])})
    return [Table(f"The record's jobs, in seconds. Fitted: {1e-6 / costs.upload_s:.0f} MB/s are taken in, "
                  f"and {1e-6 / costs.solve_s:.0f} solved; {costs.upload_wan:.2f} and {costs.solve_wan:.2f} "
                  "times a matrix cross between sites.",
                  [{"job": job["id"], "measured": f"{job['ended_s'] - job['at_s']:.0f}",
                    "played": f"{played.ends_s[ANSWERED] - played.at_s:.0f}"}
                   for job, played in zip(record["jobs"], replayed)]),
            Table(f"Predicted, not measured: {len(days)} sweep days, in seconds from a job's first byte.",
                  rows)]
