"""One node's old disk, or its failed query, does not decide what the cluster remembers."""

import json
import shutil
import tomllib
from pathlib import Path

from common import TAKEN, Example, NewCluster
from earlier_cluster import ARCHIVES, WORKERS, system_of
from preloading import BUILT

from farsolve_lab import Cluster, holds, wait_until


def test_a_second_upgrade_does_not_go_by_a_worker_that_only_the_first_one_had(scratch: Path) -> None:
    def await_service(via: str) -> None:
        wait_until(lambda: cluster.run("status", "cancelled", via=via, timeout=5).code == 0, via,
                   timeout_s=180)

    with Cluster(scratch / "cluster") as cluster:
        for folder in (cluster.folder, scratch / "copies"):
            folder.mkdir()
            shutil.unpack_archive(ARCHIVES / "35cd599.tar.xz", folder)
        cluster.up(workers=WORKERS)
        copied = cluster.nodes()
        cluster.ask("delete", "solved")
        cluster.add_worker("site4")
        await_service("worker9")
        everybody = cluster.voters() + cluster.workers()
        cluster.kill(*everybody)
        cluster.restart(*everybody)
        await_service("worker9")

        cluster.kill(*everybody)
        for node in copied:
            shutil.rmtree(node.data_dir)
            shutil.move(scratch / "copies/data" / node.name, node.data_dir)
        cluster.restart(*everybody)
        await_service("worker1")
        digest = json.loads((cluster.folder / "results.json").read_text())["admin/solved"]
        assert cluster.finish("solved", system_of("solved", scratch))["result_sha256"] == digest
        other = system_of("other", scratch)
        assert cluster.run("submit", other.a, other.b, id="solved").code == TAKEN


def test_voters_that_cannot_learn_their_free_space_keep_the_checkpoint(new_cluster: NewCluster,
                                                                       example: Example) -> None:
    cluster, system = new_cluster(workers=4), example("random", 600)
    with holds.held("job", 4):
        cluster.submit(system, id="job", panel_width=16)
        reached = cluster.watch("job", lambda job: job["checkpoint_step"] > 1)["checkpoint_step"]
        cluster.kill(*cluster.voters(), *cluster.workers())
        holds.hold("job", "loading")
        assert (BUILT / "unknown_space.so").exists(), "scripts/build all provides it"
        cluster.restart(*cluster.voters(), environment={"LD_PRELOAD": BUILT / "unknown_space.so"})
        cluster.restart(*cluster.workers())
        assert cluster.watch("job", lambda job: job["state"] == "running")["checkpoint_step"] >= reached
    cluster.finish("job", system)


def test_a_forced_recovery_needs_the_key_and_revives_no_token(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=5)
    lost, survivors = cluster.workers()[:3], cluster.workers()[3:]
    ann, bob = cluster.add_user("ann", admin=True), cluster.add_user("bob")
    cluster.stop(*survivors)
    cluster.ask("user", "remove", "ann")
    cluster.kill(*lost)
    cluster.wipe(*cluster.voters())
    cluster.restart(*cluster.voters(), *survivors)
    wait_until(lambda: "--without " + " ".join(lost) in cluster.run("recover", timeout=5).stderr,
               "the advice", timeout_s=180)
    node_key = cluster.folder / "node.key"
    node_key.write_text(tomllib.loads(Path(cluster.node(lost[0]).config).read_text())["tls"]["key"])
    for words in ["--force"], ["--without", *lost], ["--force", "--key", node_key]:
        refusal = ann.run("recover", *words, timeout=60)
        assert refusal.code == 5 and "ca.key" in refusal.stderr
    wait_until(lambda: cluster.run("recover", force=True, timeout=20).code == 0, "the recovery",
               timeout_s=180)
    assert ann.run("whoami", timeout=60).code == 5
    assert "token renew bob" in bob.run("whoami", timeout=60).stderr
    [token] = cluster.ask("token", "list", "bob")["tokens"]
    assert token["suspended"]
    cluster.ask("token", "renew", "bob", token["id"], expires="never")
    assert bob.ask("whoami")["name"] == "bob"


def test_one_voters_old_disk_does_not_vouch_for_a_majority_of_the_workers(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4)
    voters, absent = cluster.voters(), cluster.workers()[0]

    def cut_power_with_a_worker_lost() -> None:
        cluster.kill(*voters, *cluster.workers())
        cluster.restart(*voters, *cluster.workers()[1:])

    cluster.kill(voters[0], absent)
    cluster.wipe(*voters[1:])
    cluster.restart(*voters)
    for is_first in (True, False):
        wait_until(lambda: f"--without {absent}`" in cluster.run("recover", timeout=5).stderr, "the advice")
        assert cluster.run("list", timeout=5).code == 3
        cut_power_with_a_worker_lost() if is_first else cluster.restart(absent)
    wait_until(lambda: cluster.run("list", timeout=5).code == 0, "the recovery")
    cut_power_with_a_worker_lost()
    wait_until(lambda: cluster.run("list", timeout=5).code == 0, "a recovery without that worker")


def test_retired_workers_do_not_help_dead_ones_to_bring_an_old_state_back(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster, system = new_cluster(workers=8, rtt_ms=0), example("random", 40)
    voters, few = cluster.nodes("voter"), [cluster.workers(site)[0] for site in cluster.sites()[:3]]
    most = [name for name in cluster.workers() if name not in few]
    retired, dead = most[:2], most[2:]

    def live() -> set[str]:
        return {node["name"] for node in cluster.ask("cluster")["nodes"] if node["live"]}

    cluster.solve(system, id="earlier")
    cluster.kill(*cluster.voters())
    for voter in voters:
        shutil.copytree(voter.data_dir, scratch / voter.name, ignore=shutil.ignore_patterns("*.run"))
    cluster.restart(*cluster.voters())
    wait_until(lambda: cluster.run("status", "earlier", timeout=5).code == 0, "the cluster to serve")
    cluster.ask("drain", *retired, wait=True, timeout=120)
    cluster.stop(*retired)
    cluster.kill(*dead)
    wait_until(lambda: live().isdisjoint(most), "their absence", every_s=0.5)
    for name in most:
        cluster.run("remove", name, force=True, timeout=5)
    digest = cluster.solve(system, id="later", timeout=120)["result_sha256"]

    cluster.kill(*few, *cluster.voters())
    for voter in voters:
        shutil.rmtree(voter.data_dir)
        shutil.move(scratch / voter.name, voter.data_dir)
    cluster.restart(*cluster.voters(), *most)
    wait_until(lambda: "may have been removed" in cluster.run("recover", timeout=5).stderr, "the advice")
    assert cluster.run("status", "later", timeout=5).code == 3
    cluster.restart(*few)
    assert cluster.finish("later", system, timeout=120)["result_sha256"] == digest
