"""Several jobs at once: where they run, whose turn it is, and faults among them."""

import numpy as np
import pytest
from common import Example, NewCluster

from farsolve_lab import Cluster, Json, System, holds


def started(cluster: Cluster, job_id: str) -> Json:
    return cluster.watch(job_id, lambda job: job["step"] > 0)


def start_endless(cluster: Cluster, example: Example, job_id: str, user: str = "ann") -> None:
    """Thousands of wide-area rounds on all workers, until it is cancelled."""
    holds.hold(job_id, "refining")  # the rounds take no longer on a busy machine, but all else does
    cluster.submit(example("random", 4000), id=job_id, panel_width=1, user=user)
    started(cluster, job_id)


def sites_of(cluster: Cluster, job: Json) -> set[str]:
    return {node.site for node in cluster.nodes("worker") if node.name in job["berth"]}


def test_a_lone_job_gets_all_sites_only_if_it_is_large_or_names_a_panel_width(new_cluster: NewCluster,
                                                                              example: Example) -> None:
    cluster = new_cluster()
    small = cluster.solve(example("dam", 1500))
    assert len(sites_of(cluster, small)) == 1 and small["workers"] <= 2 and small["wan_rounds"] == 0
    for job in cluster.solve(example("random", 4000)), cluster.solve(example("random", 300), panel_width=32):
        assert (job["berth"], job["workers"], job["wan_rounds"]) == ([], 8, job["steps"])


@pytest.mark.wan
def test_small_jobs_end_beside_a_long_one_and_leave_it_undisturbed(new_cluster: NewCluster,
                                                                   example: Example) -> None:
    cluster = new_cluster()
    start_endless(cluster, example, "long")
    before = cluster.status("long")
    systems = {f"small{i}": example("random", 300 * i, i) for i in range(1, 7)}
    for client in [cluster.start("submit", each.a, each.b, id=name) for name, each in systems.items()]:
        client.wait().checked()
    for name, system in systems.items():
        assert len(sites_of(cluster, cluster.finish(name, system))) == 1
    after = cluster.watch("long", lambda job: job["step"] > before["step"])
    assert (after["state"], after["epoch"]) == ("running", before["epoch"])


@pytest.mark.wan
def test_a_light_user_goes_before_a_sweep_and_every_wait_is_explained(new_cluster: NewCluster,
                                                                      example: Example) -> None:
    cluster = new_cluster(workers=4)
    for job_id in ("first", "second", "third"):
        start_endless(cluster, example, job_id)
    system = example("random", 200)
    for job_id, user in [*((f"sweep{i}", "ann") for i in range(4)), ("light", "bob")]:
        cluster.submit(system, id=job_id, user=user, panel_width=50)
    waiting = [job for job in cluster.run("list", json=True).checked().json if job["state"] == "queued"]
    waiting.sort(key=lambda job: job["estimated_start_s"])
    assert [job["id"] for job in waiting] == ["light", "sweep0", "sweep1", "sweep2", "sweep3"]
    assert all(job["reason"] and job["estimated_start_s"] > 0 for job in waiting)
    assert "bob" in cluster.run("status", "light").checked().stdout

    for job_id in ("first", "second", "third"):
        cluster.ask("cancel", job_id)
    epochs = [cluster.finish(job["id"], system)["epoch"] for job in waiting]
    assert epochs == sorted(epochs)


@pytest.mark.wan
def test_among_others_a_job_reserves_room_for_low_rank_and_again_if_it_goes_dense(new_cluster: NewCluster,
                                                                                  example: Example) -> None:
    cluster = new_cluster()
    start_endless(cluster, example, "long")
    systems = {name: example(name, 4000) for name in ("dam", "random")}
    for name, system in systems.items():
        cluster.submit(system, id=name, user=name)
    dam, random = (cluster.finish(name, system) for name, system in systems.items())
    assert [each["method"] for job in (dam, random) for each in job["attempts"]] == ["low-rank", "dense"]
    assert dam["recoveries"] == random["recoveries"] == []
    assert "reserve room for the dense method" in cluster.run("logs", "random").checked().stdout


def test_load_cases_that_come_together_take_turns_with_the_factors(new_cluster: NewCluster,
                                                                   example: Example) -> None:
    cluster = new_cluster()
    owner = example("random", 600)
    cluster.submit(owner, id="owner", panel_width=16)
    cases = {f"case{i}": System.of(owner.folder / str(i), np.load(owner.a), np.eye(600)[i]) for i in range(3)}
    clients = [cluster.start("submit", case.b, matrix_of="owner", id=name) for name, case in cases.items()]
    for client in clients:
        client.wait().checked()
    for name, case in cases.items():
        job = cluster.finish(name, case)
        assert ([attempt["reused_factors"] for attempt in job["attempts"]], job["recoveries"]) == ([True], [])


@pytest.mark.wan
@pytest.mark.parametrize("fault", ["site cut", "site wiped", "coordinator killed"])
def test_jobs_in_one_site_and_in_all_outlive_a_fault_together(new_cluster: NewCluster, example: Example,
                                                              fault: str) -> None:
    cluster = new_cluster(settings={"one_site_up_to_n": 6000})
    systems = {"wide1": example("random", 1000, 1), "wide2": example("dam", 1000),
               "local": example("random", 6000)}
    holds.hold("local", 2)
    for job_id in ("wide1", "wide2"):
        holds.hold(job_id, 499)  # of 500
        cluster.submit(systems[job_id], id=job_id, panel_width=2)
    cluster.submit(systems["local"], id="local", precision="fp64")
    job = started(cluster, "local")
    (site,) = sites_of(cluster, job)
    if fault == "site cut":
        cluster.cut(site)
    elif fault == "site wiped":
        cluster.wipe(*cluster.workers(site))
    else:
        cluster.kill(job["coordinator"])
    holds.release(*systems)
    for job_id, system in systems.items():
        assert cluster.finish(job_id, system)["recoveries"], f"{job_id} ended before the fault"


def test_six_jobs_at_once_go_through_disks_that_hold_three(new_cluster: NewCluster, example: Example) -> None:
    """As 150,000 to 250,000 on 256 disks of 25 GB, which hold 12.8 times the largest matrix."""
    orders = range(5000, 2999, -400)
    cluster = new_cluster(workers=8, settings={"disk_mb": round(12.8 * 8 * 5000**2 / 8 / 2**20),
                                               "low_rank_from_n": min(orders)})
    systems = [example("dam", n) for n in orders]
    clients = [cluster.start("solve", each.a, each.b, "-o", each.x, user=f"user{n}")
               for n, each in zip(orders, systems)]
    replies = [client.wait().checked() for client in clients]
    assert any("short of space" in reply.stderr for reply in replies)
    for system in systems:
        system.check()


def test_six_jobs_that_defer_their_parity_go_through_disks_that_hold_three_with_it(
        new_cluster: NewCluster, example: Example) -> None:
    n = 4000
    cluster = new_cluster(workers=8, settings={"disk_mb": round(14.5 * 8 * n**2 / 8 / 2**20),
                                               "defer_parity_from_n": n})
    systems = [example(kind, n, seed) for seed, kind in enumerate(2 * ["dam"] + 4 * ["random"])]
    clients = [cluster.start("solve", each.a, each.b, "-o", each.x, user=f"user{number}")
               for number, each in enumerate(systems)]
    for client, system in zip(clients, systems):
        client.wait().checked()
        system.check()
