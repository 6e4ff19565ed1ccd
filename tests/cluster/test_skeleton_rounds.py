"""Skeleton rounds on real clusters, at a size at which they run only because a setting says so."""

from pathlib import Path

import numpy as np
import pytest
from common import Example, NewCluster, NewTrial

from farsolve_lab import System, holds, wait_until

N = 4000
ROUNDS = {"skeleton_from_n": 1}
JOB = "running"


@pytest.mark.parametrize("name", ["dam", "helmholtz"])
def test_the_rounds_factors_serve_load_cases_and_the_transpose_even_after_a_restart(
        new_cluster: NewCluster, example: Example, scratch: Path, name: str) -> None:
    cluster, model = new_cluster(workers=8, rtt_ms=2, settings=ROUNDS), example(name, N)
    with holds.held("first", "refining"):
        cluster.submit(model, id="first", method="low-rank")
        cluster.watch("first", lambda job: job.get("phase") == "refining"
                      and job["checkpoint_step"] == job["steps"])
    (attempt,) = cluster.finish("first", model)["attempts"]
    assert attempt["method"] == "low-rank" and attempt["skeleton_rounds"] >= 2

    a = np.load(model.a)
    x = np.random.default_rng(1).standard_normal((N, 3))
    for matrix, transpose in [(a, False), (a.T, True)]:
        case = System.of(scratch / "case", matrix, matrix @ x)
        job = cluster.ask("solve", case.b, matrix_of="first", output=case.x, transpose=transpose)
        assert [(each["reused_factors"], each["skeleton_rounds"]) for each in job["attempts"]] == [
            (True, attempt["skeleton_rounds"])]
        assert case.check().componentwise < 1e-14
        if not transpose:
            cluster.restart(*cluster.workers())
            wait_until(lambda: cluster.run("status", "first").code == 0, "the workers to be back")


@pytest.mark.wan
def test_a_crash_in_the_rounds_and_one_of_the_coordinator_at_the_root_cost_no_attempt(
        new_trial: NewTrial) -> None:
    trial = new_trial(settings=ROUNDS)
    holds.hold(JOB, "rounds")
    trial.submit(JOB, N, options=["--method", "low-rank"]).result()
    coordinator = holds.await_coordinator(JOB)
    events = trial.cluster.request("GET", f"/v1/jobs/{JOB}/timeline").json["traceEvents"]
    names = {event["pid"]: event["args"]["name"].split()[0] for event in events
             if event["name"] == "process_name"}
    host = min({names[event["pid"]] for event in events if event["name"] == "eliminate"} - {coordinator})
    trial.cluster.kill(host)
    trial.watch(JOB, lambda job: bool(job.get("recoveries")))
    holds.hold(JOB, "root")
    coordinator = holds.await_coordinator(JOB)
    trial.cluster.kill(coordinator)
    holds.release(JOB)
    outcome = trial.outcome(JOB)
    assert outcome["attempts"] == ["solved"] and len(outcome["recoveries"]) >= 2
    trial.verify(left_down=[host, coordinator])


def test_a_crash_while_the_unknowns_are_ordered_reports_the_time_as_lost(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, model = new_cluster(workers=8, rtt_ms=2), example("dam", 1000)
    with holds.held(JOB, "loading"):
        cluster.submit(model, id=JOB, method="low-rank")
        coordinator = holds.await_coordinator(JOB)
        spent_s = cluster.watch(JOB, lambda job: job["seconds"]["load"] > 5)["seconds"]["load"]
        cluster.kill(coordinator)
        cluster.watch(JOB, lambda job: bool(job["recoveries"]) or job["coordinator"] != coordinator)
    assert cluster.finish(JOB, model)["recoveries"][0]["lost_work_s"] >= spent_s


def test_rounds_that_could_outgrow_the_workers_memory_are_left_out(
        new_cluster: NewCluster, example: Example) -> None:
    """A random matrix does not compress. Under pauses, rounds could bring each worker 440 MB of it."""
    cluster = new_cluster(workers=4, rtt_ms=2, settings=ROUNDS | {"memory_mb": 420})
    with holds.held(JOB, 0):
        cluster.submit(example("random", 7000), id=JOB, method="low-rank")
        wait_until(lambda: "Skeleton rounds would" in cluster.run("logs", JOB).stdout,
                   "a verdict on the rounds", timeout_s=300, every_s=0.5)
        assert "too much of the workers' memory" in cluster.run("logs", JOB).stdout
        cluster.run("cancel", JOB)
