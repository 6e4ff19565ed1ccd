"""Where the machines of a run wait for each other, and hand their figures to the leader."""

import json
import socket
import time
from collections import deque
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import compress
from typing import Any

PORT = 10999
TIMEOUT_S = 7200
PROBE_PERIOD_S, LOST_AFTER_S = 5, 60
MACHINES_PER_LOST = 32
TCP_USER_TIMEOUT = getattr(socket, "TCP_USER_TIMEOUT")  # unknown to Debian's mypy


class Line:
    """JSON documents over a connection, one a line."""

    def __init__(self, connection: socket.socket) -> None:
        connection.settimeout(TIMEOUT_S)
        self._connection, self._file = connection, connection.makefile("rw")

    def send(self, document: Any) -> None:
        print(json.dumps(document), file=self._file, flush=True)

    def receive(self) -> Any:
        return json.loads(self._file.readline())

    def ask(self, document: Any) -> Any:
        """None if the other machine is lost. One that is only slow still answers TCP's probes."""
        with suppress(OSError, json.JSONDecodeError):
            self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, PROBE_PERIOD_S)
            self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, PROBE_PERIOD_S)
            self._connection.setsockopt(socket.IPPROTO_TCP, TCP_USER_TIMEOUT, 1000 * LOST_AFTER_S)
            self.send(document)
            return self.receive()

    def dismiss(self) -> None:
        with suppress(OSError):
            self.send(None)


def accept_all(host: str, count: int) -> list[socket.socket]:
    """Of many machines a few may have vanished, so the last are awaited only for a while."""
    connections: list[socket.socket] = []
    with socket.create_server((host, PORT), backlog=count) as server:
        server.settimeout(TIMEOUT_S)
        while len(connections) < count - count // MACHINES_PER_LOST:
            connections.append(server.accept()[0])
        server.settimeout(LOST_AFTER_S / 2)
        with suppress(TimeoutError):
            while len(connections) < count:
                connections.append(server.accept()[0])
    return connections


class Leader:
    def __init__(self, host: str, participants: int) -> None:
        lines = map(Line, accept_all(host, participants))
        self._participants: dict[str, Line] = {line.receive(): line for line in lines}

    def hosts(self) -> list[str]:
        return list(self._participants)

    def keep_only(self, hosts: Iterable[str]) -> None:
        self._participants = {host: self._participants[host] for host in hosts if host in self._participants}

    def line_to(self, host: str) -> Line:
        return self._participants[host]

    def lines(self) -> list[Line]:
        return list(self._participants.values())

    def announce(self, document: Any) -> None:
        for line in self._participants.values():
            line.send(document)

    def share_out(self, tasks: list[Any]) -> list[Any]:
        """Each takes a task when it is free, and is dismissed at the end. A lost one's goes to another."""
        left, answers, lines = deque(tasks), [], self.lines()

        def keep_busy(line: Line) -> bool:
            with suppress(IndexError):
                while answer := line.ask(task := left.popleft()):
                    answers.append(answer)
                left.append(task)
                return False
            return True

        while left and lines:
            with ThreadPoolExecutor(len(lines)) as threads:
                lines = list(compress(lines, threads.map(keep_busy, lines)))
        for line in lines:
            line.dismiss()
        return answers

    def gather(self, own: Any) -> list[Any]:
        return [own, *(line.receive() for line in self._participants.values())]


def connect(leader: str, port: int = PORT) -> socket.socket:
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            return socket.create_connection((leader, port))
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(1)


def join(leader: str, host: str) -> Line:
    line = Line(connect(leader))
    line.send(host)
    return line
