"""A heavy part stays with its client until the worker asks for it, and no longer."""

import re
import select
import socket
import socketserver
import threading
from contextlib import suppress

from common import NewCluster

from farsolve_lab import Cluster, issued
from farsolve_lab.api import TIMEOUT_S
from farsolve_lab.command import Json

HEAVY_BYTES = 1 << 20


class Relay(socketserver.ThreadingTCPServer):
    """Stands between a client and a worker."""

    daemon_threads = True
    request_queue_size = 64

    def __init__(self, worker: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self._worker = worker.rsplit(":", 1)

    def finish_request(self, client: socket.socket, _: object) -> None:  # type: ignore[override]
        with socket.create_connection((self._worker[0], int(self._worker[1]))) as worker, suppress(OSError):
            sent = 0
            while True:
                source = select.select([client, worker], [], [])[0][0]
                if not (data := source.recv(1 << 16)):
                    return
                if source is client:
                    self._inspect(data, client)
                    sent += len(data)
                elif not self._passes_reply(sent):
                    return
                (worker if source is client else client).sendall(data)

    def _inspect(self, data: bytes, client: socket.socket) -> None:
        """What the client sends."""

    def _passes_reply(self, sent: int) -> bool:
        """After the client has sent so many bytes. Otherwise the connection breaks."""
        return True

    def upload(self, cluster: Cluster, **options: object) -> Json:
        threading.Thread(target=self.serve_forever, daemon=True).start()
        config = cluster.config.read_text()
        cluster.config.write_text(
            config.replace(":".join(self._worker), f"127.0.0.1:{self.server_address[1]}"))
        upload = cluster.ask("upload", example="random", id="heavy", run=issued("heavy"), via="worker1",
                             **options)
        cluster.config.write_text(config)
        self.shutdown()
        return upload


class Gatekeeper(Relay):
    """Keeps each heavy request's head from the worker until the client is tired of waiting.

    A client that checks the worker's health has sent all that it will send unasked.
    """

    def __init__(self, worker: str) -> None:
        super().__init__(worker)
        self._checked = threading.Event()
        self.sent_unasked: list[int] = []  # bytes, for each heavy request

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


class Hoarder(Relay):
    """Holds back the replies to heavy requests until it has `count`, and then loses them."""

    def __init__(self, worker: str, count: int) -> None:
        super().__init__(worker)
        self.was_full = False
        self._full = threading.Barrier(count, lambda: setattr(self, "was_full", True), TIMEOUT_S)

    def _passes_reply(self, sent: int) -> bool:
        if sent < HEAVY_BYTES or self.was_full:
            return True
        with suppress(threading.BrokenBarrierError):
            self._full.wait()
        return False


def test_a_worker_that_has_not_asked_for_a_part_is_sent_none_of_it(
        new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, settings={"encrypt": 0})  # so that the relay can read
    with Gatekeeper(cluster.node("worker1").api_address) as gatekeeper:
        upload = gatekeeper.upload(cluster, n=2100, share="0/33")
    assert upload["sent"] == 1 and set(gatekeeper.sent_unasked) == {0}


def test_more_parts_await_their_reply_than_fit_in_memory_and_each_can_be_sent_again(
        new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, settings={"encrypt": 0})
    parts = 37  # of 8 MiB, where the client has 256 MiB
    with Hoarder(cluster.node("worker1").api_address, parts) as hoarder:
        upload = hoarder.upload(cluster, n=16384, share="0/7")
    assert hoarder.was_full and upload["sent"] == parts
