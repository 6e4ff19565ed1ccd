"""Copies a large file from one machine to all the others, down a tree."""

import socket
from contextlib import ExitStack
from pathlib import Path

from .rendezvous import PORT, TIMEOUT_S, connect

RELAY_PORT = PORT - 1
CHUNK = 1 << 20


def pass_down(file: Path, host: str, hosts: list[str]) -> None:
    """On every one of the hosts. The first has the file."""
    place = hosts.index(host)
    with ExitStack() as stack:
        server = stack.enter_context(socket.create_server((host, RELAY_PORT)))
        server.settimeout(TIMEOUT_S)
        if place == 0:
            source, copies = stack.enter_context(open(file, "rb")), []
        else:
            parent = stack.enter_context(connect(hosts[(place - 1) // 2], RELAY_PORT))
            source = stack.enter_context(parent.makefile("rb"))
            copies = [stack.enter_context(open(file, "wb"))]
        for _ in hosts[2 * place + 1:2 * place + 3]:
            child = stack.enter_context(server.accept()[0])
            copies.append(stack.enter_context(child.makefile("wb")))
        while chunk := source.read(CHUNK):
            for copy in copies:
                copy.write(chunk)
