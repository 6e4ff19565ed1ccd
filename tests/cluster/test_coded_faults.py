"""Slabs that are lost before the acknowledgement are sent again, and none is lost after it."""

import re
from pathlib import Path

import pytest
from common import TAKEN, Example, NewCluster

from farsolve_lab import Cluster, wait_until
from farsolve_lab.holds import await_coordinator, hold, release

N = 1600  # several strips
DEFERRING = {"defer_parity_from_n": 0, "low_rank_from_n": 0}
pytestmark = pytest.mark.wan


def test_the_wipe_of_a_minority_during_a_coded_upload_and_of_another_after_it_loses_nothing(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(settings=DEFERRING), example("dam", N)
    hold("job", "last-slab")
    client = cluster.start("submit", system.a, system.b, id="job", coding="coded", keep="1h")
    home = await_coordinator("job")
    cluster.watch("job", lambda job: 0 < job["fraction"] < 1)
    others = [node.name for node in cluster.nodes("worker") if node.name != home]
    cluster.wipe(home, *others[:2])
    cluster.restart(home, *others[:2])
    release("job")
    assert client.wait().code == 0
    cluster.wipe(*others[-3:])
    cluster.finish("job", system)

    job = cluster.status("job")
    matrix, seconds = job["matrix"], job["seconds"]
    assert matrix["coded"] and matrix["raw_bytes"] == 8 * N * N
    assert 0 < matrix["stored_bytes"] < 0.9 * matrix["raw_bytes"] and matrix["sent_bytes"] > 0
    assert 0 < seconds["after_last_byte"] < seconds["answered"]
    assert "without loss" in cluster.run("status", "job").stdout
    assert cluster.ask("estimate", N)["coded_share"] == matrix["stored_bytes"] / matrix["raw_bytes"]
    cluster.ask("solve", system.b, "-o", system.x, matrix_of="job")
    system.check()


def test_a_load_case_that_has_lost_a_coded_matrix_and_its_cut_takes_them_again_under_its_own_id(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, system, other = new_cluster(workers=4), example("dam", 900), example("dam", 900, seed=2)
    cluster.solve(system, id="base", coding="coded")
    hold("case", "refining")
    cluster.ask("submit", system.b, matrix_of="base", id="case")
    await_coordinator("case")
    cluster.wipe(*cluster.workers())
    release("case")
    cluster.restart(*cluster.workers())
    cluster.watch("case", lambda job: "Submit the same A" in (job["reason"] or ""))
    assert cluster.run("submit", other.a, system.b, id="case").code == TAKEN
    cluster.solve(system, id="case")


def test_a_backup_that_lacks_a_coded_matrix_brings_back_its_proof_and_with_that_its_cut(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    lost, system = new_cluster(workers=3, sites=3, rtt_ms=0), example("dam", 900)
    lost.solve(system, id="job", coding="coded")
    lost.watch("job", lambda job: job["acknowledged"])
    cut = lost.request("GET", "/v1/jobs/job/cut")
    assert cut.status == 200 and lost.ask("backup", scratch / "backup")["pinned"] == 0
    lost.down()
    cluster = new_cluster(workers=3, sites=3, rtt_ms=0)
    cluster.ask("restore", scratch / "backup")
    assert not cluster.status("job")["matrix"]["stored"]
    assert cluster.request("GET", "/v1/jobs/job/cut").body == cut.body


def pair_without(cluster: Cluster, coordinator: str) -> list[str]:
    """Two workers that hold the same strips, once the second copies are made. Empty until then."""
    stored = {node.name: b"".join(file.read_bytes() for file in Path(node.data_dir).glob("store/*.segment"))
              .rstrip(b"\0") for node in cluster.nodes("worker")}

    def shared(one: str, other: str) -> int:
        own = stored[one]
        samples = [own[at:at + 64] for at in range(1000, len(own), max(1, len(own) // 12))]
        return sum(sample in stored[other] for sample in samples if len(set(sample)) > 30)

    def twin_of(name: str) -> str:
        return max(stored.keys() - {name}, key=lambda other: shared(name, other))

    one = max(stored.keys() - {coordinator, twin_of(coordinator)}, key=lambda name: len(stored[name]))
    return [one, twin_of(one)] if shared(one, twin_of(one)) > 2 else []


def test_a_job_is_not_paused_while_its_lost_slabs_arrive_over_a_slow_line(new_cluster: NewCluster,
                                                                          example: Example) -> None:
    cluster = new_cluster(workers=8, rtt_ms=2, settings={"defer_parity_from_n": 0})
    model = example("dam", 5000)
    hold("job", "loading")
    client = cluster.start("solve", model.a, model.b, id="job", coding="coded", output=model.x)
    coordinator = await_coordinator("job")
    pair = wait_until(lambda: pair_without(cluster, coordinator), "the second copies")
    cluster.local("shape", client_mbit=3)
    cluster.wipe(*pair)
    release("job")
    cluster.restart(*pair)

    def story() -> str:
        return cluster.run("logs", "job").stdout

    wait_until(lambda: re.search("still arriving|Paused", story()), "the patience to end", 90, 1)
    cluster.local("shape", client_mbit=0)
    assert client.wait().code == 0
    assert "Paused" not in story() and "are not sent again" not in story()
    model.check()
