"""docs/upgrading.md. bin/farsolve-next is this program with the next data format and a new field."""

import os
import subprocess
from pathlib import Path

import pytest
from common import ROOT, Example, NewCluster, NewTrial

from farsolve_audit.load import Load, running_load
from farsolve_lab import Cluster, holds, wait_until
from farsolve_lab.command import Running, program

THIS, NEXT = program(), ROOT / "build/bin/farsolve-next"
NEW_FIELD = b"a field of the next release"


def names(cluster: Cluster, site: str | None = None) -> list[str]:
    return cluster.voters(site) + cluster.workers(site)


def start_on(release: Path, cluster: Cluster, *nodes: str) -> None:
    Cluster(cluster.folder).local("restart", *nodes, program=release)


def markers(cluster: Cluster, *nodes: str) -> set[str]:
    return {marker.name for node in cluster.nodes() if node.name in nodes or not nodes
            for marker in Path(node.data_dir).glob("format-*")}


def await_releases(cluster: Cluster, nodes: list[str], release: str) -> None:
    def serve() -> bool:
        reply = cluster.run("cluster", json=True, timeout=10)
        return reply.code == 0 and not reply.json["reason"] and set(nodes) <= {
            node["name"] for node in reply.json["nodes"] if node["live"] and node.get("release") == release}

    wait_until(serve, f"{nodes} to serve on {release}", timeout_s=120, every_s=0.2)


def number_of(release: Path) -> str:
    return Running(release, "--version").wait().stdout.split()[1]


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
    trial = new_trial(workers=4)
    cluster, sites = trial.cluster, trial.cluster.sites()

    def move(site: str, release: Path) -> None:
        nodes = names(cluster, site)
        cluster.ask("may-stop", *nodes, wait=True, timeout=180)
        holds.hold("long", next(steps))  # it must get past its last recovery, and may not end
        cluster.stop(*nodes)
        start_on(release, cluster, *nodes)
        await_releases(cluster, nodes, number_of(release))
        trial.submit(f"meanwhile{next(steps)}", 300).result()

    steps = iter(range(30, 600, 30))
    holds.hold("long", 1)
    trial.submit("long", 600, options=["--panel-width", "1"]).result()
    with running_load(trial.recorder, Load(clients=2, max_n=400)):
        for site in sites[:2]:
            move(site, NEXT)
        for via in cluster.workers(sites[0]) + cluster.workers(sites[3]):
            refusal = cluster.run("upgrade", "finish", via=via)
            assert refusal.code == 3 and all(name in refusal.stderr for name in names(cluster, sites[3]))
        checkup = cluster.run("doctor", json=True).json
        assert sorted(checkup["releases"][number_of(NEXT)]) == sorted(names(cluster, sites[0]) +
                                                                      names(cluster, sites[1]))
        assert {"versions", "upgrade"} <= {finding["check"] for finding in checkup["findings"]}

        for site in sites[:2]:
            move(site, THIS)
        for site in sites:
            move(site, NEXT)
        assert cluster.ask("cluster")["active_format"] == 5 and markers(cluster) == {"format-5"}
        assert cluster.ask("upgrade", "finish", wait=True)["active_format"] == 6
        assert markers(cluster) == {"format-6"}
    holds.release("long")
    assert trial.outcome("long")["state"] == "solved"
    trial.verify()
    assert not any("Generation 2" in Path(node.log).read_text() for node in cluster.nodes()), "it has stopped"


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
    assert markers(cluster) == {"format-5"}

    with holds.held("upgrade", "activating"):
        client = cluster.start("upgrade", "finish", "--wait", "--except", *down)
        worker = holds.await_coordinator("upgrade")
        client.kill()
        cluster.kill(worker)
    start_on(NEXT, cluster, worker)
    await_releases(cluster, others, number_of(NEXT))
    assert cluster.ask("cluster")["active_format"] == 5
    for _ in range(2):
        assert cluster.ask("upgrade", "finish", "--wait", "--except", *down)["active_format"] == 6
        assert markers(cluster, *others) == {"format-6"} and markers(cluster, *down) == {"format-5"}

    start_on(THIS, cluster, *down)
    await_log(cluster, "worker8", "is in data format 6, and this farsolve knows only up to 5")
    await_log(cluster, "voter8", "upgrade this one")
    assert not any(node["live"] for node in cluster.ask("cluster")["nodes"] if node["name"] in down)
    start_on(NEXT, cluster, "voter8")
    wait_until(lambda: markers(cluster, "voter8") == {"format-6"}, "the late voter to mark its folder")

    cluster.kill(*cluster.workers())  # so that only their disks know, and the last one's does not
    cluster.wipe(*cluster.voters())
    assert markers(cluster, "worker8") == {"format-5"}
    start_on(NEXT, cluster, *names(cluster))
    await_releases(cluster, names(cluster), number_of(NEXT))
    assert cluster.ask("cluster")["active_format"] == 6
    wait_until(lambda: markers(cluster) == {"format-6"}, "all to mark their folders")
    assert cluster.finish("job", system)["result_sha256"] == digest

    for node in map(cluster.node, down):
        cluster.stop(node.name)
        refusal = Running(THIS, "node", "--config", node.config).wait()
        assert refusal.code == 2 and "is in data format 6" in refusal.stderr


def test_a_new_cluster_has_the_newest_format_and_shows_every_nodes_release(cluster: Cluster) -> None:
    await_releases(cluster, names(cluster), number_of(THIS))
    assert cluster.ask("cluster")["active_format"] == 5 == int(number_of(THIS).split(".")[1])
    assert cluster.ask("upgrade", "finish")["active_format"] == 5 and markers(cluster) == {"format-5"}

    def shows_them() -> bool:
        metrics = cluster.request("GET", "/metrics", via=cluster.ask("cluster")["coordinator"]).body.decode()
        return ("farsolve_active_format 5" in metrics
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
        assert cluster.ask("upgrade", "finish", wait=True, timeout=120)["active_format"] == 5
        solve_one_more_and_read_all()
        cluster.stop(*names(cluster))
        for node in cluster.nodes():
            refusal = Running(earlier, "node", "--config", node.config).wait()
            assert refusal.code == 2 and "is in data format 5" in refusal.stderr

        cluster.wipe("worker2")
        cluster.restart(*(name for name in names(cluster) if name != "worker2"))
        start_on(earlier, cluster, "worker2")
        await_log(cluster, "worker2", "etcd is in data format 5")
