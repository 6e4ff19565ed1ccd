"""Strangers and greedy users attack one worker's API, while another user solves a system through it."""

import hashlib
import secrets
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import pytest
from common import Example, NewCluster

from farsolve_lab import Cluster, Node, System, wait_until

VIA = "worker3"
MOST_CONNECTIONS = 2048
MIB = 1 << 20


def memory_of(node: Node, figure: str = "RssAnon") -> int:
    return int(Path(f"/proc/{node.pid}/status").read_text().split(f"{figure}:")[1].split()[0]) * 1024


class Attack(ExitStack):
    """Its connections stay open until the test ends."""

    def __init__(self, cluster: Cluster, example: Example) -> None:
        super().__init__()
        self.cluster, self._example = cluster, example
        self.greedy = cluster.add_user(f"greedy{secrets.token_hex(4)}")
        self.honest = cluster.add_user(f"honest{secrets.token_hex(4)}")
        self._worker = cluster.node(VIA)
        self._memory_before = memory_of(self._worker)

    def silent(self) -> socket.socket:
        host, port = self._worker.api_address.rsplit(":", 1)
        return self.enter_context(socket.create_connection((host, int(port)), timeout=120))

    def send(self, line: str, length: int = 0, token: str = "", expect: bool = False) -> socket.socket:
        """The head of a request, by default the greedy user's."""
        connection = self.enter_context(self.cluster.connect(VIA))
        head = f"{line} HTTP/1.1\r\nAuthorization: Bearer {token or self.greedy.token}\r\n"
        head += "Expect: 100-continue\r\n" if expect else ""
        connection.sendall(f"{head}Content-Length: {length}\r\n\r\n".encode())
        return connection

    def in_background(self, step: Callable[[], object], every_s: float) -> None:
        def repeat() -> None:
            while not over.wait(every_s):
                step()

        over, thread = threading.Event(), threading.Thread(target=repeat)
        thread.start()
        self.callback(thread.join)
        self.callback(over.set)

    def trickle(self, connections: list[socket.socket], piece: bytes) -> None:
        def feed() -> None:
            for connection in connections:
                with suppress(OSError):
                    connection.send(piece)

        for connection in connections:
            connection.setblocking(False)
        self.in_background(feed, 0.5)

    def displaced(self) -> float:
        page = self.cluster.request("GET", "/metrics?scope=worker", via=VIA).body.decode()
        return sum(float(line.split()[-1]) for line in page.splitlines() if "connection_displaced" in line)

    def is_survived(self) -> None:
        """The attacks can go on for far longer than this timeout."""
        self.honest.solve(self._example("random", 200), via=VIA, timeout=60)
        assert self.honest.run("list", via=VIA, timeout=60).code == 0
        assert memory_of(self._worker) - self._memory_before < 400 * MIB


def is_closed(connection: socket.socket) -> bool:
    connection.setblocking(False)
    try:
        while connection.recv(4096):  # a reply may have come first
            pass
        return True
    except OSError as problem:
        return isinstance(problem, ConnectionError) or "EOF" in str(problem)


@pytest.fixture
def attack(cluster: Cluster, example: Example, many_descriptors: None) -> Iterator[Attack]:
    with Attack(cluster, example) as attack:
        yield attack


def test_a_flood_of_silent_connections_displaces_only_itself(attack: Attack) -> None:
    kept = attack.send("GET /v1/me", token=attack.honest.token)
    assert kept.recv(4096).startswith(b"HTTP/1.1 200")
    flood = [attack.silent() for _ in range(MOST_CONNECTIONS + 500)]

    def renew() -> None:
        flood.append(attack.silent())
        flood.pop(0).close()

    kept.sendall(f"GET /v1/me HTTP/1.1\r\nAuthorization: Bearer {attack.honest.token}\r\n\r\n".encode())
    wait_until(lambda: b"HTTP/1.1 200" in kept.recv(4096), "an answer on the old connection")
    attack.in_background(renew, 0.005)
    attack.is_survived()


