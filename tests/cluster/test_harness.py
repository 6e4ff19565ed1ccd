"""What runs the tests: the order of the stages, the cores of each test, and what a failure leaves behind."""

import os
import runpy
import sys
from pathlib import Path
from xml.etree import ElementTree

from common import ROOT

from farsolve_lab import Running

CHECKS = runpy.run_path(str(ROOT / "lab/checks.py"))
Stage = CHECKS["Stage"]


def run_pytest(folder, *words):
    return Running("env", f"PYTHONPATH={ROOT}/lab/python:{ROOT}/tests/cluster",
                   sys.executable, "-m", "pytest", folder, f"--rootdir={folder}", f"--basetemp={folder}/tmp",
                   *words).wait()


def test_a_failed_stage_stops_only_those_that_need_it(scratch, capsys):
    outcomes = CHECKS["run"]([Stage("broken", ["sh", "-c", "echo why; exit 1"]),
                              Stage("needs", ["true"], needs=["broken"]),
                              Stage("follows", ["grep", "why", scratch / "broken.log"], follows=["broken"])],
                             scratch, at_once=3)
    assert [each.verdict for each in outcomes.values()] == ["FAILED", "not run", "passed"]
    assert "broken FAILED:\nwhy" in capsys.readouterr().out


def test_every_stage_names_only_earlier_ones_on_any_number_of_cores(scratch):
    for cores in (1, 2, 8, 32):
        earlier = set()
        for stage in CHECKS["plan"](cores, scratch, []):
            assert {*stage.needs, *stage.follows} <= earlier
            earlier.add(stage.name)


def test_a_failure_leaves_its_whole_logs_and_its_figures(scratch):
    (scratch / "conftest.py").write_text(f"""
from pathlib import Path
from farsolve_lab.evidence import Evidence
def pytest_configure(config):
    config.pluginmanager.register(Evidence(Path("{scratch}/reports")))
""")
    (scratch / "test_inner.py").write_text("""
import pytest
@pytest.mark.parametrize("outcome", ["good", "bad"])
def test_it(tmp_path, outcome):
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs/worker1.log").write_text(1000 * f"{outcome}\\n")
    assert outcome == "good"
""")
    assert run_pytest(scratch, f"--junitxml={scratch}/junit.xml").code == 1

    [folder] = Path(scratch, "reports/failures").iterdir()
    assert [log.read_text() for log in folder.rglob("*.log")] == [1000 * "bad\n"]
    assert "cpu_pressure_s" in (folder / "call.txt").read_text()
    assert (scratch / "reports/failed.txt").read_text().endswith("test_inner.py::test_it[bad]\n")
    assert len(ElementTree.parse(scratch / "junit.xml").findall(".//property[@name='busy_s']")) == 2


def test_tests_that_run_at_once_never_share_a_core_and_their_children_stay_on_it(scratch):
    (scratch / "conftest.py").write_text("""
from seating import Seating
def pytest_configure(config):
    if hasattr(config, "workerinput"):
        config.pluginmanager.register(Seating(config, set()))
""")
    (scratch / "test_inner.py").write_text(f"""
import os, pathlib, subprocess, pytest
@pytest.mark.parametrize("count", [pytest.param(count, marks=pytest.mark.cores(count))
                                   for count in 6 * [1, 2, 1, 1000]])
def test_it(count):
    claims = [pathlib.Path("{scratch}", f"core{{core}}") for core in os.sched_getaffinity(0)]
    for claim in claims:
        claim.touch(exist_ok=False)
    assert int(subprocess.check_output("nproc", env={{}})) == len(claims)
    assert len(claims) == min(count, {len(os.sched_getaffinity(0))})
    for claim in claims:
        claim.unlink()
""")
    assert "24 passed" in run_pytest(scratch, "--numprocesses=3").checked().stdout
