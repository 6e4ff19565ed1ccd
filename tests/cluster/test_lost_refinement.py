"""What a fault costs a job that is refining."""

import time
from pathlib import Path

import numpy as np
import pytest
from common import Example, NewCluster

from farsolve_lab import System, holds, wait_until

BUDGET_S = 4


def test_a_batch_that_outlasts_the_budget_is_not_lost_with_its_coordinator(new_cluster: NewCluster,
                                                                           scratch: Path) -> None:
    cluster = new_cluster(workers=4, rtt_ms=0, settings={"max_lost_work_s": BUDGET_S})
    holds.hold("slow", "refining")
    cluster.submit(System.of(scratch, np.random.default_rng(1).normal(size=(300, 300)), np.ones(300)),
                   id="slow", method="dense")
    coordinator, began = holds.await_coordinator("slow"), time.monotonic()
    wait_until(lambda: time.monotonic() > began + 1.5 * BUDGET_S, "the first pass to outlast the budget")
    holds.hold("slow", "second-pass")
    holds.await_coordinator("slow")
    refined_s = time.monotonic() - began
    cluster.watch("slow", lambda job: job["seconds"]["refine"] > refined_s + 2)
    cluster.kill(coordinator)
    holds.release("slow")
    job = cluster.watch("slow", lambda job: job["state"] == "solved")
    assert max(recovery["lost_work_s"] for recovery in job["recoveries"]) <= BUDGET_S


@pytest.mark.parametrize("method", ["dense", "low-rank"])
def test_a_job_survives_the_kill_of_a_reader_and_of_its_coordinator_inside_a_pass(
        new_cluster: NewCluster, example: Example, method: str) -> None:
    cluster, system = new_cluster(workers=8, rtt_ms=0), example("dam", 1000)
    holds.hold("struck", "reading")
    cluster.submit(system, id="struck", method=method, panel_width=64)
    reader = holds.await_coordinator("struck")
    coordinator = cluster.ask("status", "struck")["coordinator"]
    assert reader != coordinator
    cluster.kill(reader)
    holds.hold("struck", "second-pass")
    wait_until(lambda: holds.await_coordinator("struck") == coordinator, "the pass to end without it")
    holds.hold("struck", "reading")
    wait_until(lambda: holds.await_coordinator("struck") != coordinator, "the next pass")
    cluster.kill(coordinator)
    holds.release("struck")
    assert [each["outcome"] for each in cluster.finish("struck", system)["attempts"]] == ["solved"]
