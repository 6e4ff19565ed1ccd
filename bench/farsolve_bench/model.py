"""Fits the service's cost model to runs on separate machines, and predicts the scaling."""

import csv
import json
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from farsolve_lab import program
from matplotlib.figure import Figure

from .table import Table

# Of one of the machines, before the fit's corrections. Their links between sites were not capped.
MACHINES = {"fp64_flops_per_s": 69e9, "fp32_flops_per_s": 138e9, "worker_bytes_per_s": 120e6,
            "link_gbit": 100}
COUNTS = ("n", "machines", "workers", "sites", "row_groups", "panel_width")
TIMES = ("upload_s", "load_s", "factor_s", "solve_s")
TERMS = ("arithmetic", "transfers", "links", "steps", "loading", "refining", "compressing", "ring", "passes")
SIZES = (16, 32, 64, 128, 256, 512, 1000)
SCALINGS: dict[str, Callable[[int], int]] = {
    "Strong scaling: n = 64,000": lambda _: 64_000,
    "Weak scaling: 0.5 GB a machine": lambda machines: round(8000 * machines**0.5),
    "Weak scaling: 1.95 GB a machine": lambda machines: round(15_625 * machines**0.5)}
PRECISIONS = ("fp32", "fp64")
FAULTS = ("paused", "crash", "kill", "cut")
QUICKER = "quicker"  # machines: plotted, and left out of the fit and the predictions
SHARED = "shared_cores"  # by 1,000 workers

Row = dict[str, Any]


def _read(file: Path, commits: Sequence[str]) -> list[Row]:
    with file.open(newline="") as lines:
        return [row | {name: int(row[name]) for name in COUNTS} | {name: float(row[name]) for name in TIMES}
                for row in csv.DictReader(lines) if not commits or row["commit"] in commits]


def _ask(runs: list[Row], points: Sequence[Row] = ()) -> Row:
    request = json.dumps(MACHINES | {"runs": runs, "points": points})
    reply = subprocess.run([program().with_name("model_bench")], input=request, stdout=subprocess.PIPE,
                           text=True, check=True)
    return json.loads(reply.stdout)


def _fit(runs: list[Row]) -> Table:
    reply = _ask(runs)
    corrections = ", ".join(f"{term} {factor:.2f}" for term, factor in zip(TERMS, reply["corrections"]))
    return Table(f"Seconds to solve. Fitted to the healthy runs: {corrections}.", [
        {name: str(run[name]) for name in ("commit", "conditions", "n", "precision", "machines")}
        | {"measured": f"{run['solve_s']:.0f}", "model, if healthy": f"{fitted_s:.0f}"}
        for run, fitted_s in zip(runs, reply["fitted_s"])])


def _mark(axes: Any, runs: list[Row], value: Callable[[Row], float], name: str, colour: str) -> None:
    healthy = [run for run in runs if run["conditions"] in ("healthy", QUICKER)]
    shared = [run for run in runs if SHARED in run["conditions"]]
    faulty = [run for run in runs
              if any(fault in run["conditions"] for fault in FAULTS) and run not in shared]
    kinds = (healthy, "o", "measured"), (faulty, "x", "measured with faults"), (shared, "^", "1,000 workers")
    for some, marker, label in kinds:
        if not some:
            continue
        axes.loglog([run["machines"] for run in some], [value(run) for run in some], marker, color=colour,
                    label=f"{name}, {label}")


def _draw(axes: Any, runs: list[Row], title: str, precision: str, colour: str) -> None:
    order = SCALINGS[title]
    asked = [{"machines": size, "n": order(size), "precision": precision} for size in SIZES]
    points = _ask(runs, asked)["points"]
    limits = [2 / 3 * order(size) ** 3 / size / MACHINES[f"{precision}_flops_per_s"] for size in SIZES]
    name = precision.upper()
    axes.loglog(SIZES, [point["chosen_s"] for point in points], "-", color=colour, label=f"{name}, predicted")
    axes.loglog(SIZES, [point["on_all_s"] for point in points], "--", color=colour,
                label=f"{name}, predicted if forced onto all")
    axes.loglog(SIZES, limits, ":", color=colour, label=f"{name}, arithmetic limit")
    alike = [run for run in runs if (run["precision"], run["n"]) == (precision, order(run["machines"]))]
    _mark(axes, alike, lambda run: float(run["solve_s"]), name, colour)


def _draw_rates(axes: Any, runs: list[Row], precision: str, colour: str) -> None:
    def rate(run: Row) -> float:
        return float(2 / 3 * run["n"] ** 3 / run["solve_s"] / 1e12)

    runs = [run for run in runs if run["precision"] == precision]
    axes.loglog(SIZES, [size * MACHINES[f"{precision}_flops_per_s"] / 1e12 for size in SIZES], ":",
                color=colour)
    _mark(axes, runs, rate, precision.upper(), colour)
    for (machines, n), run in {(run["machines"], run["n"]): run for run in sorted(runs, key=rate)}.items():
        axes.annotate(f"{n:,}", (machines, rate(run)), xytext=(6 if precision == "fp32" else -42, -3),
                      textcoords="offset points", fontsize="small", color=colour)


def _plot(runs: list[Row], file: Path) -> None:
    figure = Figure(figsize=(12, 10), layout="constrained")
    *scalings, rates = figure.subplots(2, 2).flat
    for precision, colour in zip(PRECISIONS, ("tab:blue", "tab:red")):
        for axes, title in zip(scalings, SCALINGS):
            _draw(axes, runs, title, precision, colour)
            axes.set(title=title, ylabel="seconds to solve")
        _draw_rates(rates, runs, precision, colour)
    rates.set(title="The measured runs of every n", ylabel="Tflop/s over the whole solve")
    for axes in figure.axes:
        axes.set(xlabel="one-core machines")
        axes.set_xticks(SIZES, map(str, SIZES))
        axes.set_xticks([], minor=True)
    scalings[0].legend(fontsize="small")
    figure.savefig(file, dpi=80)


def benchmark(file: Path, commits: Sequence[str], plot: Path | None) -> list[Table]:
    runs = _read(file, commits)
    if plot:
        _plot(runs, plot)
    return [_fit(runs)]