def test_slow_heads_and_slow_bodies_are_cut_off(attack: Attack) -> None:
    head = attack.enter_context(attack.cluster.connect(VIA))
    head.sendall(b"GET /v1/health HTTP/1.1\r\nX: ")
    slow = [head, attack.send("PUT /v1/jobs/a", MIB), attack.send("PUT /v1/jobs/a", MIB, token="none")]
    attack.trickle(slow, b" ")
    wait_until(lambda: all(map(is_closed, slow)), "the worker to hang up", timeout_s=60, every_s=0.5)


def test_a_slow_body_that_is_too_little_to_wake_the_worker_still_counts(attack: Attack) -> None:
    """It keeps four times the least rate, past the worker's first look at it."""
    slow = attack.send("PUT /v1/discard", 4 * MIB)
    for _ in range(22):
        slow.sendall(bytes(8192))
        time.sleep(0.5)
    slow.sendall(bytes(4 * MIB - 22 * 8192))
    assert slow.recv(4096).startswith(b"HTTP/1.1 200")


def test_a_head_is_bounded_however_its_reads_fall(cluster: Cluster) -> None:
    with cluster.connect(VIA) as stranger:
        answer = b""
        with suppress(OSError):
            # Every write, and every 512 bytes of it, ends one byte into a field.
            stranger.sendall(b"GET /v1/health HTTP/1.1\r\nHost: ".ljust(509, b"x") + b"\r\na")
            for _ in range(64):
                stranger.sendall(b":\r\na" * 4096)
            stranger.sendall(b":\r\n\r\n")
            answer = stranger.recv(12)
        assert answer in (b"", b"HTTP/1.1 400")
    for head in b"GET /v1/health HTTP/1.1\r\nX: ".ljust(8192, b"x"), b"GET /v1/health HTTP/1.1\n\n":
        with cluster.connect(VIA) as stranger:
            stranger.sendall(head)
            assert stranger.recv(12) == b"HTTP/1.1 400"
    for target in "/v1/health" + 4000 * "/", "/v1/health?" + "&".join(map(str, range(1000))):
        assert cluster.request("GET", target, token="").status == 400


def test_a_strangers_body_is_discarded_for_a_short_time_only(attack: Attack) -> None:
    stranger = attack.send("GET /v1/health", 60 * MIB, token="none")
    attack.trickle([stranger], 16384 * b" ")
    wait_until(lambda: is_closed(stranger), "the worker to hang up", timeout_s=60, every_s=0.5)


@pytest.mark.usefixtures("many_descriptors")
def test_strangers_costliest_heads_in_a_crowd_fit_a_small_worker(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, memory_cap_mb=1024)
    worker = cluster.node(VIA)
    before = memory_of(worker, "VmHWM")
    head = b"GET /v1/health HTTP/1.1\r\nContent-Length: 60000000\r\n" + 2000 * b"a:\r\n" + b"\r\n"
    with ExitStack() as crowd:
        def join(_: int) -> None:
            crowd.enter_context(cluster.connect(VIA)).sendall(head)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(join, range(400)))  # so few that all come within their 10 s
        cluster.ask("list", via=VIA)
        assert memory_of(worker, "VmHWM") - before < 400 * 100_000


@pytest.mark.usefixtures("many_descriptors")
def test_a_hello_that_says_it_is_large_gets_no_room(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, memory_cap_mb=1024)
    worker = cluster.node(VIA)
    before = memory_of(worker, "VmHWM")
    host, port = worker.api_address.rsplit(":", 1)
    with ExitStack() as crowd:
        strangers = [crowd.enter_context(socket.create_connection((host, int(port)))) for _ in range(600)]
        for stranger in strangers:
            stranger.sendall(bytes.fromhex("160301 0004 01020000"))  # a record of TLS: 128 KiB will follow
        wait_until(lambda: all(map(is_closed, strangers)), "the worker to hang up", timeout_s=60)
        assert memory_of(worker, "VmHWM") - before < 600 * 80_000


