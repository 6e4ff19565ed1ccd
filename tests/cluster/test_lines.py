"""Clients on slow, distant and broken lines get through, and go on from where they were cut."""

import hashlib
import http.client
import select
import socket
import struct
import threading
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import pytest
from common import Example, NewCluster
from test_heavy_parts import Relay

from farsolve_lab import Cluster, System, wait_until
from farsolve_lab.line import Line, Shape

VIA = "worker1"


@pytest.mark.wan
def test_slow_distant_and_interrupted_lines_need_one_command(new_cluster: NewCluster,
                                                             example: Example) -> None:
    cluster = new_cluster(workers=4)
    orders = {Shape(mbit=1): 760, Shape(mbit=5, rtt_ms=900): 760, Shape(mbit=4): 700}  # the last: one request
    systems = [example("random", n) for n in orders.values()]
    with ExitStack() as stack:
        lines = [stack.enter_context(Line(cluster, shape)) for shape in orders]
        solves = [line.start("solve", system.a, system.b, "-o", system.x)
                  for line, system in zip(lines, systems, strict=True)]
        for solve in solves:
            stack.callback(solve.kill)
        wait_until(lambda: lines[-1].reshape()[0] > 2e6, "half of the matrix to be sent")
        lines[-1].reshape(down=True)
        wait_until(lambda: lines[0].reshape()[0] > 3.8e6, "some twenty seconds' worth of the slowest line")
        lines[-1].reshape(down=False)
        for line, system, solve in zip(lines, systems, solves, strict=True):
            solve.wait().checked()
            system.check()
            assert line.reshape()[0] < 1.3 * system.a.stat().st_size


class Chopper(Relay):
    """Breaks every connection once it has carried so much."""

    MOST_BYTES = 300_000

    def __init__(self, worker: str) -> None:
        super().__init__(worker)
        self.carried: list[int] = []

    def finish_request(self, client: socket.socket, _: object) -> None:  # type: ignore[override]
        with socket.create_connection((self._worker[0], int(self._worker[1]))) as worker, suppress(OSError):
            left = self.MOST_BYTES
            while left and (data := (source := select.select([client, worker], [], [])[0][0]).recv(left)):
                (worker if source is client else client).sendall(data)
                left -= len(data)
                self.carried.append(len(data))


def test_bodies_and_results_pass_a_line_that_carries_none_of_them_whole(new_cluster: NewCluster,
                                                                        scratch: Path) -> None:
    cluster = new_cluster(workers=4, settings={"encrypt": 0})  # the certificate would not name the relay
    random = np.random.default_rng(1)
    system = System.of(scratch / "wide", random.normal(size=(1300, 1300)), random.normal(size=(1300, 600)))
    address = cluster.node(VIA).api_address
    with Chopper(address) as chopper:
        threading.Thread(target=chopper.serve_forever, daemon=True).start()
        config = cluster.config.read_text()
        cluster.config.write_text(config.replace(address, f"127.0.0.1:{chopper.server_address[1]}"))
        cluster.solve(system, via=VIA)
        cluster.config.write_text(config)
        chopper.shutdown()
    assert sum(chopper.carried) < 1.1 * sum(file.stat().st_size for file in (system.a, system.b, system.x))


