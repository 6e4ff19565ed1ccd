"""The batch script for Slurm. The test plays Slurm's part: it sends the signal that the script asks for."""

import os
import re
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from common import ROOT, Example, NewCluster

from farsolve_lab import Cluster, wait_until

SCRIPT = ROOT / "deploy/slurm/worker.sbatch"


def states(cluster: Cluster) -> list[str]:
    return [node["state"] for node in cluster.ask("cluster")["nodes"]]


def is_draining(batch: subprocess.Popen[str]) -> bool:
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if os.getpgid(int(process.name)) == batch.pid and b"--wait" in (process / "cmdline").read_bytes():
                return True
    return False


@contextmanager
def allocation(cluster: Cluster, name: str, others_down: int = 0) -> Iterator[subprocess.Popen[str]]:
    worker = cluster.node(name)
    environment = {"FARSOLVE_CONFIG": str(cluster.config), "PATH": f"{cluster.program.parent}:/usr/bin:/bin"}
    cluster.stop(name)
    with subprocess.Popen(cluster.inside(worker.site, [SCRIPT, worker.config]), env=os.environ | environment,
                          start_new_session=True, stdout=subprocess.PIPE, text=True) as batch:
        try:
            wait_until(lambda: cluster.run("list", via=name, timeout=5).code == 0, "it to answer")
            wait_until(lambda: states(cluster).count("down") == others_down, "it to join")
            yield batch
        finally:
            with suppress(ProcessLookupError):
                os.killpg(batch.pid, signal.SIGKILL)


@pytest.mark.parametrize("preempted", [False, True])
def test_a_worker_whose_time_is_nearly_up_drains_stops_and_is_removed(
        new_cluster: NewCluster, example: Example, preempted: bool) -> None:
    cluster, system = new_cluster(workers=5), example("dam", 300)
    [warning] = re.findall(r"^#SBATCH --signal=B:(\w+)@", SCRIPT.read_text(), re.MULTILINE)
    with allocation(cluster, "worker2") as batch:
        job = cluster.submit(system, keep="1h")
        if preempted:
            os.killpg(batch.pid, signal.SIGTERM)
        else:
            batch.send_signal(signal.Signals[f"SIG{warning}"])
        said = batch.communicate(timeout=600)[0]
    assert batch.returncode == 0 and re.search("(?s)worker2 is drained.*worker2 is removed", said)
    for via in set(cluster.workers()) - {"worker2"}:
        assert "worker2" not in [node["name"] for node in cluster.ask("cluster", via=via)["nodes"]]
    assert cluster.finish(job["id"], system)["matrix"]["stored"]


def test_a_worker_that_was_ended_in_its_drain_works_in_its_next_allocation(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=5)
    cluster.ask("drain", "worker2")
    with allocation(cluster, "worker2"):
        wait_until(lambda: all(node["state"] == "live" for node in cluster.ask("cluster")["nodes"]),
                   "it to be back at work")


def test_a_worker_starts_though_the_cluster_cannot_serve_without_it(
        new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(workers=5)
    cluster.stop("worker2", "worker3", "worker4")
    wait_until(lambda: states(cluster).count("down") == 3, "most workers to be down")
    with allocation(cluster, "worker2", others_down=2):
        cluster.solve(example("random", 50))


def test_a_drain_goes_on_after_a_preemption(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=5)
    with allocation(cluster, "worker2") as batch:
        assert batch.stdout and "back at work" in batch.stdout.readline()
        cluster.pause(*cluster.voters())  # so that the drain cannot end first
        batch.send_signal(signal.SIGUSR1)
        wait_until(lambda: is_draining(batch), "the drain to begin")
        os.killpg(batch.pid, signal.SIGTERM)
        cluster.resume(*cluster.voters())
        said = batch.communicate(timeout=600)[0]
    assert batch.returncode == 0 and re.search("(?s)worker2 is drained.*worker2 is removed", said)
