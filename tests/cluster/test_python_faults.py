"""The Python package while workers die, links lie, and the user presses Ctrl-C."""

import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from common import NewCluster
from tap import Tap

import farsolve
from farsolve_lab import Cluster, wait_until
from farsolve_lab.system import Array

N = 640
A = np.random.default_rng(6).standard_normal((N, N))
B = np.random.default_rng(7).standard_normal(N)


def stored_parts(cluster: Cluster, job_id: str) -> int:
    reply = cluster.request("GET", f"/v1/jobs/{job_id}/parts")
    return len(reply.json["matrix"]) if reply.status == 200 else 0


def halves(cluster: Cluster, job_id: str, between: Callable[[], None]) -> Iterator[Array]:
    yield A[:N // 2]
    wait_until(lambda: stored_parts(cluster, job_id) == 16, "the first half to be stored")
    between()
    yield A[N // 2:]


def test_an_upload_outlives_a_killed_and_a_frozen_worker(new_cluster: NewCluster) -> None:
    cluster = new_cluster()

    def strike() -> None:
        cluster.kill("worker3")
        cluster.pause("worker6")

    x = farsolve.Client(cluster.config).solve(halves(cluster, "struck", strike), B, id="struck")
    assert np.allclose(A @ x, B)


def test_lost_parts_are_read_and_sent_again_but_never_mixed_with_others(
        new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, settings={"upload_expiry_s": 2})
    client = farsolve.Client(cluster.config)

    def expiring_once(job_id: str, second: Array) -> Callable[[], Iterator[Array]]:
        def expire() -> None:
            wait_until(lambda: cluster.request("GET", f"/v1/jobs/{job_id}").status == 404, "its expiry")

        passes = iter([halves(cluster, job_id, expire)])
        return lambda: next(passes, iter(second))

    with ThreadPoolExecutor() as pool:
        same = pool.submit(client.solve, expiring_once("same", A), B, id="same")
        other = pool.submit(client.solve, expiring_once("other", A + 1), B, id="other")
        once = pool.submit(client.solve, expiring_once("once", A)(), B, id="once")
    assert np.allclose(A @ same.result(), B)
    with pytest.raises(farsolve.InvalidInput, match="A changed while it was read"):
        other.result()
    with pytest.raises(farsolve.Unavailable, match="only once"):
        once.result()


def test_lost_parts_of_blocks_are_computed_again_but_never_mixed_with_others(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, settings={"upload_expiry_s": 2})
    client = farsolve.Client(cluster.config)
    a, b = np.kron(np.eye(3), A), np.tile(B, 3)  # too large to go in one request

    def solve_expiring_once(job_id: str, second: Array) -> Array:
        seen = np.zeros(len(a), bool)

        def f(rows: Array, cols: Array) -> Array:
            if seen.all():
                return second[rows]
            seen[rows] = True
            if seen.all():
                wait_until(lambda: stored_parts(cluster, job_id) > 0, "a part to be stored")
                wait_until(lambda: cluster.request("GET", f"/v1/jobs/{job_id}").status == 404, "its expiry")
            return a[rows]

        return client.solve(farsolve.Blocks(f, len(a)), b, id=job_id)

    with ThreadPoolExecutor() as pool:
        same, other = (pool.submit(solve_expiring_once, *case) for case in [("same", a), ("other", a + 1)])
    assert np.allclose(a @ same.result(), b)
    with pytest.raises(farsolve.InvalidInput, match="A changed while it was read"):
        other.result()


def test_a_wait_outlasts_the_loss_of_every_worker_and_a_submission_does_not(
        new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4)
    job = farsolve.Client(cluster.config).submit(A, B)
    cluster.kill(*cluster.workers())
    with ThreadPoolExecutor() as pool:
        x = pool.submit(job.result, 120)
        with pytest.raises(farsolve.Unavailable, match="no worker can be reached.*refused") as raised:
            farsolve.Client(cluster.config).solve(A, B)
        assert f"id={raised.value.job_id!r}" in raised.value.__notes__[0]
        cluster.restart(*cluster.workers())
    assert np.allclose(A @ x.result(), B)


def test_a_cluster_with_another_authority_is_told_nothing(cluster: Cluster, scratch: Path) -> None:
    (scratch / "inventory.toml").write_text('data_dir = "/data"\n[sites]\nonly = ["127.0.0.1"]')
    cluster.run("init", scratch / "inventory.toml", scratch).checked()
    config = scratch / "client.toml"
    config.write_text(config.read_text().replace("127.0.0.1:12000", cluster.node("worker1").api_address))
    with pytest.raises(farsolve.Unavailable, match="certificate is refused"):
        farsolve.Client(config).jobs()


INTERRUPTED = """
import signal, sys, threading, farsolve, numpy
signal.signal(signal.SIGINT, signal.default_int_handler)  # a shell's background jobs inherit it ignored
A = numpy.random.default_rng(6).standard_normal((640, 640))
B = numpy.random.default_rng(7).standard_normal(640)
def stalling():
    yield A[:320]
    threading.Event().wait()
farsolve.solve(stalling if sys.argv[2] == "upload" else A, B, id=sys.argv[1], panel_width=1)
"""


@pytest.mark.usefixtures("configured")
@pytest.mark.parametrize("during", ["upload", "wait"])
def test_ctrl_c_stops_the_client_keeps_the_work_and_says_how_to_go_on(cluster: Cluster, during: str) -> None:
    job_id = f"interrupted-{during}"
    with subprocess.Popen([sys.executable, "-c", INTERRUPTED, job_id, during], stderr=subprocess.PIPE,
                          text=True) as script:
        try:
            if during == "upload":
                wait_until(lambda: stored_parts(cluster, job_id) == 16, "half of the matrix")
            else:
                cluster.watch(job_id, lambda job: job["step"] > 0)
        finally:
            script.send_signal(signal.SIGINT)
        _, said = script.communicate(timeout=30)
    assert script.returncode == -signal.SIGINT
    assert (f"id='{job_id}'" if during == "upload" else f"attach('{job_id}')") in said
    job = farsolve.attach(job_id)
    assert job.status().state == ("uploading" if during == "upload" else "running")
    if during == "upload":
        assert np.allclose(A @ farsolve.solve(A, B, id=job_id), B)
    job.cancel()


def test_an_alarms_timeout_error_is_not_taken_for_a_silent_worker(scratch: Path) -> None:
    def ring(*_: object) -> None:
        raise TimeoutError("the alarm")

    def answer_only_health_checks(server: socket.socket) -> None:
        while True:
            with server.accept()[0] as caller, caller.makefile("rb") as request:
                is_health_check = b"/v1/health" in request.readline()
                while request.readline().strip():
                    pass
                if not is_health_check:
                    signal.pthread_kill(test_thread, signal.SIGUSR1)
                    request.read()
                    return
                caller.sendall(b'HTTP/1.1 200 OK\r\nContent-Length: 15\r\n\r\n{"quorum":true}')

    test_thread, usual = threading.get_ident(), signal.signal(signal.SIGUSR1, ring)
    try:
        with socket.create_server(("127.0.0.1", 0)) as server:
            threading.Thread(target=answer_only_health_checks, args=[server], daemon=True).start()
            config = scratch / "client.toml"
            config.write_text(f'[[endpoints]]\nname = "a"\naddress = "127.0.0.1:{server.getsockname()[1]}"')
            with pytest.raises(TimeoutError, match="^the alarm$"):
                farsolve.Client(config).jobs()
    finally:
        signal.signal(signal.SIGUSR1, usual)


@pytest.fixture
def tap(cluster: Cluster, scratch: Path) -> Iterator[Tap]:
    with Tap(cluster, scratch) as tap:
        threading.Thread(target=tap.serve_forever).start()
        yield tap
        tap.shutdown()


def test_a_repeated_upload_sends_only_what_is_missing(tap: Tap) -> None:
    def breaking_off() -> Iterator[Array]:
        yield A[:400]
        wait_until(lambda: stored_parts(tap.cluster, "resumed") == 20, "those rows to be stored")
        raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        tap.client.solve(breaking_off, B, id="resumed")
    tap.parts.clear()
    x = tap.client.solve(lambda: [A], B, id="resumed")
    assert np.allclose(A @ x, B)
    assert len(set(tap.parts)) == 12
    tap.parts.clear()
    assert np.array_equal(tap.client.solve(A, B, id="resumed"), x)
    assert not tap.parts


def test_a_damaged_result_is_fetched_again_and_never_returned(tap: Tap) -> None:
    job = tap.client.submit(A[:9, :9], B[:9])
    x = job.result()
    tap.results_to_damage = 2
    assert np.array_equal(job.result(), x)
    tap.results_to_damage = 3
    with pytest.raises(farsolve.Unavailable, match="damaged"):
        job.result()
