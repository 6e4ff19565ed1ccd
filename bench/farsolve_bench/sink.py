"""Stands in for a cluster, to time a client alone: it takes an upload over TLS, and refuses its commit.

Run it with a folder, into which it writes client.toml. Each connection has a process."""

import json
import socket
import ssl
import subprocess
import sys
from hashlib import sha256
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from socketserver import ForkingTCPServer
from typing import Any
from urllib.parse import parse_qs, urlsplit

REFUSAL = "the sink has all"
WORKERS = 16


class Sink(ForkingTCPServer):
    request_queue_size = max_children = 1024

    def __init__(self, folder: Path) -> None:
        super().__init__(("127.0.0.1", 0), Request)
        key, certificate = folder / "key.pem", folder / "certificate.pem"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                        "-noenc", "-subj", "/CN=sink", "-addext", "subjectAltName=IP:127.0.0.1",
                        "-keyout", key, "-out", certificate], check=True, capture_output=True)
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.context.load_cert_chain(certificate, key)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.config = f'ca = """\n{certificate.read_text()}"""\n[[endpoints]]\naddress = "{self.address}"\n'

    def finish_request(self, request: Any, client_address: Any) -> None:
        request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        super().finish_request(self.context.wrap_socket(request, server_side=True), client_address)

    def handle_error(self, request: Any, client_address: Any) -> None:
        """Clients hang up without a word."""


class Request(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Sink
    rfile: Any  # it is buffered

    def do_PUT(self) -> None:
        path, left = self.path.partition("?")[0], int(self.headers.get("Content-Length", 0))
        reply: dict[str, object] = {"quorum": True, "upload": "1", "takes_parts": True, "input_sha256": "",
                                    "parts_left": 0, "message": REFUSAL}
        if self.command == "PUT" and path.count("/") == 3:
            reply |= self._plan(json.loads(self.rfile.read(left)))
        else:
            piece = memoryview(bytearray(1 << 18))
            while left and (got := self.rfile.readinto(piece[:left])):
                left -= got
        if path.endswith("/cut"):
            reply["cut_sha256"] = parse_qs(urlsplit(self.path).query)["sha256"][0]
        if path.endswith("/runs"):  # see src/core/api/run.hpp
            drawn = "0" * 24
            reply["run"] = "run-" + drawn + sha256(f"{path.split('/')[3]} {drawn}".encode()).hexdigest()[:8]
        body = json.dumps(reply).encode()
        self.send_response_only(403 if path.endswith(("/commit", "/submit")) else 200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = do_PUT

    def _plan(self, shape: dict[str, object]) -> dict[str, object]:
        workers = [{"name": f"w{i}", "site": f"s{i % 4}", "address": self.server.address}
                   for i in range(WORKERS)]
        return {"job": {"id": "sunk", "state": "uploading"}, "n": shape["n"], "resumed": False,
                "matrix_dtype": shape.get("matrix_dtype", shape["dtype"]), "rhs_part_bytes": 1 << 22,
                "endpoints": workers, "homes": list(range(WORKERS)), "share_homes": [], "takes_slabs": True}


if __name__ == "__main__":
    with Sink(Path(sys.argv[1])) as sink:
        (Path(sys.argv[1]) / "client.toml").write_text(sink.config)
        print("ready", flush=True)
        sink.serve_forever()
