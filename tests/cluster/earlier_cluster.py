"""The disks of a cluster that an earlier release ran, and was killed on. As root, this writes them again:

    export FARSOLVE_PROGRAM=<its program> PYTHONPATH=lab/python
    /usr/bin/python3 tests/cluster/earlier_cluster.py <commit>
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

from farsolve_lab import Cluster, System

ARCHIVES = Path(__file__).with_name("earlier")
WORKERS = 8


def system_of(job: str, folder: Path) -> System:
    """Its entries are small whole numbers, so that the archive is small too."""
    n, seed = 130, sum(job.encode())
    i, j = np.ogrid[:n, :n]
    a = (i * i * j + 3 * j * j + seed * i) % 7 - 3 + 40.0 * (i == (j + seed) % n)
    return System.of(folder / job, a, 1.0 + np.arange(n) % 5)


def write(archive: Path, scratch: Path) -> None:
    with Cluster(scratch / "cluster") as cluster:
        cluster.up(workers=WORKERS)
        ann = cluster.add_user("ann")
        results = {f"{owner}/{job}": user.solve(system_of(job, scratch), id=job)["result_sha256"]
                   for owner, user, job in [("admin", cluster, "solved"), ("ann", ann, "hers")]}
        cluster.solve(system_of("deleted", scratch), id="deleted")
        cluster.ask("delete", "deleted")
        cluster.submit(system_of("cancelled", scratch), id="cancelled", panel_width=1)
        cluster.run("cancel", "cancelled")
        lender = system_of("lender", scratch)
        cluster.solve(lender, id="lender")
        cluster.ask("submit", lender.b, matrix_of="lender", id="case", precision="fp64", panel_width=1)
        cluster.ask("delete", "lender")
        cluster.submit(system_of("unfinished", scratch), id="unfinished", panel_width=1)
        cluster.watch("unfinished", lambda job: job["checkpoint_step"] > 0)
        assert cluster.status("unfinished")["state"] == "running"
        assert cluster.status("case")["state"] in ("queued", "running")
        cluster.kill(*cluster.workers(), *cluster.voters())
    (cluster.folder / "results.json").write_text(json.dumps(results))
    subprocess.run(["tar", "--create", "--xz", "--sparse", "--exclude=*.run", "--file", archive,
                    "--directory", cluster.folder, "data", "results.json"], check=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        write(ARCHIVES / f"{sys.argv[1]}.tar.xz", Path(temporary))
