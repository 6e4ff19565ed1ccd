"""The batch script for Slurm. The test plays Slurm's part: it sends the signal that the script asks for."""

import os
import re
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import pytest
from common import ROOT, Example, NewCluster

from farsolve_lab import Cluster, wait_until

SCRIPT = ROOT / "deploy/slurm/worker.sbatch"


@contextmanager
def allocation(cluster: Cluster, name: str) -> Iterator[subprocess.Popen[str]]:
    worker = cluster.node(name)
    environment = {"FARSOLVE_CONFIG": str(cluster.config), "PATH": f"{cluster.program.parent}:/usr/bin:/bin"}
    cluster.stop(name)
    with subprocess.Popen(cluster.inside(worker.site, [SCRIPT, worker.config]), env=os.environ | environment,
                          start_new_session=True, stdout=subprocess.PIPE, text=True) as batch:
        try:
            wait_until(lambda: cluster.run("list", via=name, timeout=5).code == 0, "it to answer")
            wait_until(lambda: all(node["live"] for node in cluster.ask("cluster")["nodes"]), "it to join")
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
    for via in set(cluster.workers()) - {"worker2"}:  # each hears of it at its next look
        wait_until(lambda: all(one["name"] != "worker2" for one in cluster.ask("cluster", via=via)["nodes"]),
                   "the removal", timeout_s=30)
    assert cluster.finish(job["id"], system)["matrix"]["stored"]


def test_a_worker_that_was_ended_in_its_drain_works_in_its_next_allocation(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=5)
    cluster.ask("drain", "worker2")
    with allocation(cluster, "worker2"):
        wait_until(lambda: all(node["state"] == "live" for node in cluster.ask("cluster")["nodes"]),
                   "it to be back at work")
