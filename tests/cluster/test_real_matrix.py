"""The main job on a matrix of Capytaine's: it loses workers and its sender, and is sent again otherwise."""

import subprocess
from pathlib import Path

import numpy as np
import pytest
from common import ROOT, TAKEN, Example, NewCluster

from farsolve_lab import Cluster, System
from farsolve_lab.holds import await_coordinator, hold, release

CAPYTAINE = ROOT / "build/capytaine/bin/python"
needs_capytaine = pytest.mark.skipif(not CAPYTAINE.exists(), reason="run scripts/install-conda capytaine")
# One pair of workers holds A until its answer.
ON_A_PAIR = {"defer_parity_from_n": 0, "low_rank_from_n": 0, "team_workers": 2, "upload_expiry_s": 300}


def floating_body(folder: Path) -> tuple[System, System]:
    """The same complex system of order 2,088, by rows and by columns."""
    subprocess.run([CAPYTAINE, ROOT / "tests/cluster/writers/floating_body.py", folder], check=True,
                   env={"HOME": str(folder), "OMP_NUM_THREADS": "2", "OPENBLAS_NUM_THREADS": "1"},
                   timeout=100)
    by_rows = System(folder)
    turned = np.asfortranarray(np.load(by_rows.a))
    return by_rows, System.of(folder / "by-columns", turned, np.load(by_rows.b))


def solve_and_compare(cluster: Cluster, system: System) -> None:
    cluster.solve(system, id="job", coding="coded")
    assert cluster.status("job")["matrix"]["coded"]
    x, capytaines = np.load(system.x), np.load(system.folder.parent / "sources.npy")
    for other in np.linalg.solve(np.load(system.a), np.load(system.b)), capytaines:
        assert np.abs(x - other).max() < 1e-10 * np.abs(other).max()


def lose_committed_input(cluster: Cluster, system: System, coding: str) -> None:
    """Its sender is killed while the job runs, and the pair that holds A is wiped."""
    def blocks() -> dict[str, int]:
        return {node.name: sum(file.stat().st_blocks for file in Path(node.data_dir).glob("store/*.segment"))
                for node in cluster.nodes("worker")}

    before = blocks()
    hold("job", "ordering")
    sender = cluster.start("submit", system.a, system.b, id="job", coding=coding, method="low-rank")
    await_coordinator("job")
    sender.kill()
    job, after = cluster.status("job"), blocks()
    assert not job["acknowledged"] and job["matrix"]["coded"] == (coding == "coded")
    pair = sorted(after, key=lambda name: before[name] - after[name])[:2]
    cluster.wipe(*pair)
    release("job")
    cluster.restart(*pair)
    job = cluster.watch("job", lambda job: job["state"] in ("uploading", "solved", "failed"), every_s=1)
    assert job["state"] == "uploading"


@needs_capytaine
def test_a_real_matrix_that_loses_a_worker_and_its_sender_on_the_way_is_sent_again_by_columns(
        new_cluster: NewCluster, scratch: Path) -> None:
    (by_rows, by_columns), cluster = floating_body(scratch), new_cluster(settings=ON_A_PAIR, rtt_ms=0)
    hold("job", "last-slab")
    sender = cluster.start("submit", by_rows.a, by_rows.b, id="job", coding="coded")
    home = await_coordinator("job")
    cluster.watch("job", lambda job: 0 < job["fraction"] < 1)
    sender.kill()
    cluster.wipe(home)
    release("job")
    assert not cluster.status("job")["acknowledged"]
    solve_and_compare(cluster, by_columns)


@needs_capytaine
def test_a_real_matrix_that_is_lost_with_its_sender_after_the_commit_is_sent_again_by_columns(
        new_cluster: NewCluster, scratch: Path) -> None:
    (by_rows, by_columns), cluster = floating_body(scratch), new_cluster(settings=ON_A_PAIR, rtt_ms=0)
    lose_committed_input(cluster, by_rows, "coded")
    solve_and_compare(cluster, by_columns)


@pytest.mark.parametrize("first, second", [("coded", "raw"), ("raw", "coded")])
def test_an_input_that_is_lost_before_its_acknowledgement_is_taken_in_the_other_form(
        new_cluster: NewCluster, example: Example, scratch: Path, first: str, second: str) -> None:
    system, cluster = example("dam", 1600), new_cluster(settings=ON_A_PAIR, rtt_ms=0)
    other = System.of(scratch / "other", 2 * np.load(system.a), np.load(system.b))
    lose_committed_input(cluster, system, first)
    assert cluster.run("submit", other.a, system.b, id="job", coding=second).code == TAKEN
    assert cluster.run("submit", system.a, system.b, id="job", coding=second, transpose=True).code == TAKEN
    cluster.solve(system, id="job", coding=second)
    cluster.solve(system, id="job", coding=first)
