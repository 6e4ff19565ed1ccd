"""One HTTP connection to one worker, whose user decides after each silence whether to wait on."""

import http.client
import io
import selectors
import socket
import ssl
import struct
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, TypeVar

from .config import Config
from .deadline import Deadline
from .errors import is_from_signal_handler
from .threads import no_fork

T = TypeVar("T")

MAX_REPLY_BYTES = 1 << 30  # the largest x
HEAVY_BYTES = 1 << 20
SEND_BYTES = 1 << 19  # at a time, since TLS shows no progress within one write


class Broken(Exception):
    """The worker gave no reply."""


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    body: bytes | memoryview = b""
    content_type: str = "application/json"

    @property
    def heavy(self) -> bool:
        return len(self.body) > HEAVY_BYTES


@dataclass(frozen=True)
class Reply:
    status: int
    body: bytearray


@dataclass(frozen=True)
class WaitPolicy:
    deadline: Deadline
    longest_silence_s: float
    keep_waiting: Callable[[], bool]

    @property
    def silence_s(self) -> float:
        return min(self.longest_silence_s, self.deadline.remaining_s() + 0.001)

    def await_(self, operation: Callable[..., T], *arguments: Any) -> T:
        while self.deadline.remaining_s() > 0:
            try:
                return operation(*arguments)
            except TimeoutError as problem:
                if is_from_signal_handler(problem):
                    raise
            if not self.keep_waiting():
                break
        raise Broken("no answer")


class _Incoming(io.RawIOBase):
    def __init__(self, connected: socket.socket, policy: WaitPolicy) -> None:
        self._socket = connected
        self._policy = policy

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._policy.await_(self._socket.recv_into, buffer)


class _PatientSocket:
    """What http.client needs of a socket, for one exchange. With a plain one it gives up at a timeout."""

    def __init__(self, connected: socket.socket, policy: WaitPolicy) -> None:
        self._socket = connected
        self._policy = policy
        self._incoming = io.BufferedReader(_Incoming(connected, policy))
        connected.settimeout(policy.silence_s)

    def sendall(self, data: bytes | memoryview) -> None:
        rest = memoryview(data)
        while rest:
            rest = rest[self._policy.await_(self._socket.send, rest[:SEND_BYTES]):]

    def is_told_to_continue(self) -> bool:
        return self._incoming.peek().startswith(b"HTTP/1.1 100")

    def makefile(self, mode: str) -> io.BufferedReader:
        return self._incoming

    def close(self) -> None:
        """The connection outlives the exchange."""


def _read(response: http.client.HTTPResponse) -> Reply:
    if response.length is None or response.length > MAX_REPLY_BYTES:
        raise Broken("the endpoint does not speak farsolve's API")
    body = bytearray(response.length)
    if response.readinto(body) != len(body):
        raise Broken("the reply was cut short")
    return Reply(response.status, body)


def _shake_hands(secured: ssl.SSLSocket, silence_s: float) -> None:
    """A fork may come only between the steps. A health check can still be here when its call has returned."""
    while True:
        try:
            with no_fork:
                return secured.do_handshake()
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as need:
            event = selectors.EVENT_READ if isinstance(need, ssl.SSLWantReadError) else selectors.EVENT_WRITE
        with selectors.DefaultSelector() as selector:
            selector.register(secured, event)
            if not selector.select(silence_s):
                raise TimeoutError


class Connection:
    def __init__(self, address: str, config: Config) -> None:
        self.address = address
        self._config = config
        self._socket: socket.socket | None = None

    def exchange(self, request: Request, policy: WaitPolicy) -> Reply:
        """Closes the connection unless it returns."""
        try:
            return self._exchange(request, policy)
        except BaseException as problem:
            self._abandon()
            is_fault = isinstance(problem, OSError | http.client.HTTPException | Broken)
            if is_fault and not is_from_signal_handler(problem):
                raise Broken(f"{self.address}: {problem}") from problem
            raise

    def close(self) -> None:
        if self._socket:
            self._socket.close()
        self._socket = None

    def _abandon(self) -> None:
        """Or the kernel would deliver the request once a cut has healed, long after it was repeated."""
        if self._socket:
            with suppress(OSError):
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                self._socket.shutdown(socket.SHUT_WR)  # a forked child may hold it too
        self.close()

    def _exchange(self, request: Request, policy: WaitPolicy) -> Reply:
        protocol = http.client.HTTPConnection(self.address)
        protocol.sock = wire = _PatientSocket(self._socket or self._connect(protocol, policy), policy)
        headers = {"Content-Type": request.content_type, "Content-Length": str(len(request.body))}
        if self._config.token:
            headers["Authorization"] = f"Bearer {self._config.token}"
        # A heavy body stays here until the worker has room for it, and does not fill the worker's socket.
        if request.heavy:
            headers["Expect"] = "100-continue"
        protocol.request(request.method, request.target, None, headers)
        refused = request.heavy and not wire.is_told_to_continue()
        if not refused:
            wire.sendall(request.body)
        reply = _read(protocol.getresponse())
        if refused:
            self.close()
        return reply

    def _connect(self, where: http.client.HTTPConnection, policy: WaitPolicy) -> socket.socket:
        self._socket = policy.await_(socket.create_connection, (where.host, where.port), policy.silence_s)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self._config.tls:
            self._socket.setblocking(False)
            with no_fork:
                self._socket = secured = self._config.tls.wrap_socket(
                    self._socket, server_hostname=where.host, do_handshake_on_connect=False)
            policy.await_(_shake_hands, secured, policy.silence_s)
        return self._socket
