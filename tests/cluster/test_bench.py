"""The benchmarks run. Their figures are not judged here."""

from pathlib import Path

import pytest
from common import ROOT

from farsolve_lab import Running

BENCH = ROOT / "bench/run"


@pytest.mark.wan
def test_the_solve_benchmark_writes_its_tables(scratch: Path) -> None:
    report = scratch / "report.md"
    Running(BENCH, "solve", "-n", 1500, "-d", 32, "--workers", 8, "--disturb", "crash", "--at", 0.3,
            "--write", report).wait().checked()
    assert report.read_text().count("\n| 1 ") == 5
    assert "| crash | 30% |" in report.read_text()


@pytest.mark.wan
def test_the_burst_benchmark_solves_twelve_jobs_in_each_way() -> None:
    ways = ["--ways", "farsolve", "one-a-site"]
    report = Running(BENCH, "burst", "-n", 800, "--workers", 8, *ways).wait().checked()
    assert report.stdout.count("| farsolve ") == report.stdout.count("| one-a-site ") == 1 + 12


@pytest.mark.wan
def test_the_upkeep_benchmark_watches_a_cluster_before_during_and_after_a_job() -> None:
    report = Running(BENCH, "upkeep", "-n", 1000, "-d", 16, "--sizes", 4, "--rest", 0, "--window", 0.5,
                     "--kill").wait().checked()
    assert report.stdout.count("\n| 4 ") == 3 + 1


@pytest.mark.wan
def test_the_history_benchmark_counts_the_stored_jobs_after_a_restart() -> None:
    report = Running(BENCH, "history", "--workers", 4, "--jobs", 12, "--window", 0.5).wait().checked()
    assert "\n| 12 " in report.stdout


@pytest.mark.wan
def test_the_layouts_benchmark_uploads_and_solves_in_each_layout() -> None:
    report = Running(BENCH, "layouts", "-n", 500, "--workers", 4, "--repeats", 1, "--grid", 2, 2)
    assert report.wait().checked().stdout.count("\n| ") == 2 + 5


def test_the_upload_benchmark_times_the_interfaces_against_its_sink() -> None:
    report = Running(BENCH, "upload", "-n", 300, "--alone", "--only", "Fortran", "tiles")
    assert report.wait().checked().stdout.count("\n| ") == 2 + 5


@pytest.mark.wan
def test_the_held_benchmark_steps_in_each_way() -> None:
    report = Running(BENCH, "held", "-n", 200, "--workers", 4, "--steps", 2, "--loads", 5,
                     "--ways", "lu_solve", "load-cases", "scipy")
    assert report.wait().checked().stdout.count("\n| 200 ") == 3
