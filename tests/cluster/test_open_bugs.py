"""Open bugs. The cases in tests/open_bugs take minutes and gigabytes, so they run only if asked."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from common import ROOT, Example, new_id

import farsolve
from farsolve_lab import Cluster

CASES = sorted((ROOT / "tests/open_bugs").glob("*_*.py"))


@pytest.mark.xfail(run="FARSOLVE_OPEN_BUGS" in os.environ, strict=True, raises=AssertionError,
                   reason="see docs/known-issues.md")
@pytest.mark.parametrize("case", CASES, ids=lambda case: case.stem)
def test_the_promise_holds(case: Path) -> None:
    code = subprocess.run([sys.executable, "-B", case], cwd=ROOT, timeout=1200).returncode
    if code not in (0, 1):
        pytest.fail("the case could not be set up")
    assert code == 0


@pytest.mark.xfail(strict=True, raises=farsolve.InvalidInput, reason="the repeat needs the base's scales")
def test_a_failed_patch_can_be_repeated_after_its_base_was_deleted(cluster: Cluster,
                                                                   example: Example) -> None:
    """A patch inherits its base's scales, and fails as singular. The base is deleted, and the patch's
    submission is repeated.

    Promise: every request is safe to repeat, and deleting one job of a chain harms no other. The repeat
    should find the failed job. It is told that the job keeps no scales to lend, which is exit 2.

    Cause: the scales are part of the input's digest, and a failed job keeps none (Api::scales in
    node/api/job_routes.cpp). So inherited_scales (client/upload/upload.cpp) turns to the lender.

    Control: without scales, or if the patch is solved, the repeat finds its job.
    """
    system, job_id = example("random", 40), new_id()
    a, b = np.load(system.a), np.load(system.b)
    with farsolve.Client(cluster.config) as client:
        base = client.submit(a, b, scales=np.linspace(1, 100, 40))
        base.wait()
        base.submit(b, id=job_id, rows=([1], a[2:3])).wait()
        base.delete()
        assert base.submit(b, id=job_id, rows=([1], a[2:3])).status().state == "failed"
