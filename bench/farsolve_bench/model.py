"""Fits the service's cost model to runs on separate machines, and predicts a real day and the scaling."""

import csv
import json
import statistics
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from farsolve_lab import program
from matplotlib.figure import Figure

from .table import Table

# Of one of the machines, before the fit's corrections. Their links between sites were not capped.
MACHINES = {"fp64_flops_per_s": 100e9, "fp32_flops_per_s": 200e9, "worker_bytes_per_s": 120e6,
            "link_gbit": 100}
COUNTS = ("n", "machines", "workers", "sites", "row_groups", "panel_width")
TIMES = ("upload_s", "load_s", "factor_s", "solve_s")
TERMS = ("arithmetic", "transfers", "links", "steps", "loading", "refining")
SIZES = (16, 32, 64, 128, 256, 512, 1000)
SCALINGS: dict[str, Callable[[int], int]] = {
    "Strong scaling: n = 64,000": lambda _: 64_000,
    "Weak scaling: 0.5 GB a machine": lambda machines: round(8000 * machines**0.5),
    "Weak scaling: 1.95 GB a machine": lambda machines: round(15_625 * machines**0.5)}
PRECISIONS = ("fp32", "fp64")
LONGEST_JOB_S = 7200
OPENING_BURST = 6

Row = dict[str, Any]


def _read(file: Path, commits: Sequence[str]) -> list[Row]:
    with file.open(newline="") as lines:
        return [row | {name: int(row[name]) for name in COUNTS} | {name: float(row[name]) for name in TIMES}
                for row in csv.DictReader(lines) if not commits or row["commit"] in commits]


def _ask(runs: list[Row], points: Sequence[Row] = (), days: Sequence[Row] = ()) -> Row:
    request = json.dumps(MACHINES | {"runs": runs, "points": points, "days": days})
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


def _real_day(runs: list[Row], slowdowns: Sequence[float]) -> Table:
    rate = statistics.median(8 * run["n"] ** 2 / run["machines"] / run["upload_s"] for run in runs)
    days = [{"link_gbit": gbit, "uploaded_bytes_per_s": rate, "fault_slowdown": slowdown}
            for gbit in (10, 1) for slowdown in slowdowns]
    table = Table("Predicted, not measured: the slowest job of a real day in minutes, over nine drawn days. "
                  f"Uploads take the measured {rate / 1e6:.1f} MB/s a machine, at best.")
    for day, by_burst in zip(days, _ask(runs, days=days)["days"]):
        slowest = by_burst[OPENING_BURST - 1]
        fitting = next((size for size, each in enumerate(by_burst) if max(each) > LONGEST_JOB_S), None)
        table.rows.append({
            "Gbit/s a pair": str(day["link_gbit"]), "faults slow a solve by": f"{day['fault_slowdown']:g}",
            "burst of six, median day": f"{statistics.median(slowest) / 60:.0f}",
            "worst day": f"{max(slowest) / 60:.0f}",
            "largest burst within two hours on every day":
                f"{len(by_burst)} or more" if fitting is None else str(fitting or "none")})
    return table


def _draw(axes: Any, runs: list[Row], title: str, precision: str, colour: str) -> None:
    order = SCALINGS[title]
    asked = [{"machines": size, "n": order(size), "precision": precision} for size in SIZES]
    points = _ask(runs, asked)["points"]
    limits = [2 / 3 * order(size) ** 3 / size / MACHINES[f"{precision}_flops_per_s"] for size in SIZES]
    measured = [(run["machines"], run["solve_s"]) for run in runs if run["conditions"] == "healthy"
                and (run["precision"], run["n"]) == (precision, order(run["machines"]))]
    name = precision.upper()
    axes.loglog(SIZES, [point["chosen_s"] for point in points], "-", color=colour, label=f"{name}, predicted")
    axes.loglog(SIZES, [point["on_all_s"] for point in points], "--", color=colour,
                label=f"{name}, predicted if forced onto all")
    axes.loglog(SIZES, limits, ":", color=colour, label=f"{name}, arithmetic limit")
    axes.loglog([size for size, _ in measured], [seconds for _, seconds in measured], "o", color=colour,
                label=f"{name}, measured")


def _plot(runs: list[Row], file: Path) -> None:
    figure = Figure(figsize=(14, 5), layout="constrained")
    for axes, title in zip(figure.subplots(1, len(SCALINGS)), SCALINGS):
        for precision, colour in zip(PRECISIONS, ("tab:blue", "tab:red")):
            _draw(axes, runs, title, precision, colour)
        axes.set(title=title, xlabel="one-core machines", ylabel="seconds to solve")
        axes.set_xticks(SIZES, map(str, SIZES))
        axes.set_xticks([], minor=True)
    figure.axes[0].legend(fontsize="small")
    figure.savefig(file, dpi=80)


def benchmark(file: Path, commits: Sequence[str], slowdowns: Sequence[float],
              plot: Path | None) -> list[Table]:
    runs = _read(file, commits)
    if plot:
        _plot(runs, plot)
    return [_fit(runs), _real_day(runs, slowdowns)]
