#!/usr/bin/python3
"""Solves every example family on a local cluster at several sizes and panel widths, and writes the table
that sets the outcomes beside LAPACK's. Exits 1 if any outcome falls short."""

import argparse
import itertools
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lab/python"))

from farsolve_lab import Cluster, Json, System  # noqa: E402
from farsolve_lab.gallery import PRECISIONS, Family, Reference, Trial, catalogue  # noqa: E402

PREFACE = """\
# The gallery

Written by `bench/gallery.py`. The families are described in [examples.md](examples.md).

**{jobs} jobs on {families} families: {solved} solved, {refused} refused with a reason, {short} fell short.**
They ran on {workers} workers in four sites, each with `--precision auto` and with `fp64`, at
{cases}.
The families from LAPACK's generators stop at n = 4,096.

A job falls short unless all of these hold:

- A regular family is solved, and so is whatever LAPACK's dgesvx solves with INFO = 0 and BERR ≤ 100·n·ε.
- Both backward errors are under 100·n·ε. They are also under 10ε (2.2e-15), or else within ten times
  dgesvx's and ten times what the job reported.
- A singular family fails, with a reason and no x.

The errors are normwise / componentwise. Those of both solvers are recomputed from their x in extended
precision, and the worst over the solved jobs is shown. The condition (scaled, in the 1-norm) is at the
largest n. The attempts are those of that n's `auto` job, as precision, d and outcome. Where b = 0, dgesvx
reports BERR = 1, so it does not count as solving.

| family | we solve | our errors | our condition | dgesvx solves | its errors | its condition | our attempts |
|---|---|---|---|---|---|---|---|
"""


class Case(NamedTuple):
    n: int
    panel_widths: list[int]

    @staticmethod
    def parse(text: str) -> "Case":
        n, widths = text.split(":")
        return Case(int(n), [int(width) for width in widths.split(",")])

    def __str__(self) -> str:
        return f"n = {self.n:,} (d = {', '.join(map(str, self.panel_widths))})"


def run_family(cluster: Cluster, family: Family, cases: list[Case], folder: Path) -> list[Trial]:
    trials = []
    for n, panel_widths in [case for case in cases if case.n <= family.max_n]:
        system = System.example(folder / family.name, family.name, n)
        reference = Reference.of(system)
        for panel_width, precision in itertools.product(panel_widths, PRECISIONS):
            trials.append(Trial.run(cluster, family, system, reference, precision, panel_width))
        shutil.rmtree(system.folder)
    print(table_row(trials), *shortfalls(trials), sep="\n", file=sys.stderr)
    return trials


def describe(attempt: Json) -> str:
    shuffled = " shuffled" if attempt["shuffled_columns"] else ""
    return f"{attempt['precision']} {attempt['panel_width']}{shuffled}: {attempt['outcome']}"


def table_row(trials: list[Trial]) -> str:
    largest = max(trials, key=lambda trial: int(trial.job["n"]))
    ours = [trial.errors for trial in trials if trial.errors]
    theirs = [trial.reference.errors for trial in trials if trial.reference.solved]
    conditions = [largest.job["condition_estimate"] if largest.errors else None,
                  1 / largest.reference.rcond if largest.reference.solved else None]
    cells = [largest.family.name]
    for errors, condition in zip([ours, theirs], conditions):
        worst = "–"
        if errors:
            worst = f"{max(e.normwise for e in errors):.0e} / {max(e.componentwise for e in errors):.0e}"
        cells += [f"{len(errors)} of {len(trials)}", worst, f"{condition:.0e}" if condition else "–"]
    cells.append(" → ".join(map(describe, largest.job["attempts"])) or "none needed")
    return f"| {' | '.join(cells)} |"


def shortfalls(trials: list[Trial]) -> list[str]:
    return [f"- **{trial.family.name}**, n = {trial.job['n']}, d = {trial.panel_width}, {trial.precision}: "
            + "; ".join(trial.complaints()) for trial in trials if trial.complaints()]


def document(by_family: list[list[Trial]], cases: list[Case], workers: int) -> str:
    trials = list(itertools.chain(*by_family))
    solved = sum(trial.errors is not None for trial in trials)
    short = shortfalls(trials)
    preface = PREFACE.format(jobs=len(trials), families=len(by_family), solved=solved,
                             refused=len(trials) - solved, short=len(short), workers=workers,
                             cases="; ".join(map(str, cases)))
    lines = [*map(table_row, by_family), *(["", "## What fell short", "", *short] if short else [])]
    return preface + "\n".join(lines) + "\n"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", type=Case.parse, metavar="N:D,D",
                        default=[Case(2, [1]), Case(97, [1, 7]), Case(1021, [33, 256]), Case(4099, [128])])
    parser.add_argument("--families", nargs="+", metavar="NAME", help="default: all")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--clients", type=int, default=4, help="how many families are under way at once")
    parser.add_argument("--output", type=Path, default=Path(__file__).parents[1] / "docs/gallery.md")
    options = parser.parse_args()

    families = [family for family in catalogue() if not options.families or family.name in options.families]
    with (tempfile.TemporaryDirectory(prefix="farsolve-gallery-") as folder,
          Cluster(Path(folder) / "cluster") as cluster, ThreadPoolExecutor(options.clients) as clients):
        cluster.up(workers=options.workers, rtt_ms=0)
        by_family = list(clients.map(
            lambda family: run_family(cluster, family, options.cases, Path(folder)), families))
    options.output.write_text(document(by_family, options.cases, options.workers))
    return 1 if any(map(shortfalls, by_family)) else 0


if __name__ == "__main__":
    sys.exit(main())
