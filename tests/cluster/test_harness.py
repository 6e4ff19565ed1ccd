"""What runs the tests: the order of the stages, the cores of each test, and what a failure leaves behind."""

import runpy
import sys
from pathlib import Path
from xml.etree import ElementTree

from common import ROOT

from farsolve_lab import Running

CHECKS = runpy.run_path(str(ROOT / "lab/checks.py"))
Stage = CHECKS["Stage"]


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
    inner = Running("env", f"PYTHONPATH={ROOT}/lab/python", sys.executable, "-m", "pytest", scratch,
                    f"--rootdir={scratch}", f"--junitxml={scratch}/junit.xml", f"--basetemp={scratch}/tmp")
    assert inner.wait().code == 1

    [folder] = Path(scratch, "reports/failures").iterdir()
    assert [log.read_text() for log in folder.rglob("*.log")] == [1000 * "bad\n"]
    assert "cpu_pressure_s" in (folder / "call.txt").read_text()
    assert (scratch / "reports/failed.txt").read_text().endswith("test_inner.py::test_it[bad]\n")
    assert len(ElementTree.parse(scratch / "junit.xml").findall(".//property[@name='busy_s']")) == 2
