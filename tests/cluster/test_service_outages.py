"""What clients see while workers are silent, while there is no quorum, and after the voters are lost."""

import os
import re
import signal
from pathlib import Path

import pytest
from common import WIDTH, Example, NewCluster
from preloading import BUILT

from farsolve_lab import Running, farsolve, holds, program, wait_until


def test_a_folder_without_locks_is_not_blamed_on_another_node(scratch):
    (scratch / "inventory.toml").write_text(f'data_dir = "{scratch}/data"\n[sites]\nsite1 = ["127.0.0.1"]\n')
    farsolve("init", scratch / "inventory.toml", scratch).checked()
    node = Running("env", f"LD_PRELOAD={BUILT / 'no_locks.so'}", program(), "node", "--config",
                   scratch / "nodes/worker1.toml").wait()
    assert node.code == 2 and "No locks available" in node.stderr and "another node" not in node.stderr


def test_a_client_gets_past_dead_and_paused_workers(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster()
    system = example("random", 600)
    cluster.pause("worker1")
    cluster.kill("worker4")
    job = cluster.solve(system, panel_width=WIDTH)
    assert cluster.run("status", job["id"], via="worker1").code == 3
    assert cluster.run("status", job["id"], via="worker4", timeout=1).code == 3


@pytest.mark.wan
def test_an_upload_outlives_the_loss_of_a_site(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(mbit=100)
    system = example("random", 3000)
    client = cluster.start("submit", system.a, system.b, id="job", panel_width=WIDTH)
    cluster.watch("job", lambda job: job["state"] == "uploading")
    cluster.cut("site1")
    client.wait().checked()
    cluster.finish("job", system)


@pytest.mark.wan
def test_without_a_quorum_jobs_pause_and_submissions_are_refused(new_cluster: NewCluster,
                                                                 example: Example) -> None:
    cluster = new_cluster()
    system, refused = example("random", 300, 1), example("random", 50)
    with holds.held("job", 2):
        cluster.submit(system, id="job", panel_width=16)
        cluster.cut("site3", "site4")
    waiting = cluster.start("wait", "job")
    assert cluster.watch("job", lambda job: job["state"] == "paused")["reason"]
    for worker in cluster.workers("site1") + cluster.workers("site2"):
        assert cluster.status("job", via=worker)["state"] == "paused"
    assert cluster.run("submit", refused.a, refused.b, id="refused").code == 3
    assert cluster.run("result", "job", "-o", system.x).code == 3
    assert cluster.run("status", "unknown").code == 3
    assert not cluster.ask("cluster")["quorum"]
    assert not system.x.exists() and not waiting.done

    cluster.heal()
    waiting.wait().checked()
    cluster.finish("job", system)
    cluster.solve(refused, id="refused")


def test_every_job_is_recovered_after_the_voters_are_lost(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(settings={"max_running_jobs": 1})  # the job to be cancelled must wait
    solved, deleted, unfinished = (example("random", 300, seed) for seed in range(3))
    before = cluster.solve(solved, id="solved")
    answer = solved.x.read_bytes()
    cluster.solve(deleted, id="deleted")
    cluster.ask("delete", "deleted")
    with holds.held("unfinished", 2):
        cluster.submit(unfinished, id="unfinished", panel_width=16)
        cluster.submit(deleted, id="cancelled")
        cluster.ask("cancel", "cancelled")
        cluster.wipe(*cluster.voters())
    assert cluster.watch("unfinished", lambda job: job["state"] == "paused")
    cluster.restart(*cluster.voters())
    assert cluster.run("submit", deleted.a, deleted.b, id="solved").code in (3, 4)

    cluster.watch("solved", lambda job: True)
    assert sorted(cluster.ask("recover")["jobs"]) == ["cancelled", "deleted", "solved", "unfinished"]
    assert cluster.finish("solved", solved) == before
    assert solved.x.read_bytes() == answer
    assert cluster.status("cancelled")["state"] == "cancelled"
    assert cluster.run("submit", deleted.a, deleted.b, id="deleted").code == 4
    cluster.finish("unfinished", unfinished)


@pytest.mark.parametrize("option, step", [("--without", 4), ("--without", 2), ("--force", 2)])
def test_without_the_voters_disks_recovery_waits_for_every_worker_that_is_not_given_up(
        new_cluster: NewCluster, example: Example, option: str, step: int) -> None:
    cluster = new_cluster()
    system = example("random", 300)
    before = cluster.solve(system, id="solved")
    missing = cluster.workers()[1::step]
    cluster.wipe(*missing[:2])
    cluster.kill(*cluster.voters())  # With their disks they need no operator.
    cluster.restart(*cluster.voters())
    assert cluster.watch("solved", lambda job: True) == before

    cluster.kill(*missing)
    cluster.wipe(*cluster.voters())
    cluster.restart(*cluster.voters())
    wait_until(lambda: bool(cluster.ask("cluster")["recovering"]), "the workers to notice the new voters")
    assert cluster.run("recover", timeout=5).code == 3
    assert cluster.run("status", "solved", timeout=3).code == 3
    assert cluster.ask("cluster")["recovering"]
    assert cluster.ask("recover", option, *(missing if option == "--without" else []))["jobs"] == ["solved"]
    assert cluster.finish("solved", system) == before


def test_a_drained_worker_stops_cleanly_and_is_removed(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster()
    system = example("random", 200)
    job = cluster.solve(system, panel_width=WIDTH)

    def states() -> dict[str, str]:
        return {node["name"]: node["state"] for node in cluster.ask("cluster", via="worker1")["nodes"]}

    worker = cluster.node("worker3")
    second = farsolve("node", config=worker.config)
    assert second.code == 2 and "another node is using" in second.stderr
    cluster.ask("drain", worker.name)
    wait_until(lambda: states()[worker.name] == "drained", "the drain")
    assert worker.pid
    os.kill(worker.pid, signal.SIGTERM)
    wait_until(lambda: states()[worker.name] == "down", "the stop")
    cluster.ask("remove", worker.name)
    wait_until(lambda: worker.name not in states(), "the removal")
    cluster.finish(job["id"], system)


def test_a_drain_that_could_never_end_is_refused(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers_per_site="2,2,2")
    drained = [*cluster.workers("site1"), cluster.workers("site2")[0]]
    for name in drained:
        cluster.ask("drain", name)
    reply = cluster.run("drain", cluster.workers("site2")[1])
    assert reply.code == 4 and "two sites" in reply.stderr
    reply = cluster.run("drain", cluster.workers("site3")[0])
    assert reply.code == 4 and "any 2 of all 6" in reply.stderr
    cluster.ask("drain", drained[0])


def test_no_command_gives_a_site_most_of_the_workers(new_cluster: NewCluster, example: Example,
                                                     scratch: Path) -> None:
    reply = farsolve("local", "up", scratch / "uneven", workers_per_site="5,1,1,1", owner=os.getpid())
    assert reply.code == 2 and "site1 has too many of the workers, 5 of 8" in reply.stderr

    cluster = new_cluster(workers_per_site="2,1,1")
    leaver = cluster.workers("site3")[0]
    cluster.stop(leaver)
    for words in [("local", "add", cluster.folder, "site1"), ("drain", leaver), ("remove", leaver)]:
        reply = cluster.run(*words)
        assert reply.code == 4 and "site1 has too many of the workers" in reply.stderr, words

    # Before the first job, a file that was written by hand gets its worker in.
    file = cluster.node(leaver).config
    original = Path(file).read_text()
    by_hand = re.sub(rf"(?m)^name = .{leaver}.$", "name = 'by-hand'", original)
    Path(file).write_text(re.sub(r"(?m)^site = .*$", "site = 'site1'", by_hand, count=1))
    cluster.restart(leaver)
    wait_until(lambda: "by-hand" in cluster.run("cluster", json=True, via="worker1").stdout, "its listing")
    refusal = cluster.request("PUT", "/v1/jobs/job", {"n": 50}, via="worker1")
    assert refusal.status == 503 and "site1 has too many of the workers, 3 of 5" in refusal.json["message"]
    cluster.add_worker("site2")
    cluster.solve(example("random", 50), id="job")


def test_a_worker_that_is_kept_out_of_another_site_is_not_listed_as_live(new_cluster: NewCluster,
                                                                         example: Example) -> None:
    cluster = new_cluster(workers_per_site="3,1,1,1")
    cluster.solve(example("random", 50), id="job")
    (mover,) = cluster.workers("site4")
    file = Path(cluster.node(mover).config)
    original = file.read_text()

    def is_live() -> bool:
        nodes = cluster.ask("cluster", via="worker1")["nodes"]
        return any(node["name"] == mover and node["live"] for node in nodes)

    file.write_text(re.sub(r"(?m)^site = .*$", "site = 'site1'", original, count=1))
    cluster.restart(mover)
    wait_until(lambda: not is_live(), "it to be listed as down")
    file.write_text(original)
    cluster.restart(mover)
    wait_until(is_live, "its return")


def test_a_drained_worker_has_no_part_in_new_jobs(new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(), example("random", 1500)
    leaver = "worker2" if cluster.ask("cluster")["coordinator"] == "worker1" else "worker1"
    cluster.ask("drain", leaver)
    for via in cluster.workers():
        wait_until(lambda: "drained" in [node["state"] for node in cluster.ask("cluster", via=via)["nodes"]],
                   "the drain")
    with holds.held("later", 124):  # of 125
        cluster.submit(system, id="later", panel_width=12)
        assert cluster.watch("later", lambda job: job["step"] > 0)["state"] == "running"
        cluster.kill(leaver)
    assert cluster.finish("later", system)["recoveries"] == []
