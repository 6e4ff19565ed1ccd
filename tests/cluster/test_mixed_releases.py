"""This release beside 186af844, which has the same data format. FARSOLVE_FORMAT_5 names that program."""

import os
from pathlib import Path

import pytest
from common import Example, NewCluster

from farsolve_lab import program

EARLIER = os.environ.get("FARSOLVE_FORMAT_5")


@pytest.mark.skipif(not EARLIER, reason="set FARSOLVE_FORMAT_5 to the program of 186af844")
@pytest.mark.parametrize("coding", ["raw", "coded"])
def test_a_low_rank_job_goes_on_half_way_through_upgrading(
    new_cluster: NewCluster, example: Example, coding: str
) -> None:
    system = example("conductors", 1500)
    cluster = new_cluster(workers=4, rtt_ms=0, settings={"low_rank_from_n": 400, "sketch_from_n": 0})
    for name, workers in (("first", cluster.workers()[2:]), ("second", cluster.workers()[:2])):
        cluster.stop(*cluster.workers())
        cluster.local("restart", *workers, program=Path(str(EARLIER)))
        cluster.local("restart", *(set(cluster.workers()) - set(workers)), program=program())
        cluster.ask("may-stop", "voter1", wait=True, timeout=120)  # once all the workers answer
        job = cluster.solve(system, id=name, method="low-rank", coding=coding)
        assert not job["recoveries"] and len(job["attempts"]) == 1
