"""The simulation's rivals for one id, cancels and deletions, under ASan and UBSan."""

import os
import subprocess

from test_fuzz import ENVIRONMENT, ROOT


def test_no_rival_meets_a_stale_reference() -> None:
    run = subprocess.run([ROOT / "build-fuzz/bin/simulation_test", "--gtest_filter=*AmongRivalsForOneId"],
                         env={"FARSOLVE_SEEDS": "1-30"} | os.environ | ENVIRONMENT, capture_output=True,
                         text=True, errors="replace")
    assert run.returncode == 0 and "and 0 did not" in run.stdout, run.stderr[-6000:]
