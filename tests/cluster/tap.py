"""A look at what the Python package sends."""

import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import farsolve
from farsolve_lab import Cluster


class Tap(ThreadingHTTPServer):
    """Stands between a client and the cluster. It notes the parts that pass, and can flip a bit of x."""

    request_queue_size = 128

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        super().__init__(("127.0.0.1", 0), TappedRequest)
        self.cluster = cluster
        self.lock = threading.Lock()
        self.parts: list[str] = []
        self.bytes_of_parts = 0
        self.results_to_damage = 0
        self.before_numbers_pass: Callable[[], object] = lambda: None
        self.redirect: Callable[[str, bytes], str] = lambda path, body: path
        self.config = folder / "tapped.toml"
        self.config.write_text(f'[[endpoints]]\nname = "tap"\naddress = "127.0.0.1:{self.server_port}"')
        self.client = farsolve.Client(self.config, via="tap")


class TappedRequest(BaseHTTPRequestHandler):
    """It hangs up after each reply, as a worker does on a connection that has been idle."""

    server: Tap

    def do_GET(self) -> None:
        if self.headers["Expect"]:
            self.wfile.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.headers["Content-Type"] == "application/octet-stream":
            self.server.before_numbers_pass()
        reply = self.server.cluster.request(self.command, self.server.redirect(self.path, sent), sent)
        body = bytearray(reply.body)
        if "/matrix/" in self.path or "/slabs/" in self.path:
            self.server.parts.append(self.path)
            with self.server.lock:
                self.server.bytes_of_parts += len(sent)
        if "/result?" in self.path and self.server.results_to_damage:
            self.server.results_to_damage -= 1
            body[0] ^= 1
        self.send_response(reply.status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_DELETE = do_PUT = do_POST = do_GET
