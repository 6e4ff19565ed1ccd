"""farsolve and its peers in turn, so that a change in the machine's mood touches them all."""

import dataclasses
import statistics
import sys
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from . import peers
from .case import Case
from .measurement import measure
from .table import Table

Contender = Callable[[int], float]  # from a run's number to its seconds
NAMES = ("farsolve", "same-blas", "dam", "baseline", "hpl", "hpl-one-site", "scalapack", "hmat", "limit")


def _farsolve(details: Table, name: str, case: Case, program: Path | None, run: int) -> float:
    with case.system(seed=run) as system:
        measured = measure(case, system, program=program)
    details.add({"run": str(run), "what": name} | measured.summary(case))
    return measured.solve_s


def _contenders(details: Table, case: Case, xhpl: Path | None, baseline: Path | None) -> dict[str, Contender]:
    same_blas = dataclasses.replace(case, settings=[*case.settings, "own_kernels=0"])
    dam = dataclasses.replace(case, example="dam", precision="auto")
    contenders: dict[str, Contender] = {name: partial(_farsolve, details, name, each, None) for name, each in
                                        {"farsolve": case, "same-blas": same_blas, "dam": dam}.items()}
    if baseline:
        older = dataclasses.replace(case, method=None)
        contenders["baseline"] = partial(_farsolve, details, "baseline", older, baseline)
    if xhpl:
        hpl = partial(peers.hpl, case, xhpl)
        contenders |= {"hpl": lambda _: hpl(), "hpl-one-site": lambda _: hpl(one_site=True)}
    contenders["scalapack"] = lambda _: peers.scalapack(case)
    contenders["hmat"] = partial(peers.hmat, case)
    contenders["limit"] = lambda _: peers.arithmetic_limit(case)
    return contenders


def benchmark(case: Case, repeats: int, only: Sequence[str], xhpl: Path | None,
              baseline: Path | None) -> list[Table]:
    details = Table("Our runs, in seconds.")
    contenders = _contenders(details, case, xhpl, baseline)
    if missing := set(only) - set(contenders):
        raise SystemExit(f"{', '.join(missing)}: give the program's path with --xhpl or --baseline")
    if case.workers % case.sites:
        raise SystemExit("the peers need the same number of workers in every site")
    peers.install_mpi()

    seconds: dict[str, list[float]] = {name: [] for name in only or contenders}
    runs = Table(f"Seconds to solve, in alternating runs: {case}. The peers solve a random matrix that is "
                 "already in memory, in FP64, with each panel inside a site. They do the full dense "
                 "arithmetic, and the low-rank method does not. But `hmat` solves `dam`, from its mesh.")
    for run in range(1, repeats + 1):
        for name, times in seconds.items():
            times.append(contenders[name](run))
            print(f"run {run}, {name}: {times[-1]:.2f} s", file=sys.stderr)
        runs.add({"run": str(run)} | {name: f"{times[-1]:.2f}" for name, times in seconds.items()})

    medians = {name: statistics.median(times) for name, times in seconds.items()}
    runs.add({"run": "median"} | {name: f"{median:.2f}" for name, median in medians.items()})
    runs.add({"run": "worst"} | {name: f"{max(times):.2f}" for name, times in seconds.items()})
    if ours := medians.get("farsolve"):
        runs.add({"run": "÷ ours"} | {name: f"{median / ours:.2f}" for name, median in medians.items()})
    return [runs, details]
