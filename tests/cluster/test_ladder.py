"""The ends of the retry ladder, and of the panel width. test_gallery.py has the jobs that a rung rescues."""

from pathlib import Path

import numpy as np
import pytest
from common import Example, NewCluster

from farsolve_lab import Cluster, Json, System

RUNGS = [("fp32", 40, False), ("fp64", 40, False), ("fp64", 10, False), ("fp64", 10, True), ("fp64", 1, True)]


@pytest.fixture
def hopeless(scratch: Path) -> System:
    """Each unknown is 2^27.3 times the next. In any order of the columns no pivot is quite zero, yet solving
    overflows, so that no attempt can even tell that the matrix is singular."""
    n = 40
    return System.of(scratch / "hopeless", np.eye(n) - 2 ** (1065 / (n - 1)) * np.eye(n, k=1), np.ones(n))


def check_exhausted(cluster: Cluster, job_id: str, system: System) -> Json:
    reply = cluster.run("wait", job_id, json=True)
    job = reply.json
    assert (reply.code, job["state"]) == (1, "failed")
    assert [(each["precision"], each["panel_width"], each["shuffled_columns"])
            for each in job["attempts"]] == RUNGS
    assert "in 5 attempts" in job["reason"] and "missing supports" in job["reason"]
    assert cluster.run("result", job_id, "-o", system.x).code == 1 and not system.x.exists()
    return job


def test_a_job_that_exhausts_the_ladder_fails_with_the_reason(cluster: Cluster, hopeless: System) -> None:
    check_exhausted(cluster, cluster.submit(hopeless)["id"], hopeless)


def test_a_pivot_that_growth_rounds_to_zero_is_no_verdict(cluster: Cluster, scratch: Path) -> None:
    n = 34
    a = np.eye(n) - np.tril(np.ones((n, n)), -1)  # Wilkinson's, with two last columns
    a[:, -2:] = 1
    a[-1, -1] += 1e-7
    assert cluster.solve(System.of(scratch, a, a @ np.ones(n)))["attempts"][1]["outcome"] == "growth"


def test_a_supported_model_is_solved_with_the_sums_of_its_reactions(cluster: Cluster, example: Example,
                                                                    scratch: Path) -> None:
    n, model = 300, example("thin-walled", 300)
    a = np.pad(np.load(model.a), (0, 3))
    traction = np.abs(a[:n, :n]).max(axis=0) < 1e-5
    for axis in range(3):
        a[n + axis, :n], a[n + axis, n + axis] = traction & (np.arange(n) % 3 == axis), -1
    system = System.of(scratch, a, np.pad(np.load(model.b), (0, 3)))
    assert cluster.run("solve", system.a, system.b, "-o", system.x).code == 0
    system.check()


@pytest.mark.wan
def test_the_ladder_is_climbed_once_though_everything_restarts(new_cluster: NewCluster,
                                                               hopeless: System) -> None:
    cluster = new_cluster(rtt_ms=100)
    everyone = [node.name for node in cluster.nodes()]
    cluster.submit(hopeless, id="hopeless", panel_width=40)  # on all sites
    for rung in (2, 5):
        job = cluster.watch("hopeless", lambda job: len(job["attempts"]) >= rung)
        assert job["state"] == "running", "the job ended before the fault"
        cluster.restart(*everyone)
    assert len(check_exhausted(cluster, "hopeless", hopeless)["recoveries"]) >= 2


@pytest.mark.parametrize("n, asked, used", [(600, 1, 1), (2000, 3, 3), (1500, 5000, 1024)])
def test_any_panel_width_is_used_up_to_1024(new_cluster: NewCluster,
                                            example: Example, n: int, asked: int,
                                            used: int) -> None:
    job = new_cluster(rtt_ms=2).solve(example("random", n), panel_width=asked)
    assert [attempt["panel_width"] for attempt in job["attempts"]] == [used]
