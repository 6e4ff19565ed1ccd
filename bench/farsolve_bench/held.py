"""Factor now and solve later, beside SciPy on as many cores as the workers have."""

import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from statistics import median
from typing import TypeVar

import numpy as np
import scipy.linalg
from farsolve_lab import Cluster, Json
from farsolve_lab.system import SLAB_BYTES, Array, measure_errors
from threadpoolctl import threadpool_limits

from .case import Case
from .table import Table

T = TypeVar("T")
Solve = Callable[[Array], Array]
WAYS = ("lu_solve", "load-cases", "scipy")


def _timed(work: Callable[[], T]) -> tuple[T, float]:
    began_s = time.monotonic()
    return work(), time.monotonic() - began_s


def _factor(way: str, cluster: Cluster, case: Case, a: Array) -> Solve:
    if way == "scipy":
        return partial(scipy.linalg.lu_solve, scipy.linalg.lu_factor(a), check_finite=False)
    import farsolve  # only here, since it needs a built library

    client, options = farsolve.Client(cluster.config), vars(case) | {"method": case.method or "auto"}
    chosen: Json = {name: options[name] for name in ("method", "precision", "panel_width")}
    if way == "lu_solve":
        return client.lu_factor(a, **chosen).solve
    job = client.submit(a, np.ones(len(a)), **chosen)
    job.result()
    return job.solve


def _check(a: Array, b: Array, x: Array) -> float:
    height = max(1, SLAB_BYTES // a[0].nbytes)
    slabs = ((slice(first, first + height), a[first:first + height]) for first in range(0, len(a), height))
    errors = measure_errors(slabs, b, x, np.float64)
    if not errors.passed:
        raise AssertionError(f"wrong answer: {errors}")
    return errors.guarded


def _measure(way: str, cluster: Cluster, case: Case, a: Array, steps: int, loads: int) -> dict[str, str]:
    solve, factor_s = _timed(partial(_factor, way, cluster, case, a))
    asked, answers, times = [np.random.default_rng(case.n).standard_normal(case.n)], [], []
    for _ in range(1 + steps):
        x, step_s = _timed(partial(solve, asked[-1]))
        asked.append(asked[0] + x / np.abs(x).max())
        answers.append(x)
        times.append(step_s)
    asked.pop()
    row = {"factor s": f"{factor_s:.3g}", "first step s": f"{times[0]:.3g}",
           "later steps, median s": f"{median(times[1:]):.3g}", "slowest": f"{max(times[1:]):.3g}"}
    count = min(loads, case.n // 2)
    for first, name in ((0, f"up to {loads:,} unit loads s"), (count, "as many more s")) if count else ():
        asked.append(np.eye(case.n, count, -first))
        x, loads_s = _timed(partial(solve, asked[-1]))
        answers.append(x)
        row[name] = f"{loads_s:.3g}"
    return row | {"componentwise error": f"{_check(a, np.column_stack(asked), np.column_stack(answers)):.1e}"}


def benchmark(case: Case, repeats: int, sizes: list[int], ways: list[str], steps: int,
              loads: int) -> list[Table]:
    """Each step's b depends on the x before it."""
    table = Table(f"{case}. Every answer was checked with numpy.")
    for seed in range(1, repeats + 1):
        with case.cluster() as cluster, threadpool_limits(case.workers):
            for sized in (replace(case, n=n) for n in sizes or [case.n]):
                with sized.system(seed) as system:
                    a = np.load(system.a)
                for way in ways:
                    table.add({"n": f"{sized.n:,}", "": way} | _measure(way, cluster, sized, a, steps, loads))
    return [table]
