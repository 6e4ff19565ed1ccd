"""Jobs on workers that the kernel holds to the memory which they were admitted for."""

import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from common import NewCluster
from preloading import BUILT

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


def test_uploads_beside_a_dense_job_keep_a_worker_within_its_memory(new_cluster: NewCluster,
                                                                    scratch: Path) -> None:
    """Slow disks fill the uploads' queues, and slow kernels make the job last."""
    n, survivors = 6000, ["worker2", "worker4", "worker6", "worker7"]
    reserved_mb = int((1.25 * 8 * n * n / len(survivors) + 370e6) / 2**20)
    system = System.of(scratch / "system", np.diag(np.full(n, 2.0)), np.ones(n))
    cluster = new_cluster(workers=7, settings={"memory_mb": reserved_mb, "own_kernels": 0})
    users = [cluster.add_user(f"user{number}") for number in range(5)]
    cluster.restart(*survivors, environment={"LD_PRELOAD": BUILT / "slow_calls.so"})
    cluster.kill("worker1", "worker3", "worker5")
    files = [Path(f"/proc/{cluster.node(name).pid}/status") for name in survivors]

    def fullest_mb() -> int:
        lines = [line.split() for file in files for line in file.read_text().splitlines()]
        return max(int(words[1]) for words in lines if words[0] == "RssAnon:") // 1024

    cluster.submit(system, id="running", method="dense", precision="fp64", panel_width=1024)
    cluster.watch("running", lambda job: job["phase"] == "factoring", timeout_s=300)
    with ExitStack() as at_the_end:
        uploads = [user.start("submit", system.a, system.b, id="other", method="dense") for user in users]
        for upload in uploads:
            at_the_end.callback(upload.kill)
        while not all(upload.done for upload in uploads):
            assert fullest_mb() <= reserved_mb
            time.sleep(0.02)
        assert [upload.wait().code for upload in uploads] == [0] * len(users)
