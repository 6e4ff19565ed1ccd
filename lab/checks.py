"""The stages of scripts/test: what each runs, and when. It needs only the standard library."""

import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).parents[1]
NO_TEST_WAS_CHOSEN = 5  # by pytest


@dataclass(frozen=True)
class Stage:
    name: str
    command: Sequence[object]
    needs: Sequence[str] = ()    # stages that must have passed
    follows: Sequence[str] = ()  # stages that must have ended, if they run at all
    niceness: int = 0
    is_shown: bool = False       # as it runs; otherwise its output is shown if it fails
    good_codes: Sequence[int] = (0,)


@dataclass(frozen=True)
class Outcome:
    verdict: str
    start_s: float = 0
    wall_s: float = 0


def plan(cores: int, reports: Path, pytest_arguments: Sequence[str]) -> list[Stage]:
    """Fault tests have time limits, so they follow all that keeps the machine busy (journal/3400)."""
    def ctest(name: str, choice: str, parallel: int, niceness: int) -> Stage:
        return Stage(name, ["ctest", "--test-dir", "build", choice, "^simulation", "--parallel", parallel,
                            "--timeout", 2400, "--output-on-failure", "--no-tests=error",
                            "--output-junit", reports / f"{name}.xml"], ready, niceness=niceness)

    def sanitize(name: str, *words: object, follows: Sequence[str] = (), niceness: int) -> Stage:
        return Stage(name, ["scripts/sanitize", f"--junitxml={reports / name}.xml", *words], ready, follows,
                     niceness)

    def pytest(name: str, marks: str, follows: Sequence[str], is_shown: bool = False) -> Stage:
        # A test takes two cores or more. By default, xdist would deal twenty in a row to one process.
        # With CI set, the summary gives each failure's reason.
        command = ["env", "CI=1", sys.executable, "-m", "pytest", "--dist", "loadgroup", "--numprocesses",
                   max(1, cores // 2), f"--junitxml={reports / name}.xml", "-m", marks, *pytest_arguments]
        return Stage(name, command, ready, follows, is_shown=is_shown,
                     good_codes=[0, NO_TEST_WAS_CHOSEN] if pytest_arguments else [0])

    ready = ["packages", "build"]
    busy = [Stage("lint", ["scripts/lint"], ["packages"], niceness=10),
            ctest("unit-tests", "--exclude-regex", cores, niceness=0),
            # It has no real clock, so it can do with what the others leave.
            ctest("simulation", "--tests-regex", max(1, cores // 8), niceness=19),
            pytest("shared-cluster", "shared", follows=["unit-tests", "julia", "capytaine"])]
    beside = []
    # FARSOLVE_ALL_TESTS adds the sanitizers and the slowest tests on under four cores. Off, since the rest
    # alone takes some 75 minutes on two (journal/0572), where the whole was not timed.
    # Set it if you have hours.
    if cores >= 4 or os.environ.get("FARSOLVE_ALL_TESTS"):
        busy.append(sanitize("sanitizers", "-k", "not node_messages", niceness=10))
        beside.append(sanitize("longest-fuzzer", "-k", "node_messages", "--numprocesses", 0,
                               follows=["sanitizers"], niceness=19))
    else:
        print("Skipping the sanitizers, whose builds take too long here. Set FARSOLVE_ALL_TESTS to run them.")
    # FARSOLVE_EARLIER_RELEASE adds the upgrade from the real release before. Off, since building that takes
    # some 70 minutes of processor time (journal/4940). Set it before a release.
    if os.environ.get("FARSOLVE_EARLIER_RELEASE"):
        busy.append(Stage("earlier-release", ["scripts/build-earlier"], ready, niceness=10))
    return [Stage("packages", ["scripts/install", *(ROOT / "scripts/test-packages.txt").read_text().split()],
                  is_shown=True),
            Stage("julia", ["scripts/install-conda", "julia"]),
            Stage("capytaine", ["scripts/install-conda", "capytaine"], follows=["julia"]),
            Stage("build", ["scripts/build", "all"]),
            *busy,
            pytest("own-clusters", "not shared", follows=[stage.name for stage in busy], is_shown=True),
            *beside]


def run(stages: Sequence[Stage], reports: Path, at_once: int) -> dict[str, Outcome]:
    """Goes on after a failure. A stage names only stages before it."""
    began = time.monotonic()
    outcomes: dict[str, Future[Outcome]] = {}

    def passed(names: Iterable[str]) -> list[bool]:
        return [outcomes[name].result().verdict == "passed" for name in names]

    def run_one(stage: Stage) -> Outcome:
        passed(stage.follows)
        if not all(passed(stage.needs)) or is_interrupted:
            return Outcome("not run")
        start, log = time.monotonic(), reports / f"{stage.name}.log"
        print(f"[{(start - began) / 60:4.1f} min] {stage.name} begins", flush=True)
        command = ["nice", "-n", str(stage.niceness), *map(str, stage.command)]
        with log.open("wb") as file:
            output = None if stage.is_shown else file
            code = subprocess.run(command, cwd=ROOT, stdout=output, stderr=output).returncode
        has_failed = code not in stage.good_codes
        if stage.is_shown:
            log.unlink()
        elif has_failed:
            print(f"{stage.name} FAILED:\n{log.read_text(errors='replace')}", flush=True)
        return Outcome("FAILED" if has_failed else "passed", start - began, time.monotonic() - start)

    is_interrupted = False
    with ThreadPoolExecutor(at_once) as threads:
        try:
            for stage in stages:
                outcomes[stage.name] = threads.submit(run_one, stage)
            return {name: outcome.result() for name, outcome in outcomes.items()}
        finally:
            is_interrupted = True  # Ctrl-C has reached the stages that run, and no other must begin


def summary(outcomes: dict[str, Outcome]) -> str:
    rows = [f"{name:16}{each.start_s / 60:8.1f}{each.wall_s / 60:8.1f}  {each.verdict}"
            for name, each in outcomes.items()]
    whole_s = max(each.start_s + each.wall_s for each in outcomes.values())
    return "\n".join(["minutes            start  length", *rows, f"{'in all':24}{whole_s / 60:8.1f}", ""])


def main() -> int:
    reports = ROOT / "build/reports"
    shutil.rmtree(reports, ignore_errors=True)
    reports.mkdir(parents=True)
    cores = len(os.sched_getaffinity(0))
    stages = plan(cores, reports, sys.argv[1:])
    outcomes = run(stages, reports, at_once=len(stages) if cores >= 8 else 1)
    (reports / "stages.txt").write_text(summary(outcomes))
    print(f"\n{summary(outcomes)}The logs and JUnit files are in {reports}.")
    return any(each.verdict != "passed" for each in outcomes.values())


if __name__ == "__main__":
    sys.exit(main())
