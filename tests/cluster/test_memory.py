"""Jobs on workers that the kernel holds to the memory which they were admitted for."""

from pathlib import Path

import numpy as np
from common import NewCluster

from farsolve_lab import System


def test_wide_panels_are_narrowed_and_get_no_worker_killed(new_cluster: NewCluster, scratch: Path) -> None:
    n, workers = 6000, 4
    reserved_mb = int((1.25 * 16 * n * n / workers + 370e6) / 2**20)
    cluster = new_cluster(workers=workers, memory_cap_mb=reserved_mb + 10)
    system = System.of(scratch / "wide", np.diag(np.full(n, 2 + 1j)), np.ones(n, dtype=np.complex128))
    processes = [worker.pid for worker in cluster.nodes("worker")]
    cluster.submit(system, id="wide", precision="fp64", panel_width=1024)
    job = cluster.watch("wide", lambda job: job["recoveries"] or job["state"] == "solved", timeout_s=600)
    assert [worker.pid for worker in cluster.nodes("worker")] == processes
    assert (job["state"], job["recoveries"]) == ("solved", [])
    assert job["attempts"][0]["panel_width"] < 1024
