"""A heavy part stays with its client until the worker asks for it."""

import re
import select
import socket
import socketserver
import threading
from contextlib import suppress

from common import NewCluster

from farsolve_lab.api import TIMEOUT_S

HEAVY_BYTES = 1 << 20


class Gatekeeper(socketserver.ThreadingTCPServer):
    """Relays to a worker, but keeps each heavy request's head from it until the client is tired of waiting.

    A client that checks the worker's health has sent all that it will send unasked.
    """

    daemon_threads = True

    def __init__(self, worker: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self._worker = worker.rsplit(":", 1)
        self._checked = threading.Event()
        self.sent_unasked: list[int] = []  # bytes, for each heavy request

    def finish_request(self, client: socket.socket, _: object) -> None:  # type: ignore[override]
        with socket.create_connection((self._worker[0], int(self._worker[1]))) as worker, suppress(OSError):
            while True:
                source = select.select([client, worker], [], [])[0][0]
                if not (data := source.recv(1 << 16)):
                    return
                if source is client:
                    self._inspect(data, client)
                (worker if source is client else client).sendall(data)

    def _inspect(self, data: bytes, client: socket.socket) -> None:
        if data.startswith(b"GET /v1/health"):
            self._checked.set()
        head, _, body = data.partition(b"\r\n\r\n")
        if (length := re.search(rb"Content-Length: (\d+)", head)) and int(length[1]) > HEAVY_BYTES:
            self._checked.clear()
            self._checked.wait(TIMEOUT_S)
            with suppress(BlockingIOError):
                body += client.recv(HEAVY_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
            self.sent_unasked.append(len(body))


def test_a_worker_that_has_not_asked_for_a_part_is_sent_none_of_it(
        new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, settings={"encrypt": 0})  # so that the relay can read
    worker = cluster.node("worker1").api_address
    with Gatekeeper(worker) as gatekeeper:
        threading.Thread(target=gatekeeper.serve_forever, daemon=True).start()
        config = cluster.config.read_text()
        cluster.config.write_text(config.replace(worker, f"127.0.0.1:{gatekeeper.server_address[1]}"))
        upload = cluster.ask("upload", example="random", id="heavy", n=2100, share="0/33", via="worker1")
        cluster.config.write_text(config)
        gatekeeper.shutdown()
    assert upload["sent"] == 1 and set(gatekeeper.sent_unasked) == {0}
