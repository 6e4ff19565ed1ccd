"""Workers with different kernels share a job, or are kept apart, and a recovery repeats its bits."""

import re
from pathlib import Path

import pytest
from common import Example, NewCluster

from farsolve_lab import Cluster, Json, System, holds, wait_until

pytestmark = pytest.mark.wan  # without the round trips, a job may end before its fault
ODD = ["worker2", "worker4", "worker6"]
EVERYWHERE = {"panel_width": 48, "precision": "fp64"}


def kernels_of(cluster: Cluster, name: str) -> list[str]:
    return re.findall(r"Products use (.*?), with", Path(cluster.node(name).log).read_text())


def restart_with(cluster: Cluster, names: list[str], setting: str, value: int) -> None:
    for name in names:
        config = Path(cluster.node(name).config)
        text = re.sub(rf"(?m)^{setting} = .*\n", "", config.read_text())
        config.write_text(text.replace("[settings]\n", f"[settings]\n{setting} = {value}\n"))
    starts = {name: len(kernels_of(cluster, name)) for name in names}
    cluster.restart(*names)
    for name in names:
        wait_until(lambda: len(kernels_of(cluster, name)) > starts[name]
                   and cluster.run("list", via=name, timeout=2).code == 0, f"{name} to return")


def solve_despite_losing(cluster: Cluster, system: System, holders: int, victims: list[str]) -> Json:
    with holds.held("job", 43):  # of 63
        cluster.submit(system, id="job", **EVERYWHERE)
        seen = cluster.watch("job", lambda job: 3 * job.get("step", 0) > 2 * job.get("steps", 0) > 0)
        assert seen["workers"] == holders
        cluster.kill(*victims)
    job = cluster.finish("job", system)
    assert job["recoveries"] and job["recoveries"][0]["replayed_tiles"] > 0
    return job


def test_avx2_and_avx512_workers_replay_each_others_tiles(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(settings={"least_move_gain": 1})
    if kernels_of(cluster, "worker1") != ["our AVX-512 kernels"]:
        pytest.skip("this CPU has no AVX-512")
    restart_with(cluster, ODD, "most_vector_bits", 256)
    assert kernels_of(cluster, ODD[0])[-1] == "our AVX2 kernels"
    job = solve_despite_losing(cluster, example("random", 3000), 8, ODD)
    assert [attempt["outcome"] for attempt in job["attempts"]] == ["solved"]


def test_workers_that_round_otherwise_get_no_tiles_even_after_a_fault(new_cluster: NewCluster,
                                                                      example: Example) -> None:
    cluster = new_cluster(settings={"least_move_gain": 1})
    if "OpenBLAS" in kernels_of(cluster, "worker1")[0]:
        pytest.skip("this CPU runs none of our kernels")
    restart_with(cluster, ODD, "own_kernels", 0)
    job = solve_despite_losing(cluster, example("random", 3000), 5, ["worker1", "worker3"])
    assert [attempt["outcome"] for attempt in job["attempts"]] == ["solved"]
    assert job["workers"] == 3


def test_products_are_split_by_all_of_an_attempts_workers_or_by_none(new_cluster: NewCluster,
                                                                     example: Example) -> None:
    cluster = new_cluster(workers=5, settings={"least_move_gain": 1})
    if not all("which is worth it" in Path(node.log).read_text() for node in cluster.nodes("worker")):
        pytest.skip("this CPU gains nothing from split products")
    system = example("dam", 6000)
    cluster.kill("worker2")
    with holds.held("job", 60):
        cluster.submit(system, id="job", method="dense", panel_width=32)
        cluster.watch("job", lambda job: job.get("step", 0) > 0)
        restart_with(cluster, ["worker2"], "most_vector_bits", 256)
        cluster.kill("worker3")
    job = cluster.finish("job", system)
    assert [attempt["precision"] for attempt in job["attempts"]] == ["bf16x3"]
    assert job["recoveries"] and job["workers"] == 3

    job = cluster.solve(system, method="dense", panel_width=256)
    assert [attempt["precision"] for attempt in job["attempts"]] == ["fp32"] and job["workers"] == 4


def test_a_job_resumes_when_most_workers_of_its_rounding_crash(new_cluster: NewCluster,
                                                               example: Example) -> None:
    cluster = new_cluster(workers=13, settings={"least_move_gain": 1, "least_paused_share": 1})
    if "OpenBLAS" in kernels_of(cluster, "worker1")[0]:
        pytest.skip("this CPU runs none of our kernels")
    restart_with(cluster, cluster.workers()[1::2], "own_kernels", 0)
    holds.hold("job", 43)  # of 63
    job_id = cluster.submit(example("random", 3000), id="job", **EVERYWHERE)["id"]
    cluster.watch(job_id, lambda job: 3 * job.get("step", 0) > 2 * job.get("steps", 0) > 0)
    # The survivor shares its rows with worker3, so that old and replayed tiles meet in every step.
    cluster.kill(*cluster.workers()[2::2])
    holds.release(job_id)
    job = cluster.watch(job_id, lambda job: job["state"] in ("solved", "failed") or len(job["attempts"]) > 1)
    assert any(recovery["replayed_tiles"] for recovery in job["recoveries"])
    assert [attempt["outcome"] for attempt in job["attempts"]] == ["solved"]
