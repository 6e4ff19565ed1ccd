"""Seeds of the simulation in which a job does not end in time."""

import os
import subprocess

import pytest
from common import WAYWARD


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see the README's known issues")
@pytest.mark.parametrize("campaign, seed", [("OnBadLinks", 17570042), ("SixDigits", 17562041)])
def test_every_job_ends(campaign: str, seed: int) -> None:
    run = subprocess.run([WAYWARD.with_name("simulation_test"), f"--gtest_filter=*{campaign}"],
                         env=os.environ | {"FARSOLVE_SEEDS": str(seed)}, capture_output=True)
    assert b"the clients still wait" not in run.stdout + run.stderr
    run.check_returncode()
