"""The HTTP API without the farsolve command, reached as a client.toml says."""

import http.client
import json
import socket
import ssl
import tomllib
from collections.abc import Mapping
from dataclasses import dataclass
from email.message import Message
from pathlib import Path
from typing import Any

from .command import Json

TIMEOUT_S = 120.0


@dataclass(frozen=True)
class Response:
    status: int
    headers: Message
    body: bytes

    @property
    def json(self) -> Any:
        return json.loads(self.body)


def _endpoint(config: Json, via: str | None) -> tuple[str, int]:
    addresses = {endpoint["name"]: endpoint["address"] for endpoint in config["endpoints"]}
    host, port = addresses[via or next(iter(addresses))].rsplit(":", 1)
    return host, int(port)


def connect(config_file: Path, via: str | None = None, timeout_s: float = TIMEOUT_S) -> socket.socket:
    """A connection to a worker's API. If the file has a `ca`, it is encrypted and verified."""
    config = tomllib.loads(config_file.read_text())
    host, port = _endpoint(config, via)
    connection = socket.create_connection((host, port), timeout_s)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if "ca" not in config:
        return connection
    return ssl.create_default_context(cadata=config["ca"]).wrap_socket(connection, server_hostname=host)


def request(config_file: Path, method: str, path: str, body: bytes | Json = b"", *, via: str | None = None,
            token: str | None = None, headers: Mapping[str, str] | None = None,
            timeout_s: float = TIMEOUT_S) -> Response:
    """`token` replaces the file's, and "" sends none."""
    config = tomllib.loads(config_file.read_text())
    token = config.get("token") if token is None else token
    authorization = {"Authorization": f"Bearer {token}"} if token else {}
    connection = http.client.HTTPConnection(*_endpoint(config, via))
    connection.sock = connect(config_file, via, timeout_s)
    try:
        connection.request(method, path, body if isinstance(body, bytes) else json.dumps(body),
                           {**authorization, **(headers or {})})
        reply = connection.getresponse()
        return Response(reply.status, reply.headers, reply.read())
    finally:
        connection.close()
