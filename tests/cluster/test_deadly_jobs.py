"""Jobs that could take workers with them."""

import os
import re
import signal
from pathlib import Path

import pytest
from common import Example, NewCluster
from test_computed import commit

from farsolve_lab import Cluster, holds, wait_until
from farsolve_lab.cluster import Node
from farsolve_lab.processes import children_of


def crash_together(workers: list[Node], crash: int) -> None:
    before = [worker.own_restarts() for worker in workers]
    for worker in workers:
        assert worker.pid
        os.kill(worker.pid, crash)
    wait_until(lambda: all(one.own_restarts() > count for one, count in zip(workers, before)), "the restarts")


def decoys_of(cluster: Cluster, worker: Node) -> set[int]:
    return {decoy for maker in children_of(cluster.info()["keeper_pid"])
            if Path(f"/proc/{maker}/cmdline").read_text().startswith("oom-decoy")
            and os.getpgid(maker) == worker.pid for decoy in children_of(maker)}


def anonymous_mb(pid: int | None) -> float:
    _, resident, of_files = map(int, Path(f"/proc/{pid}/statm").read_text().split()[:3])
    return (resident - of_files) * os.sysconf("SC_PAGE_SIZE") / 2**20


def test_a_job_that_crashes_its_coordinators_stops_none(new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(workers=4, rtt_ms=0, may_crash=True), example("random", 300)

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
    wait_until(lambda: live() >= set(pids), "the victims to be back", 60)
    cluster.finish("deadly", system)
    cluster.solve(example("random", 200))


def test_a_worker_that_crashes_after_an_attempt_starts_again(new_cluster: NewCluster,
                                                             example: Example) -> None:
    cluster, system = new_cluster(workers=4, rtt_ms=0, may_crash=True), example("random", 1500)
    cluster.submit(system, id="over", method="dense", panel_width=32)
    cluster.finish("over", system)
    workers = cluster.nodes("worker")
    crash_together(workers, signal.SIGSEGV)
    cluster.solve(example("random", 200))
    assert cluster.nodes("worker") == workers


def crash_each_epoch(cluster: Cluster, crash: int, epochs: int) -> None:
    workers = cluster.nodes("worker")

    def has_failed() -> bool:
        return bool(cluster.ask("status", "deadly")["state"] == "failed")

    for _ in range(epochs):
        wait_until(lambda: holds.coordinator_at_hold("deadly") or has_failed(), "another epoch", 300)
        if has_failed():
            break
        coordinator = cluster.node(holds.await_coordinator("deadly"))
        holds.hold("deadly", "loading")
        # One that was too slow to start has no part in this epoch, so the job cannot crash it.
        has_all = re.findall(r"Attempt 1, (\d+) workers", Path(coordinator.log).read_text())[-1] == "4"
        others = [other for other in workers if has_all and other != coordinator]
        crash_together([coordinator, *others], crash)


def test_aborts_from_outside_fail_no_job(new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(workers=4, rtt_ms=0, may_crash=True), example("random", 1500)
    holds.hold("deadly", "loading")
    cluster.submit(system, id="deadly", method="dense", panel_width=32)
    crash_each_epoch(cluster, signal.SIGABRT, 8)
    holds.release("deadly")
    cluster.finish("deadly", system)


def test_a_job_that_crashes_its_workers_fails_and_stops_none(new_cluster: NewCluster,
                                                             example: Example) -> None:
    cluster = new_cluster(workers=4, rtt_ms=0, may_crash=True)
    workers = cluster.nodes("worker")
    holds.hold("deadly", "loading")
    cluster.submit(example("random", 1500), id="deadly", method="dense", panel_width=32)
    crash_each_epoch(cluster, signal.SIGSEGV, 8)
    assert "have crashed or run out of memory" in cluster.ask("status", "deadly")["reason"]
    assert cluster.nodes("worker") == workers
    cluster.solve(example("random", 200))


@pytest.mark.skipif(os.geteuid() != 0, reason="a cap on memory needs root")
def test_a_full_worker_starts_again_when_the_kernel_takes_its_decoy(new_cluster: NewCluster,
                                                                    example: Example) -> None:
    """The test kills the decoys in the kernel's place, or it would be a race with the kernel's next kill."""
    cluster = new_cluster(workers=4, rtt_ms=0, may_crash=True, memory_cap_mb=700,
                          settings={"memory_mb": 4000})
    if reason := cluster.info()["not_emulated"].get("the kernel's limit on each worker's memory"):
        pytest.skip(reason)
    workers = cluster.nodes("worker")
    first = {decoy for worker in workers for decoy in decoys_of(cluster, worker)}
    assert len(first) == len(workers)
    for decoy in first:  # an idle worker only gets another
        os.kill(decoy, signal.SIGKILL)
    wait_until(lambda: all(decoys_of(cluster, worker) - first for worker in workers), "new decoys", 120)
    assert not any(worker.own_restarts() for worker in workers)
    holds.hold("greedy", 0)
    assert commit(cluster, "greedy", "14500 real", method="dense", precision="fp64").status == 200
    cluster.watch("greedy", lambda job: job.get("phase") == "factoring", timeout_s=300)
    wait_until(lambda: any(anonymous_mb(worker.pid) > 370 for worker in workers), "a full worker", 300)
    victim = max(workers, key=lambda worker: anonymous_mb(worker.pid))
    (decoy,) = decoys_of(cluster, victim)
    assert Path(f"/proc/{decoy}/oom_score_adj").read_text() == "1000\n"
    os.kill(decoy, signal.SIGKILL)
    wait_until(victim.own_restarts, "the restart")
    cluster.ask("cancel", "greedy")
    cluster.solve(example("random", 200))
    assert cluster.nodes("worker") == workers


def test_a_worker_with_little_of_its_hosts_memory_outlives_its_decoy(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, rtt_ms=0, settings={"memory_mb": 800})
    workers = cluster.nodes("worker")
    holds.hold("large", 0)
    assert commit(cluster, "large", "13600 real", method="dense", precision="fp64").status == 200
    wait_until(lambda: any(anonymous_mb(worker.pid) > 800 / 2 for worker in workers), "a busy worker", 300)
    busy = max(workers, key=lambda worker: anonymous_mb(worker.pid))
    (decoy,) = decoys_of(cluster, busy)
    os.kill(decoy, signal.SIGKILL)
    wait_until(lambda: decoys_of(cluster, busy) - {decoy}, "another decoy")
    assert not busy.own_restarts()
    cluster.ask("cancel", "large")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a process that is killed cannot start again")
def test_a_job_whose_coordinators_the_kernel_kills_leaves_most_workers(new_cluster: NewCluster,
                                                                       example: Example) -> None:
    """Together with their decoys."""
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
