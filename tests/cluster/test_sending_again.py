"""What a committed job takes when it is sent its matrix again."""

import hashlib
import struct
from pathlib import Path

import numpy as np
import pytest
from common import NewCluster, read_live_files

from farsolve_lab import System, wait_until


@pytest.mark.parametrize("came_in_pieces", [True, False])
def test_a_matrix_that_is_sent_again_in_pieces_keeps_to_the_quota(new_cluster: NewCluster, scratch: Path,
                                                                  came_in_pieces: bool) -> None:
    n = 750
    cluster = new_cluster(workers=4)
    ann = cluster.add_user("ann", max_stored_gb=0.005)
    a = np.random.default_rng(1).standard_normal((n, n))
    system = System.of(scratch, a, np.ones(n))
    run = ann.run("begin", "job").checked().stdout.strip()
    height = ann.request("PUT", "/v1/jobs/job", {"n": n, "run": run}).json["rows_per_part"]
    split = 7 if came_in_pieces else height
    for first, rows in ((0, a[:split]), (split, a[split:])):
        np.save(scratch / "rows.npy", rows)
        ann.ask("upload", scratch / "rows.npy", id="job", n=n, run=run, first_row=first)
    ann.ask("commit", "job", system.b, run=run, keep="none")
    ann.finish("job", system)

    def has_some_rows(folder: str) -> bool:
        files = read_live_files(Path(folder), "store/*.segment").values()
        return any(row.tobytes() in file for file in files for row in a[::height])

    # Pieces that contradict a stored part are refused for that.
    wait_until(lambda: not any(has_some_rows(node.data_dir) for node in cluster.nodes("worker")),
               "the matrix to be erased", every_s=0.5)
    wait_until(lambda: ann.request("POST", "/v1/jobs/job/pin?keep=1d&can_send=1").json["takes_parts"],
               "the job to ask for its matrix")

    def all_but_the_last_column(value: float) -> bytes:
        shapes = [(first, min(height, n - first)) for first in range(height, n, height)]
        records = [struct.pack("<7q", first, rows, 0, n - 1, n - 1, n - 1, 0)
                   + np.full(rows * (n - 1), value).tobytes() for first, rows in shapes]
        return b"".join(hashlib.sha256(record).digest() + record for record in records)

    target = f"/v1/jobs/job/pieces?n={n}&run={run}"
    replies = [ann.request("PUT", target, all_but_the_last_column(np.pi + k)) for k in range(8)]
    assert replies[0].status == 200, replies[0].body
    # Three times the matrix, and the two requests that show it.
    assert sum(reply.status == 200 for reply in replies) <= 5