def test_what_has_arrived_of_a_body_is_its_senders_alone_and_still_checked(cluster: Cluster) -> None:
    sender, other = cluster.add_user("cut-sender"), cluster.add_user("cut-other")
    body = np.arange(1., 5001.).tobytes()
    sender.request("PUT", "/v1/jobs/cut", {"n": 5000})
    target = f"/v1/jobs/cut/rhs/0?n=5000&sha256={hashlib.sha256(body).hexdigest()}"

    def arrived(user: Cluster) -> int:
        return int(user.request("GET", "/v1/transfers/b", via=VIA).json["arrived"])

    def send_rest(user: Cluster, offset: object, rest: bytes) -> int:
        headers = {"Transfer-Name": "b", "Transfer-Offset": str(offset)}
        return user.request("PUT", target, rest, via=VIA, headers=headers).status

    for rest, status in (body[:10_000], 422), (body[30_000:], 200):
        with sender.connect(VIA) as left_open:
            left_open.sendall(f"PUT {target} HTTP/1.1\r\nAuthorization: Bearer {sender.token}\r\n"
                              "Transfer-Name: b\r\nExpect: 100-continue\r\n"
                              f"Content-Length: {len(body)}\r\n\r\n".encode())
            assert left_open.recv(4096).startswith(b"HTTP/1.1 100")
            left_open.sendall(body[:30_000])
            assert (arrived(other), arrived(sender)) == (0, 30_000)
        assert send_rest(other, 30_000, rest) == 503
        assert send_rest(sender, 30_008, rest[8:]) == send_rest(sender, 30_000, rest[8:]) == 503
        assert {send_rest(sender, offset, rest) for offset in (-1, "half", 2**63 - 1)} == {400}
        assert (send_rest(sender, 30_000, rest), arrived(sender)) == (status, 0)
    sender.ask("delete", "cut")


def test_records_that_were_cut_never_join_another_jobs_or_runs_under_the_same_name(cluster: Cluster) -> None:
    def record(row: int, *entries: float) -> bytes:
        rest = struct.pack("<7q2d", row, 1, 0, 2, 2, 2, 0, *entries)
        return hashlib.sha256(rest).digest() + rest

    def target_of(job: str) -> str:
        run = sender.request("POST", f"/v1/jobs/{job}/runs").json["run"]
        assert sender.request("PUT", f"/v1/jobs/{job}", {"run": run, "n": 2}).status == 200
        return f"/v1/jobs/{job}/pieces?n=2&run={run}"

    sender, first, second = cluster.add_user("reuses-names"), record(0, 1, 2), record(1, 0, 4)
    other_job, other_run, target = target_of("other-cut"), target_of("records-cut"), target_of("records-cut")
    with sender.connect(VIA) as left_open:
        left_open.sendall(f"PUT {target} HTTP/1.1\r\nAuthorization: Bearer {sender.token}\r\n"
                          "Transfer-Name: b\r\nExpect: 100-continue\r\n"
                          f"Content-Length: {len(first + second)}\r\n\r\n".encode())
        assert left_open.recv(4096).startswith(b"HTTP/1.1 100")
        left_open.sendall(first)
        assert sender.request("GET", "/v1/transfers/b", via=VIA).json["arrived"] == len(first)
    headers = {"Transfer-Name": "b", "Transfer-Offset": str(len(first))}
    assert [sender.request("PUT", each, second, via=VIA, headers=headers).status
            for each in (other_job, other_run, target)] == [503, 503, 200]
    for job in "other-cut", "records-cut":
        sender.ask("delete", job)


def test_head_gets_the_head_of_get_and_the_connection_serves_on(cluster: Cluster) -> None:
    connection = http.client.HTTPConnection("worker")
    with cluster.connect(VIA) as connection.sock:
        for path, status in ("/v1/health", 200), ("/v1/jobs", 401), ("/", 200):
            connection.request("HEAD", path)
            reply = connection.getresponse()
            assert (reply.status, reply.read()) == (status, b"") and int(reply.headers["Content-Length"]) > 0
        connection.sock.sendall(b"HEAD /v1/health HTTP/1.1\r\nConnection: close\r\n\r\n")
        assert connection.sock.makefile("rb").read().endswith(b"\r\n\r\n")


def test_a_target_may_be_a_whole_url(cluster: Cluster) -> None:
    with cluster.connect() as connection:
        connection.sendall(b"GET https://worker:1/v1/health?a=b://c HTTP/1.1\r\nHost: worker\r\n\r\n")
        assert connection.recv(4096).startswith(b"HTTP/1.1 200")
