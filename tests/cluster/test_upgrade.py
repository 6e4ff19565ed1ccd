"""docs/upgrading.md. bin/farsolve-next is this program with the next data format and a new field."""

import os
import subprocess
from pathlib import Path

import pytest
from common import ROOT, Example, NewCluster, NewTrial
from upgrading import await_releases, go_back_and_forth_under_load, markers, names, number_of, start_on

from farsolve_lab import Cluster, holds, wait_until
from farsolve_lab.command import Running, program

THIS, NEXT = program(), ROOT / "build/bin/farsolve-next"
NEW_FIELD = b"a field of the next release"


def await_log(cluster: Cluster, name: str, words: str) -> None:
    log = Path(cluster.node(name).log)
    wait_until(lambda: words in log.read_text(), f"{name} to say: {words}", timeout_s=60, every_s=0.2)


def in_etcd(cluster: Cluster, key: str) -> bytes:
    voter = cluster.node("voter1")
    command = cluster.inside(voter.site, voter.etcdctl("get", key, "--print-value-only"))
    return wait_until(lambda: subprocess.run(command, capture_output=True).stdout, f"{key} in etcd")


def lose_the_voters(cluster: Cluster) -> None:
    cluster.wipe(*cluster.voters())
    cluster.restart(*cluster.voters())


def test_two_releases_serve_side_by_side_under_load_and_go_back_until_the_finish(new_trial: NewTrial) -> None:
    go_back_and_forth_under_load(new_trial(workers=4), THIS, NEXT)


