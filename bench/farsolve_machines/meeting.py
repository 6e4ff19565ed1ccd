"""Where the machines of a run wait for each other, and hand their figures to the chair."""

import json
import socket
import time
from collections.abc import Iterable
from typing import Any

PORT = 10999
PATIENCE_S = 7200


class Line:
    """JSON documents over a connection, one a line."""

    def __init__(self, connection: socket.socket) -> None:
        connection.settimeout(PATIENCE_S)
        self._file = connection.makefile("rw")

    def send(self, document: Any) -> None:
        print(json.dumps(document), file=self._file, flush=True)

    def receive(self) -> Any:
        return json.loads(self._file.readline())


class Chair:
    def __init__(self, host: str, guests: int) -> None:
        with socket.create_server((host, PORT), backlog=guests) as server:
            server.settimeout(PATIENCE_S)
            lines = [Line(server.accept()[0]) for _ in range(guests)]
        self._guests: dict[str, Line] = {line.receive(): line for line in lines}

    def keep_only(self, hosts: Iterable[str]) -> None:
        self._guests = {host: self._guests[host] for host in hosts if host in self._guests}

    def lines(self) -> list[Line]:
        return list(self._guests.values())

    def announce(self, document: Any) -> None:
        for line in self._guests.values():
            line.send(document)

    def gather(self, own: Any) -> list[Any]:
        return [own, *(line.receive() for line in self._guests.values())]


def join(chair: str, host: str) -> Line:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            line = Line(socket.create_connection((chair, PORT)))
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(1)
        else:
            line.send(host)
            return line
