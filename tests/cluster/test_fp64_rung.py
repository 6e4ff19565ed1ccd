"""Models that single precision cannot serve stay compressed, on factors in FP64."""

from pathlib import Path

import numpy as np
import pytest
from common import Example, NewCluster

from farsolve_lab import Cluster, Json, System, holds, wait_until

N = 4000
ROUNDS = {"skeleton_from_n": 1, "fine_copy": 3}


def rungs(job: Json) -> list[tuple[str, str, str]]:
    return [(each["method"], each["precision"], each["outcome"]) for each in job["attempts"]]


def test_penalties_between_unmatched_meshes_stay_compressed_and_serve_more_loads_after_a_restart(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster, model = new_cluster(workers=8, rtt_ms=2, settings=ROUNDS), example("unmatched-ties", N)
    with holds.held("first", "refining"):
        cluster.submit(model, id="first")
        cluster.watch("first", lambda job: job.get("phase") == "refining"
                      and job["checkpoint_step"] == job["steps"])
    job = cluster.finish("first", model)
    assert rungs(job) == [("low-rank", "fp32", "penalties"), ("low-rank", "fp64", "solved")]
    assert job["attempts"][1]["passes"] <= 12 and model.errors().componentwise < 1e-14

    a = np.load(model.a)
    x = np.random.default_rng(1).standard_normal((N, 3)) / np.abs(a).max(axis=0)[:, None]
    cluster.restart(*cluster.workers())
    wait_until(lambda: cluster.run("status", "first").code == 0, "the workers to be back")
    case = System.of(scratch / "case", a, a @ x)
    job = cluster.ask("solve", case.b, matrix_of="first", output=case.x)
    assert rungs(job) == [("low-rank", "fp64", "solved")] and job["attempts"][0]["reused_factors"]
    assert case.check().componentwise < 1e-14


def test_a_weakly_held_body_is_judged_on_fp64_factors_though_their_coordinator_crashes(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, model = new_cluster(workers=8, rtt_ms=2, settings=ROUNDS), example("springs-1e-10", N)
    with holds.held("soft", "refining"):
        cluster.submit(model, id="soft")
        holds.await_coordinator("soft")
        holds.hold("soft", "root")
        cluster.watch("soft", lambda job: len(job["attempts"]) == 2)
        cluster.kill(holds.await_coordinator("soft"))
    job = cluster.finish("soft", model)
    assert rungs(job) == [("low-rank", "fp32", "too_soft"), ("low-rank", "fp64", "solved")]
    assert job["recoveries"] and 1e10 < job["condition_estimate"] < 1e13
    assert "digits" in job["warning"] and "free to move" not in job["warning"]


def hold_second_attempt(cluster: Cluster, model: System, point: str) -> str:
    """Submits the job "soft", and returns its coordinator once the FP64 rung has reached that point."""
    holds.hold("soft", "refining")
    cluster.submit(model, id="soft", method="low-rank")
    holds.await_coordinator("soft")
    holds.hold("soft", "loading")
    holds.await_coordinator("soft")
    holds.hold("soft", point)
    return holds.await_coordinator("soft")


def test_a_weakly_held_body_gets_its_fine_copy_again_after_a_power_cut(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, model = new_cluster(workers=4, rtt_ms=2), example("springs-1e-10", N)
    hold_second_attempt(cluster, model, "refining")
    cluster.watch("soft", lambda job: len(job["attempts"]) == 2 and job["checkpoint_step"] == job["steps"])
    cluster.kill(*cluster.workers())
    holds.release("soft")
    cluster.restart(*cluster.workers())
    cluster.watch("soft", lambda job: job["state"] in ("solved", "failed"))
    job = cluster.finish("soft", model)
    assert rungs(job) == [("low-rank", "fp32", "too_soft"), ("low-rank", "fp64", "solved")]


def test_a_weakly_held_body_gets_the_patches_again_that_a_site_has_taken_with_it(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, model = new_cluster(workers=8, rtt_ms=2), example("springs-1e-10", N)
    home = cluster.node(hold_second_attempt(cluster, model, "refining")).site
    cluster.kill(*cluster.workers(next(site for site in cluster.sites() if site != home)))
    holds.release("soft")
    job = cluster.finish("soft", model)
    assert rungs(job) == [("low-rank", "fp32", "too_soft"), ("low-rank", "fp64", "solved")]


def test_helpers_do_not_judge_a_weakly_held_body_without_the_patches_of_a_lost_site(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    a, loads = np.load(example("springs-1e-10", N).a), 60
    x = np.random.default_rng(1).standard_normal((N, loads)) / np.abs(a).max(axis=0)[:, None]
    model = System.of(scratch, a, a @ x)
    cluster = new_cluster(workers=8, rtt_ms=2, settings={"batch_bytes": 8 * N * loads // 3})
    cluster.submit(model, id="soft", method="low-rank")
    home = cluster.node(cluster.watch("soft", lambda job: job["attempts"])["coordinator"]).site
    victims = cluster.workers(next(site for site in cluster.sites() if site != home))
    wait_until(lambda: "Right-hand sides 0 to" in cluster.run("logs", "soft").stdout.partition("in FP64")[2],
               "the coordinator's own right-hand side", 200, 0.05)
    cluster.kill(*victims)
    job = cluster.finish("soft", model)
    assert rungs(job) == [("low-rank", "fp32", "too_soft"), ("low-rank", "fp64", "solved")]


@pytest.mark.parametrize("n", [6500, 8000])  # the first just fits the others
def test_a_weakly_held_body_keeps_its_rung_while_workers_are_down_whose_memory_its_copy_needs(
        new_cluster: NewCluster, example: Example, n: int) -> None:
    cluster = new_cluster(workers=8, rtt_ms=2, settings={"memory_mb": 399})  # too little for the dense method
    cluster.kill("worker4", "worker6", "worker8")
    model = example("springs-1e-10", n)
    cluster.submit(model, id="soft")
    job = cluster.watch("soft", lambda job: job["state"] in ("solved", "failed") or job["pause"], 200, 0.5)
    assert job["state"] == "solved" or "other workers were down" in job["reason"]
    cluster.restart("worker4", "worker6", "worker8")
    assert rungs(cluster.finish("soft", model))[1:] == [("low-rank", "fp64", "solved")]


def test_a_weakly_held_body_stays_compressed_beside_another_that_holds_the_memory(
        new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(workers=2, sites=2, rtt_ms=2, settings={"memory_mb": 900, "threads": 2})
    model, bob = example("springs-1e-10", 5500), cluster.add_user("bob")
    hold_second_attempt(cluster, model, "refining")
    bob.submit(model, id="second")
    bob.watch("second", lambda job: job["state"] in ("solved", "failed") or "Waiting" in job["reason"]
              or job["pause"], 200, 0.5)
    holds.release("soft")
    for job in cluster.finish("soft", model), bob.finish("second", model):
        assert rungs(job) == [("low-rank", "fp32", "too_soft"), ("low-rank", "fp64", "solved")]