def test_the_next_releases_fields_survive_rewrites(new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(workers=4), example("random", 300)
    start_on(NEXT, cluster, "worker1")
    await_releases(cluster, ["worker1"], number_of(NEXT))
    cluster.add_user("ann", via="worker1")
    with holds.held("job", "refining"):
        cluster.submit(system, id="job", panel_width=64, via="worker1")
        start_on(THIS, cluster, "worker1")
        await_releases(cluster, ["worker1"], number_of(THIS))
    cluster.finish("job", system)
    cluster.add_user("bob")
    cluster.ask("share", "job", "bob")
    for has_lost_the_voters in (False, True):
        if has_lost_the_voters:
            lose_the_voters(cluster)
            await_releases(cluster, names(cluster), number_of(THIS))
        assert cluster.status("job")["state"] == "solved"
        assert NEW_FIELD in in_etcd(cluster, "job/job") and NEW_FIELD in in_etcd(cluster, "accounts")


def test_a_finish_that_is_killed_half_way_is_repeated_and_keeps_the_earlier_release_out(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(), example("random", 300)
    digest = cluster.solve(system, id="job")["result_sha256"]
    down = ["voter8", "worker8"]
    others = [name for name in names(cluster) if name not in down]
    cluster.stop(*names(cluster))
    start_on(NEXT, cluster, *others)
    await_releases(cluster, others, number_of(NEXT))
    wait_until(lambda: "--except: worker8, voter8" in cluster.run("upgrade", "finish").stderr, "a refusal")
    assert cluster.run("upgrade", "finish", "--except", "nobody").code == 5
    assert markers(cluster) == {"format-6"}

    with holds.held("upgrade", "activating"):
        client = cluster.start("upgrade", "finish", "--wait", "--except", *down)
        worker = holds.await_coordinator("upgrade")
        client.kill()
        cluster.kill(worker)
    start_on(NEXT, cluster, worker)
    await_releases(cluster, others, number_of(NEXT))
    assert cluster.ask("cluster")["active_format"] == 6
    for _ in range(2):
        assert cluster.ask("upgrade", "finish", "--wait", "--except", *down)["active_format"] == 7
        assert markers(cluster, *others) == {"format-7"} and markers(cluster, *down) == {"format-6"}

    start_on(THIS, cluster, *down)
    await_log(cluster, "worker8", "is in data format 7, and this farsolve knows only up to 6")
    await_log(cluster, "voter8", "upgrade this one")
    assert not any(node["live"] for node in cluster.ask("cluster")["nodes"] if node["name"] in down)
    start_on(NEXT, cluster, "voter8")
    wait_until(lambda: markers(cluster, "voter8") == {"format-7"}, "the late voter to mark its folder")

    cluster.kill(*cluster.workers())  # so that only their disks know, and the last one's does not
    cluster.wipe(*cluster.voters())
    assert markers(cluster, "worker8") == {"format-6"}
    start_on(NEXT, cluster, *names(cluster))
    await_releases(cluster, names(cluster), number_of(NEXT))
    assert cluster.ask("cluster")["active_format"] == 7
    wait_until(lambda: markers(cluster) == {"format-7"}, "all to mark their folders")
    assert cluster.finish("job", system)["result_sha256"] == digest

    for node in map(cluster.node, down):
        cluster.stop(node.name)
        refusal = Running(THIS, "node", "--config", node.config).wait()
        assert refusal.code == 2 and "is in data format 7" in refusal.stderr


def test_a_new_cluster_has_the_newest_format_and_shows_every_nodes_release(cluster: Cluster) -> None:
    await_releases(cluster, names(cluster), number_of(THIS))
    assert cluster.ask("cluster")["active_format"] == 6 == int(number_of(THIS).split(".")[1])
    assert cluster.ask("upgrade", "finish")["active_format"] == 6 and markers(cluster) == {"format-6"}

    def shows_them() -> bool:
        metrics = cluster.request("GET", "/metrics", via=cluster.ask("cluster")["coordinator"]).body.decode()
        return ("farsolve_active_format 6" in metrics
                and metrics.count(f'release="{number_of(THIS)}"') == 1 + len(cluster.voters()))

    wait_until(shows_them, "the metrics to show the format and the releases")


@pytest.mark.skipif("FARSOLVE_FORMAT_4" not in os.environ, reason="it names no program of e786603f")
def test_the_release_of_format_4_comes_back_until_the_finish(scratch: Path, example: Example) -> None:
    earlier, solved = Path(os.environ["FARSOLVE_FORMAT_4"]), {}

    def solve_one_more_and_read_all() -> None:
        job, system = f"job{len(solved)}", example("dam", 600, len(solved) + 1)
        solved[job] = system, cluster.solve(system, id=job, panel_width=64, timeout=120)["result_sha256"]
        cluster.add_user(f"reader-of-{job}")
        cluster.ask("share", job, f"reader-of-{job}")
        for job, (system, digest) in solved.items():
            assert cluster.finish(job, system)["result_sha256"] == digest

    def restart_all_on(release: Path) -> None:
        cluster.stop(*cluster.workers())
        cluster.stop(*cluster.voters())
        cluster.program = release
        start_on(release, cluster, *names(cluster))

    with Cluster(scratch / "cluster") as cluster:
        cluster.up(workers=8)
        cluster.wipe(*names(cluster))
        restart_all_on(earlier)
        solve_one_more_and_read_all()
        start_on(THIS, cluster, "worker1", "voter1")
        await_log(cluster, "worker1", "The voters run a release of data format 4")
        solve_one_more_and_read_all()

        restart_all_on(THIS)
        await_releases(cluster, names(cluster), number_of(THIS))
        start_on(earlier, cluster, "worker2")
        await_log(cluster, "worker2", "cannot join yet")
        solve_one_more_and_read_all()
        assert "worker2" in cluster.run("upgrade", "finish").stderr
        holds.hold("unfinished", 2)
        unfinished = example("random", 800)
        cluster.submit(unfinished, id="unfinished", panel_width=64)
        cluster.watch("unfinished", lambda job: job["checkpoint_step"] > 0)

        restart_all_on(earlier)
        holds.release("unfinished")
        cluster.finish("unfinished", unfinished, timeout=120)
        solve_one_more_and_read_all()
        lose_the_voters(cluster)
        solve_one_more_and_read_all()

        restart_all_on(THIS)
        assert cluster.ask("upgrade", "finish", wait=True, timeout=120)["active_format"] == 6
        solve_one_more_and_read_all()
        cluster.stop(*names(cluster))
        for node in cluster.nodes():
            refusal = Running(earlier, "node", "--config", node.config).wait()
            assert refusal.code == 2 and "is in data format 6" in refusal.stderr

        cluster.wipe("worker2")
        cluster.restart(*(name for name in names(cluster) if name != "worker2"))
        start_on(earlier, cluster, "worker2")
        await_log(cluster, "worker2", "etcd is in data format 6")
