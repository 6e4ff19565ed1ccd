"""`solve --here` beside LAPACK with one refinement, on the same cores. Both start from the same file."""

import os
import resource
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from farsolve_lab import program
from farsolve_lab.command import Running
from farsolve_machines.report import combined_verdict
from numpy.typing import NDArray
from scipy.linalg import lu_factor, lu_solve
from threadpoolctl import threadpool_info

from .table import Table

LONGEST_S = 7200


def run(*words: object) -> Running:
    return Running(program(), "--json", *words)


def time_lapack(folder: Path) -> tuple[float, NDArray[np.float64]]:
    """A's rows are the columns of its transpose, which LAPACK factors where it lies."""
    began = time.monotonic()
    b = np.load(folder / "b.npy")
    factors = lu_factor(np.load(folder / "A.npy").T, overwrite_a=True, check_finite=False)
    x = lu_solve(factors, b, trans=1, check_finite=False)
    x += lu_solve(factors, b - np.load(folder / "A.npy", mmap_mode="r") @ x, trans=1, check_finite=False)
    return time.monotonic() - began, x


def is_right(example: str, n: int, seed: int, x: Path) -> bool:
    """In shares, since one core takes far longer for this than all take to solve."""
    cores = min(n, len(os.sched_getaffinity(0)))
    checks = [run("example", example, n, "--seed", seed, "--check", x, "--share", f"{index}/{cores}")
              for index in range(cores)]
    return bool(combined_verdict([check.wait(LONGEST_S).json for check in checks], n)["verified"])


def measure(table: Table, example: str, n: int, seed: int, generated: bool, folder: Path) -> None:
    system: list[object] = ["--example", example, "--n", n, "--seed", seed]
    if not generated:
        run("example", example, n, folder, "--seed", seed).wait(LONGEST_S).checked()
        system = [folder / "A.npy", folder / "b.npy"]
    began = time.monotonic()
    solve = run("solve", "--here", *system, "-o", folder / "x.npy")
    solve.process.wait()  # with a timeout it would poll, and be up to 50 ms late
    seconds = time.monotonic() - began
    outcome = solve.wait().checked().json
    row = {"example": example, "n": str(n), "method": outcome["attempts"][-1]["method"],
           "here, s": f"{seconds:.3f}",
           "of it, start and end": f"{seconds - outcome['seconds']['solve']:.3f}",
           "load + factor + refine": " + ".join(f"{outcome['seconds'][phase]:.2f}"
                                                for phase in ("load", "factor", "refine")),
           "readings": f"{outcome['here']['readings']:.1f}",
           "peak so far, GB": f"{resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 1e6:.1f}"}
    if generated:
        print(f"solved in {seconds:.1f} s; checking x", file=sys.stderr, flush=True)
        passed = is_right(example, n, seed, folder / "x.npy")
    else:
        lapack_s, x = time_lapack(folder)
        passed = bool(np.max(abs(np.load(folder / "x.npy") - x)) <= 1e-6 * np.max(abs(x)))
        row |= {"LAPACK, s": f"{lapack_s:.3f}", "times sooner": f"{lapack_s / seconds:.2f}"}
    table.add(row | {"x is right": "yes" if passed else "NO"})
    table.passed &= passed


def benchmark(systems: list[str], repeats: int, generated: bool, scratch: Path | None) -> list[Table]:
    kernels = {library.get("architecture", "unknown") for library in threadpool_info()}
    table = Table(f"Solves in one process, on {len(os.sched_getaffinity(0))} cores. LAPACK has the kernels "
                  f"of {', '.join(kernels)}; OPENBLAS_CORETYPE chooses others")
    for example, _, n in (system.partition(":") for system in systems):
        for seed in range(1, repeats + 1):
            with tempfile.TemporaryDirectory(dir=scratch) as folder:
                measure(table, example, int(n), seed, generated, Path(folder))
    return [table]
