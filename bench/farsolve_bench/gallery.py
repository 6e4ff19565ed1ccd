"""Every example family at several sizes and panel widths, with each outcome beside LAPACK's."""

import itertools
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from farsolve_lab import Cluster, Errors, Json, System
from farsolve_lab.gallery import PRECISIONS, Family, Reference, Trial, catalogue

from .case import Case
from .table import Table


class Size(NamedTuple):
    n: int
    panel_widths: list[int]

    @staticmethod
    def parse(text: str) -> "Size":
        n, widths = text.split(":")
        return Size(int(n), [int(width) for width in widths.split(",")])

    def __str__(self) -> str:
        return f"n = {self.n:,} (d = {', '.join(map(str, self.panel_widths))})"


SIZES = [Size(2, [1]), Size(97, [1, 7]), Size(1021, [33, 256]), Size(4099, [128])]


def _try_family(case: Case, cluster: Cluster, family: Family, sizes: Sequence[Size]) -> list[Trial]:
    trials = []
    for n, panel_widths in [size for size in sizes if family.min_n <= size.n <= family.max_n]:
        with case.folder() as folder:
            system = System.example(folder, family.name, n)
            reference = Reference.of(system)
            precisions = ["auto"] if case.method == "low-rank" else PRECISIONS
            for width, precision in itertools.product(panel_widths, precisions):
                trials.append(Trial.run(cluster, family, system, reference, precision, width, case.method))
    return trials


def _describe(attempt: Json) -> str:
    shuffled = " shuffled" if attempt["shuffled_columns"] else ""
    form = "low-rank" if attempt["method"] == "low-rank" else f"dense {attempt['precision']}"
    return f"{form} {attempt['panel_width']}{shuffled}: {attempt['outcome']}"


def _worst(errors: Sequence[Errors]) -> str:
    if not errors:
        return "–"
    return f"{max(each.normwise for each in errors):.0e} / {max(each.componentwise for each in errors):.0e}"


def _row(trials: Sequence[Trial]) -> dict[str, str]:
    largest = max(trials, key=lambda trial: int(trial.job["n"]))
    ours = [trial.errors for trial in trials if trial.errors]
    theirs = [trial.reference.errors for trial in trials if trial.reference.solved]
    condition = largest.job["condition_estimate"] if largest.errors else None
    last = (largest.job["attempts"] or [{}])[-1]
    return {"family": largest.family.name,
            "we solve": f"{len(ours)} of {len(trials)}", "our errors": _worst(ours),
            "our condition": f"{condition:.0e}" if condition else "–",
            "LAPACK solves": f"{len(theirs)} of {len(trials)}", "its errors": _worst(theirs),
            "its condition": f"{1 / largest.reference.rcond:.0e}" if largest.reference.solved else "–",
            "our attempts": " → ".join(map(_describe, largest.job["attempts"])) or "none needed",
            "passes": str(last.get("passes", "–")), "factors, MB": f"{last.get('factor_bytes', 0) / 1e6:.1f}"}


def _shortfall(trial: Trial) -> dict[str, str]:
    return {"family": trial.family.name, "n": str(trial.job["n"]), "d": str(trial.panel_width),
            "precision": trial.precision, "complaints": "; ".join(trial.complaints())}


def benchmark(case: Case, sizes: Sequence[Size], names: Sequence[str], clients: int) -> list[Table]:
    families = [family for family in catalogue() if not names or family.name in names]
    outcomes = Table(f"On {case.workers} workers in {case.sites} sites, by method {case.method or 'auto'} "
                     f"in each precision that it has, at {'; '.join(map(str, sizes))}.")
    trials: list[Trial] = []
    with case.cluster() as cluster, ThreadPoolExecutor(clients) as pool:
        for of_family in pool.map(lambda family: _try_family(case, cluster, family, sizes), families):
            outcomes.add(_row(of_family))
            trials += of_family
    short = [_shortfall(trial) for trial in trials if trial.complaints()]
    solved = sum(trial.errors is not None for trial in trials)
    totals = {"families": len(families), "jobs": len(trials), "solved": solved,
              "refused": len(trials) - solved, "fell short": len(short)}
    return [Table("In all.", [{name: str(count) for name, count in totals.items()}]), outcomes,
            Table("What fell short.", short, passed=not short)]
