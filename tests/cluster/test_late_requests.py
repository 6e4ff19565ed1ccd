"""A request that a worker carries out after its client has given it up must undo nothing."""

import copy
import socket
import ssl
import threading
import uuid
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import numpy as np
import pytest

import farsolve
from farsolve.status import status_of_withheld
from farsolve_lab import Cluster


def open_upload(cluster: Cluster, job_id: str) -> str:
    path = f"/v1/jobs/{job_id}"
    assert cluster.request("PUT", path, {"n": 2}).status == 200
    return path


def test_a_request_whose_client_has_hung_up_is_not_carried_out(cluster: Cluster) -> None:
    """It is held up behind a long poll, which ends only after the hang-up."""
    gate, path = (open_upload(cluster, uuid.uuid4().hex) for _ in range(2))
    head = f"HTTP/1.1\r\nAuthorization: Bearer {cluster.token}\r\n\r\n"
    with cluster.connect() as connection:
        connection.sendall(f"GET {gate}?wait_s=30 {head}PUT {path}/shares/everyone {head}".encode())
        socket.socket.shutdown(connection, socket.SHUT_WR)  # beneath TLS, which is still to read the replies
        assert cluster.request("POST", gate + "/cancel").status == 200
        replies = b""
        while replies.count(b"HTTP/1.1 ") < 2 and (more := connection.recv(1 << 16)):
            replies += more
    assert replies.rpartition(b"HTTP/1.1 ")[2].startswith(b"503")
    assert cluster.request("GET", path).json["shared_with"] == []
    assert cluster.request("DELETE", path).status == cluster.request("DELETE", gate).status == 200


def test_a_client_that_closes_its_half_at_once_still_gets_a_reply(cluster: Cluster) -> None:
    """The handshake's end, the request and the close arrive in one segment."""
    with cluster.connect() as connection:
        address, context, host = connection.getpeername(), connection.context, connection.server_hostname
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(incoming, outgoing, server_hostname=host)
    with socket.create_connection(address) as plain:

        def finish(call):
            while True:
                try:
                    return call()
                except ssl.SSLWantReadError:
                    if outgoing.pending:
                        plain.sendall(outgoing.read())
                    assert incoming.write(plain.recv(1 << 16)), "the worker hung up"

        finish(tls.do_handshake)
        tls.write(f"GET /v1/cluster HTTP/1.1\r\nAuthorization: Bearer {cluster.token}\r\n\r\n".encode())
        plain.sendall(outgoing.read(), socket.MSG_MORE)
        plain.shutdown(socket.SHUT_WR)
        assert finish(tls.read).startswith(b"HTTP/1.1 ")


class Recorder(ThreadingHTTPServer):
    """Passes requests on, and keeps a copy of those that may change something."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        super().__init__(("127.0.0.1", 0), RecordedRequest)
        self.cluster = cluster
        self.copies: list[tuple[str, str]] = []
        self.config = folder / "recorded.toml"
        self.config.write_text(f'[[endpoints]]\nname = "recorder"\naddress = "127.0.0.1:{self.server_port}"')


class RecordedRequest(BaseHTTPRequestHandler):
    server: Recorder

    def do_GET(self) -> None:
        if self.command != "GET":
            self.server.copies.append((self.command, self.path))
        reply = self.server.cluster.request(self.command, self.path)
        self.send_response(reply.status)
        self.send_header("Content-Length", str(len(reply.body)))
        self.end_headers()
        self.wfile.write(reply.body)

    do_DELETE = do_POST = do_PUT = do_GET


@pytest.fixture
def recorder(cluster: Cluster, scratch: Path) -> Iterator[Recorder]:
    with Recorder(cluster, scratch) as recorder:
        threading.Thread(target=recorder.serve_forever).start()
        yield recorder
        recorder.shutdown()


def test_a_late_cancel_or_delete_spares_a_later_job_without_any_hang_up(recorder: Recorder) -> None:
    cluster, job_id = recorder.cluster, uuid.uuid4().hex
    job = farsolve.Job(farsolve.Client(recorder.config)._session, job_id)
    recorded = copy.copy(cluster)
    recorded.config = recorder.config
    for verb in ("cancel", "delete"):
        assert recorded.run(verb, job_id).code == 5
        with pytest.raises(farsolve.NoSuchJob):
            getattr(job, verb)()
    path = open_upload(cluster, job_id)
    assert len(recorder.copies) >= 4
    for method, target in recorder.copies:
        assert cluster.request(method, target).status == 409
    x = farsolve.Client(cluster.config).solve(np.eye(2), np.ones(2), id=job_id)
    assert np.allclose(x, 1)
    for _ in range(2):
        job.delete()
        cluster.run("delete", job_id).checked()
    assert cluster.request("GET", path).status == 404


def test_a_late_share_undoes_no_unshare_without_any_hang_up(recorder: Recorder) -> None:
    cluster, job_id = recorder.cluster, uuid.uuid4().hex
    path = open_upload(cluster, job_id)
    recorded = copy.copy(cluster)
    recorded.config = recorder.config
    recorded.run("share", job_id, "everyone").checked()
    farsolve.Job(farsolve.Client(recorder.config)._session, job_id).share("everyone")
    cluster.run("unshare", job_id, "everyone").checked()
    assert len(recorder.copies) >= 2
    for method, target in recorder.copies:
        assert cluster.request(method, target).status == 409
    assert cluster.request("GET", path).json["shared_with"] == []
    assert cluster.request("DELETE", path).status == 200


def test_a_withheld_job_is_not_called_unacknowledged() -> None:
    """A script that deletes or resubmits what is not acknowledged would hit it."""
    assert status_of_withheld({"id": "a", "reason": "no room"}).acknowledged
