"""One program with LAPACK and with the stand-in, to find the order from which the cluster is faster."""

import sys
from dataclasses import replace

from farsolve_lab import System, program
from farsolve_lab.command import Running

from .case import TIMEOUT_S, Case
from .peers import widest_kernels
from .table import Table

FROM_N = 1500  # below it, the table shows what passing a call on costs


def _seconds(system: System, **environment: object) -> dict[str, float]:
    reply = Running("env", *widest_kernels(), *(f"{name}={value}" for name, value in environment.items()),
                    sys.executable, "-m", "farsolve_bench.scipy_caller", system.folder).wait(TIMEOUT_S)
    seconds = dict(reply.checked().json)
    system.check()
    return seconds


def benchmark(case: Case, repeats: int, sizes: list[int]) -> list[Table]:
    setting = str(case).replace(f"n = {case.n:,}, ", "")
    table = Table(f"{setting}. SciPy's LAPACK has a thread for each worker. Every answer was checked.")
    with case.cluster() as cluster:
        ways = {"LAPACK": "", "stand-in": program().parents[1] / "lib/libfarsolve_lapack.so"}
        for n, seed in ((n, seed) for n in sizes for seed in range(1, repeats + 1)):
            row = {"n": f"{n:,}", "the stand-in uses": "LAPACK" if n < FROM_N else "the cluster"}
            with replace(case, n=n).system(seed) as system:
                for way, preloaded in ways.items():
                    seconds = _seconds(system, FARSOLVE_CONFIG=cluster.config, FARSOLVE_FROM_N=FROM_N,
                                       OPENBLAS_NUM_THREADS=case.workers, LD_PRELOAD=preloaded)
                    row |= {f"{way}: {routine} s": f"{taken:.3g}" for routine, taken in seconds.items()}
            table.add(row)
    return [table]
