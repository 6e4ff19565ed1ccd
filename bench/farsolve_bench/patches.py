"""What a change to a stored matrix costs its user, beside sending and solving all of it."""

import time
from collections.abc import Iterator
from dataclasses import dataclass
from statistics import mean

import numpy as np
from farsolve_lab import Cluster, Json, System, wait_until
from farsolve_lab.system import SLAB_BYTES, Array, measure_errors

from .case import JOB, TIMEOUT_S, Case
from .table import Table

LINKS_PER_ROW = 10


@dataclass(frozen=True)
class Timing:
    job: Json
    client_s: float
    sent: int


class ChangingModel:
    """The example, in which patches weaken the coupling of a region to the rest."""

    def __init__(self, cluster: Cluster, system: System, case: Case) -> None:
        self.cluster, self.system, self.case = cluster, system, case
        self.first = self._solve(system.a, id=JOB)
        self.a = np.load(system.a, mmap_mode="c")
        self.latest = JOB

    def patch(self, rows: range, cols: range) -> Timing:
        inside = self.a[rows.start:rows.stop, rows.start:rows.stop].copy()
        self.a[rows.start:rows.stop] *= 0.7
        self.a[:, cols.start:cols.stop] *= 0.8
        self.a[rows.start:rows.stop, rows.start:rows.stop] = inside
        words: list[object] = []
        for option, names, indices, entries in (("--rows", "IR", rows, self.a[rows.start:rows.stop]),
                                                ("--cols", "JC", cols, self.a[:, cols.start:cols.stop])):
            if indices:
                files = [self.system.folder / f"{name}.npy" for name in names]
                np.save(files[0], np.array(indices))
                np.save(files[1], np.ascontiguousarray(entries))
                words += [option, *files]
        timing = self._solve(*words, matrix_of=self.latest)
        self.latest = timing.job["id"]
        errors = measure_errors(self._slabs(), np.load(self.system.b), np.load(self.system.x), np.float64)
        if not errors.passed:
            raise AssertionError(f"wrong answer for job {self.latest}: {errors}")
        return timing

    def _solve(self, *words: object, **options: object) -> Timing:
        began_s = time.monotonic()
        job = self.cluster.ask("solve", *words, self.system.b, "-o", self.system.x, method=self.case.method,
                               **options)
        client_s = time.monotonic() - began_s
        wait_until(lambda: self.cluster.status(job["id"])["acknowledged"], "the acknowledgement", TIMEOUT_S)
        lines = sum((job["patch"] or {}).values()) if job["matrix_of"] else job["n"]
        return Timing(job, client_s, lines * job["n"])

    def _slabs(self) -> Iterator[tuple[slice, Array]]:
        height = max(1, SLAB_BYTES // self.a[0].nbytes)
        for first in range(0, len(self.a), height):
            yield slice(first, first + height), self.a[first:first + height]


def _row(what: str, timings: list[Timing]) -> dict[str, str]:
    jobs = [timing.job for timing in timings]
    reused = sum(job["attempts"][-1]["reused_factors"] for job in jobs)
    return {"": what,
            "entries sent": f"{mean(each.sent / each.job['n']**2 for each in timings):.2%}",
            "client s": f"{mean(each.client_s for each in timings):.2f}",
            "slowest": f"{max(each.client_s for each in timings):.2f}",
            **{f"{name} s": f"{mean(job['seconds'][name] for job in jobs):.2f}"
               for name in ("upload", "solve")},
            "with old factors": f"{reused} of {len(jobs)}",
            "passes": f"{mean(job['attempts'][-1]['passes'] for job in jobs):.1f}"}


def benchmark(case: Case, repeats: int, shapes: list[str], chain: int, link: int) -> list[Table]:
    """Each patch lies over the one before."""
    table = Table(f"{case}. Every answer was checked with numpy.")
    for seed in range(1, repeats + 1):
        with case.system(seed) as system, case.cluster() as cluster:
            model = ChangingModel(cluster, system, case)
            system.check()
            table.add(_row("all of A", [model.first]))
            table.add(_row("a load case", [model.patch(range(0), range(0))]))
            first = case.n // 3
            for shape in shapes:
                rows, cols = (range(first, first + int(count)) for count in shape.split("+"))
                table.add(_row(f"{len(rows)} rows and {len(cols)} columns", [model.patch(rows, cols)]))
            regions = [range(start, start + link) for start in range(0, chain * link, link)]
            for done in range(0, chain, LINKS_PER_ROW):
                timings = [model.patch(region, region) for region in regions[done:done + LINKS_PER_ROW]]
                table.add(_row(f"patches {done + 1} to {done + len(timings)}, of {link} each way", timings))
    return [table]