def test_bodies_that_are_just_fast_enough_hold_up_no_other_user(attack: Attack) -> None:
    digest = hashlib.sha256().hexdigest()
    lines = [f"PUT /v1/jobs/a/rhs/0?n=1&sha256={digest}", "PUT /v1/jobs/a"]
    attack.trickle([attack.send(line, 8 * MIB) for _ in range(100) for line in lines], 8192 * b" ")
    attack.is_survived()


def test_slow_readers_hold_up_no_other_user(attack: Attack, scratch: Path) -> None:
    attack.greedy.solve(System.of(scratch / "wide", np.eye(1000), np.ones((1000, 2000))), id="wide")
    readers = [attack.send("GET /v1/jobs/wide/result") for _ in range(200)]

    def sip() -> None:
        for reader in readers:
            with suppress(OSError):
                reader.recv(16384)

    for reader in readers:
        reader.setblocking(False)
    attack.in_background(sip, 0.1)
    attack.is_survived()
    attack.close()
    attack.greedy.ask("delete", "wide")


def test_one_user_s_long_polls_on_every_seat_hold_up_no_other_user(attack: Attack) -> None:
    attack.greedy.request("PUT", "/v1/jobs/open", {"n": 1})
    displaced_before = attack.displaced()
    poll = "GET /v1/jobs/open?wait_s=30"
    polls = [attack.send(poll)]
    with ThreadPoolExecutor(8) as pool:  # one by one, the first could end before the last has come
        polls += pool.map(attack.send, [poll] * (MOST_CONNECTIONS + 49))
    attack.is_survived()
    assert is_closed(polls[0]) and attack.displaced() > displaced_before
    attack.close()
    attack.greedy.ask("cancel", "open")


def test_guessed_tokens_are_refused_and_leave_the_audit_log_readable(attack: Attack) -> None:
    attack.honest.run("drain", VIA, via=VIA)
    guesses = [attack.send("GET /v1/jobs", token="fs_" + secrets.token_hex(32)) for _ in range(300)]
    attack.is_survived()
    assert {guess.recv(12) for guess in guesses} == {b"HTTP/1.1 401"}
    entries = attack.cluster.ask("audit", no_strangers=True, limit=1000)["entries"]
    assert (f"POST /v1/workers/{VIA}/drain", "denied") in [(e["request"], e["outcome"]) for e in entries]


def test_a_body_that_is_held_back_until_after_a_revocation_does_nothing(attack: Attack) -> None:
    name, admin = attack.greedy.ask("whoami")["name"], attack.cluster
    admin.ask("user", "set", name, admin=True)
    held = attack.send("PUT /v1/users/backdoor", 2, expect=True)
    assert held.recv(4096).startswith(b"HTTP/1.1 100")
    admin.ask("user", "remove", name, via=VIA)
    held.sendall(b"{}")
    assert held.recv(12) == b"HTTP/1.1 401"
    assert admin.run("user", "show", "backdoor").code == 5


def test_a_refusal_does_not_quote_a_long_body(cluster: Cluster) -> None:
    for start, filling in (b'"', b"a"), (b'"', b'\\"'), (b"", b"\n"), (b"", b"1"), (b"[", b"true,\t"):
        reply = cluster.request("PUT", "/v1/jobs/quoted", start + MIB * filling + b"x")
        assert (reply.status, reply.json["message"]) == (400, "the body has too long an entry")
    reply = cluster.request("PUT", "/v1/jobs/quoted", b"[" + 100 * (b"[]," + 4000 * b"\n") + b"x")
    assert reply.status == 400 and len(reply.body) < 10_000


def test_a_huge_panel_width_leaves_the_queue_readable(attack: Attack) -> None:
    user, one = attack.greedy, np.ones(1).tobytes()
    digest = hashlib.sha256(one).hexdigest()
    user.request("PUT", "/v1/jobs/wide", {"n": 1})
    for array in "matrix", "rhs":
        user.request("PUT", f"/v1/jobs/wide/{array}/0?n=1&sha256={digest}", one)
    user.request("POST", "/v1/jobs/wide/commit",
                 {"n": 1, "matrix_parts": [digest], "rhs_parts": [digest], "panel_width": 2**62})
    assert user.ask("wait", "wide")["attempts"][0]["panel_width"] == 1
    attack.is_survived()


