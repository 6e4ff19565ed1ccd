"""Jobs that could take workers with them."""

import os
import signal
from pathlib import Path

import pytest
from common import Example, NewCluster

from farsolve_lab import holds, wait_until


def test_a_job_that_crashes_its_coordinators_stops_only_the_first(new_cluster: NewCluster,
                                                                  example: Example) -> None:
    cluster, system = new_cluster(workers=4, rtt_ms=0), example("random", 300)

    def live() -> set[str]:
        return {node["name"] for node in cluster.ask("cluster")["nodes"] if node["state"] == "live"}

    holds.hold("deadly", "refining")
    cluster.submit(system, id="deadly", method="dense", panel_width=32)
    pids = {node.name: node.pid for node in cluster.nodes("worker")}
    victims = []
    for crash in (signal.SIGSEGV, signal.SIGSEGV, signal.SIGABRT):
        victims.append(holds.await_coordinator("deadly"))
        pid = pids[victims[-1]]
        assert pid
        threads = {path.name for path in Path(f"/proc/{pid}/task").iterdir()} - {str(pid)}
        holds.hold("deadly", "refining")
        os.kill(pid, crash)
        wait_until(lambda: not any(Path(f"/proc/{pid}/task/{one}").exists() for one in threads), "the crash")
    holds.release("deadly")
    wait_until(lambda: live() >= set(pids) - {victims[0]}, "the later victims to be back", 60)
    cluster.finish("deadly", system)
    cluster.solve(example("random", 200))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a process that is killed cannot start again")
def test_a_job_whose_coordinators_the_kernel_kills_leaves_most_workers(new_cluster: NewCluster,
                                                                       example: Example) -> None:
    cluster = new_cluster(workers=4, rtt_ms=0)
    holds.hold("greedy", "refining")
    cluster.submit(example("random", 300), id="greedy", method="dense", panel_width=32)
    for _ in range(2):
        victim = holds.await_coordinator("greedy")
        holds.hold("greedy", "refining")
        cluster.kill(victim)
    assert sum(bool(node.pid) for node in cluster.nodes("worker")) > 2


def test_skeleton_rounds_on_the_largest_tiles_keep_within_the_memory(new_cluster: NewCluster,
                                                                     example: Example) -> None:
    """Nothing compresses, so a host's rows and columns are as large as those of any job that has rounds."""
    cluster = new_cluster(workers=4, rtt_ms=0, memory_cap_mb=420, settings={"skeleton_from_n": 1})
    processes = [worker.pid for worker in cluster.nodes("worker")]

    def logs() -> str:
        return "".join(log.read_text() for log in cluster.folder.glob("logs/worker*.log"))

    with holds.held("large", 0):
        cluster.submit(example("random", 5000), id="large", method="low-rank")
        wait_until(lambda: "Skeleton rounds would" in logs(), "the rounds to end", 600)
        assert "Skeleton rounds would eliminate too little" in logs()
        assert cluster.ask("status", "large")["recoveries"] == []
        assert [worker.pid for worker in cluster.nodes("worker")] == processes
