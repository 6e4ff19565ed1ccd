"""Tabulates and plots runs on separate machines.

    python3 bench/plot_runs.py add bench/runs.csv RECORD.json --commit HASH --conditions healthy
    python3 bench/plot_runs.py plot bench/runs.csv full-size.png --machines 256

A record is what `bench/machines run` leaves in the reporting machine's folder.
"""

import argparse
import csv
import json
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

from farsolve_machines import report

PHASES = {"upload_s": "upload", "load_s": "load", "factor_s": "factor", "refine_s": "refine and verify"}
USES = {"worker_user_s": "worker: own code", "worker_system_s": "worker: system calls, page faults",
        "others_s": "network tunnel, interrupts, etcd", "stolen_s": "taken by the host", "idle_s": "idle"}


def row_of(record: dict[str, Any], commit: str, conditions: str) -> dict[str, object]:
    job, attempt, verdict = record["job"], record["job"]["attempts"][-1], report.verdict(record)
    seconds = job["seconds"] | {"upload": record["upload_s"], "total": record["total_s"]}
    solve, upload = report.usage(record, "solve"), report.usage(record, "upload")
    peaks = ("worker_memory_gb", "machine_memory_gb", "disk_gb")
    return {"commit": commit, "conditions": conditions, "example": record["run"]["example"], "n": job["n"],
            "precision": "low-rank" if attempt["method"] == "low-rank" else attempt["precision"],
            "machines": record["workers"], "workers": job["workers"],
            "sites": len(job["stored_at_sites"]), "row_groups": job.get("row_groups", 0),
            "panel_width": attempt["panel_width"],
            **{f"{name}_s": f"{seconds[name]:.1f}"
               for name in ("upload", "load", "factor", "solve", "refine", "total")},
            **{name: f"{solve[name][0]:.1f}" for name in USES},
            **{name: f"{max(solve[name][1], upload[name][1]):.2f}" for name in peaks},
            "wan_solve_matrices": f"{job['wan_bytes']['solve'] / 8 / job['n'] ** 2:.2f}",
            "componentwise_error": f"{verdict['componentwise_error']:.1e}"}


def add(table: Path, row: dict[str, object]) -> None:
    with table.open("a", newline="") as file:
        writer = csv.DictWriter(file, list(row), lineterminator="\n")
        if file.tell() == 0:
            writer.writeheader()
        writer.writerow(row)


def stack(axes: Any, rows: list[dict[str, str]], columns: dict[str, str], title: str) -> None:
    ends = [0.0] * len(rows)
    for column, label in columns.items():
        minutes = [float(row[column]) / 60 for row in rows]
        axes.barh(range(len(rows)), minutes, left=ends, label=label)
        ends = [end + more for end, more in zip(ends, minutes)]
    axes.set(title=title, xlabel="minutes")
    axes.legend(fontsize="small", loc="upper center", bbox_to_anchor=(0.5, -0.25), ncols=2, frameon=False)


def plot(rows: list[dict[str, str]], picture: Path) -> None:
    figure = Figure(figsize=(11, 2.2 + 0.55 * len(rows)), layout="constrained")
    phases, uses = figure.subplots(1, 2, sharey=True)
    stack(phases, rows, PHASES, "From the first byte to the answer")
    stack(uses, rows, USES, "The average core during the solve")
    phases.set_yticks(range(len(rows)), [f"{int(row['n']):,} {row['precision']}\n{row['conditions']}"
                                         for row in rows])
    phases.invert_yaxis()
    figure.savefig(picture, dpi=90)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", choices=["add", "plot"])
    parser.add_argument("table", type=Path)
    parser.add_argument("file", type=Path, help="the record to add, or the picture to write")
    parser.add_argument("--commit", default="")
    parser.add_argument("--conditions", default="healthy")
    parser.add_argument("--machines", default="256", help="plot the runs on so many")
    options = parser.parse_args()
    if options.command == "add":
        add(options.table, row_of(json.loads(options.file.read_text()), options.commit, options.conditions))
        return
    with options.table.open(newline="") as file:
        plot([row for row in csv.DictReader(file) if row["machines"] == options.machines], options.file)


if __name__ == "__main__":
    main()