def test_many_short_right_hand_sides_take_little_memory(new_cluster: NewCluster, scratch: Path) -> None:
    cluster = new_cluster(workers=4)
    cluster.solve(System.of(scratch / "wide", np.eye(1), np.ones((1, 300_000))))
    for worker in cluster.nodes("worker"):
        assert memory_of(worker, "VmHWM") < 300 * MIB


def test_a_document_that_would_be_costly_to_parse_is_refused(cluster: Cluster) -> None:
    keys = b"{" + b",".join(b'"%d":0' % i for i in range(1_000_000)) + b"}"
    for body in keys, b"[" + b"{}," * 5_000_000 + b"0]", b"[" + b"0," * 8_000_000 + b"0]":
        reply = cluster.request("PUT", "/v1/jobs/costly", body)
        assert (reply.status, reply.json["message"]) == (400, "the body has too many entries")


def test_padded_documents_in_a_crowd_fit_a_small_worker(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4)
    greedy, worker = cluster.add_user("greedy"), cluster.node(VIA)
    before, over = memory_of(worker, "VmHWM"), threading.Event()
    padding = b",".join(260_000 * [b'""'])

    def open_again(n: int) -> None:
        """Each changes the job's record, so they queue for it."""
        for _ in range(10):
            if over.is_set():
                return
            with suppress(TimeoutError):
                greedy.request("PUT", "/v1/jobs/one", b'{"n":%d,"unused":[%b]}' % (n, padding), via=VIA)
            if memory_of(worker, "VmHWM") - before >= 400 * MIB:
                over.set()

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(open_again, range(1, 65)))
    assert memory_of(worker, "VmHWM") - before < 400 * MIB


def test_two_users_slow_documents_hold_up_no_third(attack: Attack) -> None:
    accomplice = attack.cluster.add_user(f"accomplice{secrets.token_hex(4)}")
    for user in attack.greedy, attack.greedy, accomplice:
        slow = attack.send("PUT /v1/jobs/a", 16 * MIB, token=user.token, expect=True)
        slow.settimeout(20)
        with suppress(TimeoutError):
            slow.recv(4096)  # once it has its place in the pool
        attack.trickle([slow], 65536 * b" ")
    answered = False
    with suppress(TimeoutError):
        answered = attack.honest.request("PUT", "/v1/jobs/a", {"n": 0}, via=VIA, timeout_s=10).status == 400
    assert answered


def test_four_users_slow_documents_hold_up_no_fifths_large_one(attack: Attack) -> None:
    accomplices = [attack.cluster.add_user(f"accomplice{secrets.token_hex(4)}") for _ in range(3)]
    for user in attack.greedy, attack.greedy, *accomplices:
        slow = attack.send("PUT /v1/jobs/a", 16 * MIB, token=user.token, expect=True)
        assert slow.recv(4096).startswith(b"HTTP/1.1 100")
        attack.trickle([slow], 65536 * b" ")
    document = {"n": 0, "unused": 30_000 * [64 * "0"]}
    assert attack.honest.request("PUT", "/v1/jobs/a", document, via=VIA, timeout_s=60).status == 400


def test_three_slow_parts_block_no_fourth_when_memory_is_short(new_cluster: NewCluster,
                                                               example: Example) -> None:
    cluster = new_cluster(workers=4, settings={"memory_mb": 500})
    query = f"n=2000&sha256={hashlib.sha256().hexdigest()}"
    with Attack(cluster, example) as attack:
        for line in f"PUT /v1/jobs/a/matrix/0?{query}", "PUT /v1/jobs/a/pieces?n=2000", "PUT /v1/discard":
            slow = attack.send(line, 16 * MIB, expect=True)
            assert slow.recv(4096).startswith(b"HTTP/1.1 100")
            attack.trickle([slow], 32768 * b" ")
        attack.greedy.solve(example("random", 200), via=VIA, timeout=120)
