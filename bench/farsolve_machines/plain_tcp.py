"""What plain TCP carries from the leader to all the other machines at once."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from .machine import Machine
from .rendezvous import accept_all, connect

CHUNK = bytes(1 << 20)


def _receive(leader: str) -> None:
    """Tells the leader how much has come."""
    with connect(leader) as connection:
        room, total = bytearray(len(CHUNK)), 0
        while size := connection.recv_into(room):
            total += size
        connection.sendall(str(total).encode())


def _send(connection: socket.socket, until_s: float) -> int:
    with connection:
        while time.monotonic() < until_s:
            connection.sendall(CHUNK)
        connection.shutdown(socket.SHUT_WR)
        return int(connection.makefile().read())


def bytes_per_s(machine: Machine, length_s: float) -> float | None:
    """On every machine. The leader returns the figure."""
    if machine.host != machine.leader:
        _receive(machine.leader)
        return None
    connections = accept_all(machine.host, len(set(machine.workers) - {machine.host}))
    others = len(connections)
    began_s = time.monotonic()
    with ThreadPoolExecutor(others) as threads:
        total = sum(threads.map(_send, connections, [began_s + length_s] * others))
    return total / (time.monotonic() - began_s)
