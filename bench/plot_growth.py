"""Plots element growth against the panel width d and the order n.

    build/bin/numeric_bench growth --family random,dam -n 1000,2000 -d 16,64,256 > growth.csv
    /usr/bin/python3 bench/plot_growth.py growth.csv growth.png

It reads the columns family, n, d, growth and partial_growth; the last may be empty.
"""

import argparse
import csv
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure


@dataclass(frozen=True, order=True)
class Point:
    family: str
    n: int
    d: int
    growth: float
    partial_growth: float | None


def read_points(path: Path) -> list[Point]:
    with path.open(newline="") as file:
        return sorted(
            Point(row["family"], int(row["n"]), int(row["d"]), float(row["growth"]),
                  float(row["partial_growth"]) if row["partial_growth"] else None)
            for row in csv.DictReader(file)
        )


def draw_against_n(axes: Any, points: list[Point]) -> None:
    for d in sorted({point.d for point in points}):
        axes.plot(*zip(*((p.n, p.growth) for p in points if p.d == d)), "o-", label=f"d = {d}")
    partial = {p.n: p.partial_growth for p in points if p.partial_growth is not None}
    axes.plot(list(partial), list(partial.values()), "k--", label="partial pivoting")
    label_axis(axes, "n", {p.n for p in points})


def draw_against_d(axes: Any, points: list[Point]) -> None:
    for n in sorted({point.n for point in points}):
        axes.plot(*zip(*((p.d, p.growth) for p in points if p.n == n)), "o-", label=f"n = {n}")
    label_axis(axes, "panel width d", {p.d for p in points})


def label_axis(axes: Any, name: str, ticks: set[int]) -> None:
    axes.set(xscale="log", xlabel=name, ylabel="growth")
    axes.set_xticks(sorted(ticks), [str(tick) for tick in sorted(ticks)])
    axes.minorticks_off()
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    axes.legend(fontsize="x-small")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("table", type=Path)
    parser.add_argument("picture", type=Path)
    arguments = parser.parse_args()

    points = read_points(arguments.table)
    families = list(dict.fromkeys(point.family for point in points))
    figure = Figure(figsize=(4.2 * len(families), 6.5), layout="constrained")
    grid = figure.subplots(2, len(families), squeeze=False)
    for column, family in enumerate(families):
        of_family = [point for point in points if point.family == family]
        grid[0][column].set_title(family)
        draw_against_n(grid[0][column], of_family)
        draw_against_d(grid[1][column], of_family)
    figure.savefig(arguments.picture, dpi=90)


if __name__ == "__main__":
    main()
