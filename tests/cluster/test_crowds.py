"""A crowd of senders is made to wait, and never costs the quorum."""

import hashlib
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from common import NewCluster

from farsolve_lab import Cluster, Json, issued, wait_until


def send_all_at_once(cluster: Cluster, senders: int, n: int) -> None:
    """Each opens the same upload and puts a part, as a program on another machine would."""
    a, run, workers = np.random.default_rng(1).standard_normal((n, n)), issued("job"), cluster.workers()
    start = threading.Barrier(senders)

    def send(number: int) -> None:
        def put(target: str, body: bytes | Json) -> Json:
            def once() -> list[Json]:
                reply = cluster.request("PUT", target, body, via=workers[number % len(workers)])
                assert reply.status in (200, 503) and b"quorum" not in reply.body, reply.body
                return [reply.json] if reply.status == 200 else []

            return wait_until(once, "a sender's turn", timeout_s=300, every_s=1)[0]

        start.wait()
        height = put("/v1/jobs/job", {"n": n, "run": run})["rows_per_part"]
        part = number % -(-n // height)
        rows = a[part * height:][:height].tobytes()
        put(f"/v1/jobs/job/matrix/{part}?run={run}&n={n}&sha256={hashlib.sha256(rows).hexdigest()}", rows)

    with ThreadPoolExecutor(senders) as threads:
        sending = [threads.submit(send, number) for number in range(senders)]
        while not all(each.done() for each in sending):
            cluster.ask("list")
    for each in sending:
        each.result()


@pytest.mark.usefixtures("many_descriptors")
def test_a_thousand_senders_of_one_matrix_cost_no_quorum(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=16)
    send_all_at_once(cluster, 1000, 500)
    cluster.watch("job", lambda job: job["fraction"] == 1)
