"""The batch script for Slurm. The test plays Slurm's part: it sends the signal that the script asks for."""

import os
import re
import signal
import subprocess
from contextlib import suppress

from common import ROOT, Example, NewCluster

from farsolve_lab import wait_until

SCRIPT = ROOT / "deploy/slurm/worker.sbatch"


def test_a_worker_whose_time_is_nearly_up_drains_stops_and_is_removed(new_cluster: NewCluster,
                                                                      example: Example) -> None:
    cluster = new_cluster(workers=5)
    worker, system = cluster.node("worker2"), example("dam", 300)
    [warning] = re.findall(r"^#SBATCH --signal=B:(\w+)@", SCRIPT.read_text(), re.MULTILINE)
    environment = {"FARSOLVE_CONFIG": str(cluster.config), "PATH": f"{cluster.program.parent}:/usr/bin:/bin"}
    cluster.stop(worker.name)
    with subprocess.Popen(cluster.inside(worker.site, [SCRIPT, worker.config]), env=os.environ | environment,
                          start_new_session=True, stdout=subprocess.PIPE, text=True) as batch:
        try:
            wait_until(lambda: cluster.run("list", via=worker.name, timeout=5).code == 0, "it to answer")
            wait_until(lambda: all(node["live"] for node in cluster.ask("cluster")["nodes"]), "it to join")
            job = cluster.submit(system, keep="1h")
            batch.send_signal(signal.Signals[f"SIG{warning}"])
            said = batch.communicate(timeout=600)[0]
        finally:
            with suppress(ProcessLookupError):
                os.killpg(batch.pid, signal.SIGKILL)
    assert batch.returncode == 0 and re.search("(?s)worker2 is drained.*worker2 is removed", said)
    assert worker.name not in [node["name"] for node in cluster.ask("cluster")["nodes"]]
    assert cluster.finish(job["id"], system)["matrix"]["stored"]
