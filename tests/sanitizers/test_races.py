"""The concurrent code under ThreadSanitizer: unit tests, and every process of a real cluster."""

import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from farsolve_lab import Cluster, System

HERE = Path(__file__).parent
PROGRAMS = Path(os.environ.get("FARSOLVE_THREAD_PROGRAMS") or HERE.parents[1] / "build-thread/bin")


def suppressions() -> str:
    linked = subprocess.check_output(["ldd", *PROGRAMS.iterdir()], text=True)
    abseil = sorted(set(re.findall(r"libabsl_\w+\.so", linked)))
    return (HERE / "races.supp").read_text() + "".join(f"called_from_lib:{name}\n" for name in abseil)


def is_within_grpc(report: str) -> bool:
    """gRPC copies its own strings with our instrumented std::string. A suppression would also hide a race
    with only one side in gRPC, so this asks for both."""
    accesses = re.findall(r"^  (?:Previous )?(?:atomic )?(?:read|write) of size.*\n((?: +#.*\n)*)", report,
                          re.MULTILINE | re.IGNORECASE)
    return len(accesses) == 2 and all("libgrpc.so" in stack for stack in accesses)


@pytest.fixture(autouse=True)
def no_reports(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    """Each process that has something to report writes a file, even if it is killed later."""
    (tmp_path / "supp").write_text(suppressions())
    monkeypatch.setenv("TSAN_OPTIONS", f"log_path={tmp_path}/report suppressions={tmp_path}/supp exitcode=0")
    yield
    written = "\n".join(file.read_text() for file in sorted(tmp_path.glob("report.*")))
    reports = re.split(r"^(?:=+|ThreadSanitizer: reported \d+ warnings)$", written, flags=re.MULTILINE)
    ours = "\n".join(report for report in reports if not is_within_grpc(report)).strip()
    assert not ours, ours


@pytest.mark.parametrize("layer", ["core", "net"])
def test_the_unit_tests_have_no_race(layer: str) -> None:
    # The sanitizer maps memory for each fiber, and Linux has too few mappings for these two tests' thousands.
    chosen = "--gtest_filter=-*ThousandsWaitAtOnce*:*AFloodOfCalls*"
    subprocess.run([PROGRAMS / f"{layer}_test", "--gtest_brief=1", chosen], check=True, timeout=900)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="building the whole program takes too long here")
def test_a_cluster_solves_through_a_kill_and_stops_without_a_race(tmp_path: Path) -> None:
    system = System.example(tmp_path / "system", "random", 400)
    with Cluster(tmp_path / "cluster", PROGRAMS / "farsolve") as cluster:
        # The sanitizer slows every node down, so silence means less.
        cluster.up({"threads": 2, "failure_timeout_s": 15}, workers=4, timeout=600)
        cluster.submit(system, id="job", panel_width=4)
        job = cluster.watch("job", lambda job: job["step"] >= 10, timeout_s=600, every_s=0.5)
        assert job["state"] == "running", "the job ended before the fault"
        cluster.restart(job["coordinator"])
        assert cluster.finish("job", system)["recoveries"]
        cluster.ask("cluster")
        cluster.stop(*cluster.workers())
        cluster.stop(*cluster.voters())
