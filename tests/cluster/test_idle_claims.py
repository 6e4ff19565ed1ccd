"""Room that an upload has claimed, and does not use."""

import threading
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256

import numpy as np
from common import Example, NewCluster

from farsolve_lab import wait_until


def test_an_abandoned_upload_gives_way_before_any_cache(new_cluster: NewCluster, example: Example) -> None:
    """The second upload fits the disks, but not beside the claim of the first, which has sent nothing."""
    cluster = new_cluster(workers=4, rtt_ms=0, settings={"upload_expiry_s": 4, "disk_mb": 900})
    system, other = example("random", 300), cluster.add_user("other")
    cluster.solve(system, id="cached")
    assert other.request("PUT", "/v1/jobs/abandoned", {"n": 11_600}).status == 200
    assert other.request("PUT", "/v1/jobs/clock", {"n": 2}).status == 200
    wait_until(lambda: other.request("GET", "/v1/jobs/clock").status == 404, "a later upload to expire")

    wait_until(lambda: cluster.request("PUT", "/v1/jobs/newcomer", {"n": 9000}).status == 200, "its room",
               every_s=0.5)
    load_case = cluster.run("solve", system.b, matrix_of="cached", output=system.x)
    assert load_case.code == 0, load_case.stderr


def test_a_load_case_holds_its_matrix_while_one_part_of_b_crawls_in(new_cluster: NewCluster,
                                                                    example: Example) -> None:
    """The matrix of the load case that sends is the older cache, and so would be the first to go."""
    n, rhs_count, piece = 1000, 500, 4096
    cluster = new_cluster(workers=4, rtt_ms=0, settings={"disk_mb": 50})
    system, b = example("random", n), np.ones((n, rhs_count)).tobytes()
    digest, is_over = sha256(b).hexdigest(), threading.Event()
    load_case = {"n": n, "rhs_count": rhs_count, "matrix_of": "in-use"}
    cluster.solve(system, id="in-use"), cluster.solve(system, id="unused")

    def send_slowly() -> None:
        with cluster.connect() as line:
            target = f"/v1/jobs/sending/rhs/0?n={n}&rhs_count={rhs_count}&sha256={digest}"
            line.sendall(f"PUT {target} HTTP/1.1\r\nAuthorization: Bearer {cluster.token}\r\n"
                         f"Content-Length: {len(b)}\r\n\r\n".encode())
            for offset in range(0, len(b), piece):
                line.sendall(b[offset:offset + piece])
                if is_over.wait(0.25):
                    return

    def one_has_let_go() -> bool:
        return any(b"node.idle_load_case_released" in
                   cluster.request("GET", "/metrics?scope=worker", via=worker).body
                   for worker in cluster.workers())

    wait_until(lambda: cluster.request("PUT", "/v1/jobs/sending", load_case).status != 503,
               "a new cluster to have the records of its matrices")
    assert cluster.request("PUT", "/v1/jobs/sending", load_case).status == 200
    with ThreadPoolExecutor(1) as pool:
        sender = pool.submit(send_slowly)
        try:
            assert cluster.request("PUT", "/v1/jobs/idle", {"n": n, "matrix_of": "unused"}).status == 200
            wait_until(one_has_let_go, "the idle load case to let go", timeout_s=120, every_s=1)
            for number in range(30):
                if not cluster.status("unused")["matrix"]["stored"]:
                    break
                cluster.solve(system, id=f"later{number}", timeout=120)
            stored = [cluster.status(name)["matrix"]["stored"] for name in ("in-use", "unused")]
            assert stored == [True, False]
        finally:
            is_over.set()
        sender.result()
