"""A client in an office: behind a proxy or a port forward, with a cap on its rate, and told of the end."""

import base64
import copy
import select
import socket
import socketserver
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest
from common import BAD_INPUT, NO_SUCH_JOB, UNAVAILABLE, Example, NewCluster, new_id
from test_held import N, numbers

import farsolve
from farsolve_lab import Cluster, Json, wait_until


class Relay(socketserver.ThreadingTCPServer):
    """A port forward to `only`, or else a proxy to the cluster's workers, and to nothing else."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, cluster: Cluster, only: str = "", secret: bytes = b"") -> None:
        super().__init__(("127.0.0.1", 0), Tunnel)
        self.workers = [each["address"] for each in tomllib.loads(cluster.config.read_text())["endpoints"]]
        self.only, self.secret = only, secret
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.seen: list[bytes] = []
        self.openings: set[bytes] = set()
        self.refusals: list[float] = []  # their times
        self.greeting = b""  # before each reply
        self.cut_after: Callable[[int], bool] = lambda sent: False  # so many bytes from a client


class Tunnel(socketserver.StreamRequestHandler):
    server: Relay

    def asked_for(self) -> str:
        self.server.openings.add(self.request.recv(1, socket.MSG_PEEK))
        head = b"".join(iter(lambda: self.rfile.readline().strip() + b"\n", b"\n"))
        target = head.split()[1].decode() if head.startswith(b"CONNECT ") else ""
        credentials = b"Proxy-Authorization: Basic " + base64.b64encode(self.server.secret) + b"\n"
        status = 407 if credentials not in head else 200 if target in self.server.workers else 403
        self.server.refusals += [time.monotonic()] * (status == 407)
        self.wfile.write(self.server.greeting + b"HTTP/1.0 %d Words\r\n\r\n" % status)
        return target if status == 200 else ""

    def handle(self) -> None:
        with suppress(OSError):
            host, _, port = (self.server.only or self.asked_for()).rpartition(":")
            if host:
                with socket.create_connection((host, int(port))) as worker:
                    self.relay(worker)

    def relay(self, worker: socket.socket) -> None:
        other, sent = {worker: self.request, self.request: worker}, 0
        while piece := (source := select.select(list(other), [], [])[0][0]).recv(1 << 16):
            if source is self.request and self.server.cut_after(sent := sent + len(piece)):
                return
            self.server.seen.append(piece)
            other[source].sendall(piece)


@contextmanager
def serving(relay: Relay) -> Iterator[Relay]:
    with relay:
        threading.Thread(target=relay.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield relay
        finally:
            relay.shutdown()


def in_office(cluster: Cluster, folder: Path, first: str = "", endpoints: str | None = None) -> Cluster:
    head, mark, rest = cluster.config.read_text().partition("[[endpoints]]")
    office = copy.copy(cluster)
    office.config = folder / f"{new_id()}.toml"
    office.config.write_text(f"{first}\n{head}{mark}{rest if endpoints is None else endpoints}")
    return office


def test_a_connection_that_a_refusal_has_closed_opens_a_new_tunnel(cluster: Cluster, scratch: Path) -> None:
    with serving(Relay(cluster, secret=b"ann:word")) as proxy:
        config = in_office(cluster, scratch, f'proxy = "http://ann:word@{proxy.address}"').config
        config.write_text(config.read_text().replace(cluster.token, cluster.token[::-1]))
        client = farsolve.Client(config)
        for _ in range(3):  # each is refused before its body is sent
            with pytest.raises(farsolve.Error, match="token"):
                client.solve(numbers(600, 600), numbers(600), timeout=60)
    assert proxy.openings <= {b"C", b""}


def test_a_proxy_and_a_port_forward_carry_a_solve_unless_they_are_set_wrongly(cluster: Cluster,
                                                                              scratch: Path) -> None:
    worker = tomllib.loads(cluster.config.read_text())["endpoints"][0]
    a, b = numbers(600, 600), numbers(600)
    with (serving(Relay(cluster, secret=b"ann:p@ss%")) as proxy,
          serving(Relay(cluster, only=worker["address"])) as forward):
        def by_proxy(password: str) -> Cluster:
            return in_office(cluster, scratch, f'proxy = "http://ann:{password}@{proxy.address}/"')

        def by_forward(server: str) -> Cluster:
            return in_office(cluster, scratch, endpoints=f'\nname = "{worker["name"]}"\n'
                             f'address = "{forward.address}"\nserver_name = "{server}"\n')

        # Each keeps trying for some seconds.
        guessed, misnamed = by_proxy("guess").start("list"), by_forward("elsewhere.example").start("list")
        for office in by_proxy("p%40ss%25"), by_forward(worker["address"].rpartition(":")[0]):
            assert np.allclose(a @ farsolve.Client(office.config).solve(a, b), b)
        seen = b"".join(proxy.seen)
        assert len(seen) > a.nbytes and cluster.token.encode() not in seen and forward.seen
        refusal = guessed.wait()
        assert refusal.code == UNAVAILABLE and "valid user and password" in refusal.stderr
        assert proxy.address in refusal.stderr and "guess" not in refusal.stderr
        refusal = misnamed.wait()
        assert refusal.code == UNAVAILABLE and "mismatch" in refusal.stderr


def test_a_new_user_gets_the_proxy_but_not_the_admins_password(cluster: Cluster, scratch: Path) -> None:
    with serving(Relay(cluster, secret=b"ann:word")) as proxy:
        office = in_office(cluster, scratch, f'proxy = "http://ann:word@{proxy.address}"')
        theirs = tomllib.loads(office.add_user("colleague").config.read_text())
    assert theirs["proxy"] == f"http://{proxy.address}"


def test_a_refused_password_is_not_sent_again(cluster: Cluster, scratch: Path) -> None:
    with serving(Relay(cluster, secret=b"ann:word")) as proxy:
        refusal = in_office(cluster, scratch, f'proxy = "http://ann:old@{proxy.address}"').run("list")
        assert refusal.code == UNAVAILABLE and "valid user and password" in refusal.stderr
        # Only those that set out before the first refusal was heard may follow it. The command tries for 6 s.
        assert len(proxy.refusals) <= 6 and proxy.refusals[-1] - proxy.refusals[0] < 3
        proxy.greeting = b"HTTP/1.1 100 Continue\r\n\r\n"
        in_office(cluster, scratch, f'proxy = "http://ann:word@{proxy.address}"').run("list").checked()


def test_a_body_goes_on_from_its_cut_though_its_first_tries_got_nowhere(cluster: Cluster,
                                                                        scratch: Path) -> None:
    a, b, fruitless = numbers(500, 500), numbers(500), iter(range(8))
    with serving(Relay(cluster, secret=b"ann:word")) as proxy:
        proxy.cut_after = lambda sent: sent > (8000 if sent > 8000 and next(fruitless, -1) >= 0 else 300_000)
        office = in_office(cluster, scratch, f'proxy = "http://ann:word@{proxy.address}"')
        assert np.allclose(a @ farsolve.Client(office.config).solve(a, b, timeout=120), b)


def test_mistakes_in_the_file_are_named(cluster: Cluster, scratch: Path) -> None:
    for line in ('proxy = "https://a:1"', 'proxy = "http://a"', 'proxy = "http://u:secret%@a:1"', "proxy = 3",
                 'proxy = "http://a:99999"', "max_upload_mbit = 0", 'max_upload_mbit = "5"',
                 "max_upload_mbit = nan", "max_upload_mbit = true", 'server_name = "a"'):
        refusal = in_office(cluster, scratch, line).run("list")
        assert refusal.code == BAD_INPUT and line.split()[0] in refusal.stderr, line
        assert "secret" not in refusal.stderr
    address = tomllib.loads(cluster.config.read_text())["endpoints"][0]["address"]
    for line in "max_upload_mbit = 5", 'server_name = "a:7001"', 'server_name = ""':
        refusal = in_office(cluster, scratch, endpoints=f'\naddress = "{address}"\n{line}').run("list")
        assert refusal.code == BAD_INPUT and line.split()[0] in refusal.stderr, line


def test_no_key_of_the_file_is_ignored(cluster: Cluster, scratch: Path) -> None:
    text, office = cluster.config.read_text(), in_office(cluster, scratch)
    for line in 'proxy = "http://a:1"', "max_upload_mbit = 5", 'proxi = "http://a:1"', "[office]":
        places = [text.replace(table, f"{line}\n{table}", 1) for table in ("[[plan.nodes]]", "[[endpoints]]")]
        for mistaken in *places, f"{text}\n{line}":
            office.config.write_text(mistaken)
            refusal = office.run("list")
            assert refusal.code == BAD_INPUT and line.split()[0].strip("[]") in refusal.stderr, mistaken
    refusal = in_office(cluster, scratch, "max_upload_mbits = 5").run("list")
    assert refusal.code == BAD_INPUT and '"max_upload_mbits" on line 1' in refusal.stderr


def test_no_upload_is_faster_than_its_cap(cluster: Cluster, scratch: Path) -> None:
    a, b = numbers(500, 500), numbers(500)
    client = farsolve.Client(in_office(cluster, scratch, "max_upload_mbit = 8").config)
    began = time.monotonic()
    job = client.submit(a, b)
    assert time.monotonic() - began > 0.9 * a.nbytes / 1e6
    assert np.allclose(a @ job.result(), b)


def test_status_gives_the_time_left_and_then_that_the_sender_is_silent(new_cluster: NewCluster,
                                                                       scratch: Path) -> None:
    cluster = new_cluster(workers=4, settings={"upload_expiry_s": 300})
    office = in_office(cluster, scratch, "max_upload_mbit = 80")
    sender = office.start("submit", "--example", "random", "--n", 8000, id="slow")  # for 51.2 s at least

    def has_an_end(job: Json) -> bool:
        return bool(job.get("senders", {}).get("remaining_s"))

    try:
        job = cluster.watch("slow", lambda job: has_an_end(job) and job["fraction"] > 0.1)  # past the start
    finally:
        sender.kill()
    # Nothing arrives faster than the cap.
    assert job["senders"]["remaining_s"] > 0.5 * (1 - job["fraction"]) * 51.2 and not job["senders"]["silent"]
    assert not has_an_end(cluster.watch("slow", lambda job: job["senders"]["silent"]))
    assert "no sender has been heard for" in cluster.run("status", "slow").stdout
    assert "no sender has been heard for" in farsolve.Client(cluster.config).attach("slow").report()


@pytest.mark.usefixtures("configured")
def test_wait_then_runs_a_command_that_gets_the_facts_as_text(cluster: Cluster, scratch: Path) -> None:
    group, trace = new_id(), scratch / "trace"
    label = f"'\"; touch {trace} $(touch {trace})"
    solved = farsolve.submit(numbers(N, N), numbers(N), label=label, group=group)
    failed = farsolve.submit(np.ones((N, N)), numbers(N), group=group)
    tell = 'printf "%s|" ' + " ".join(f'"$FARSOLVE_JOB_{key}"' for key in ("ID", "STATE", "LABEL", "REASON"))
    told = cluster.run("wait", solved.id, then=tell, json=True).checked()
    assert told.json["state"] == "solved" and f"{solved.id}|solved|{label}||" in told.stderr
    told = cluster.run("wait", failed.id, then=tell)
    assert told.code == 1 and told.stdout.endswith(f"{failed.id}|failed||{failed.status().reason}|")
    told = cluster.run("wait", group=group, then='echo "$FARSOLVE_GROUP_SOLVED of $FARSOLVE_GROUP_JOBS."')
    assert told.code == 1 and told.stdout.endswith("1 of 2.\n")
    told = cluster.run("wait", solved.id, then="exit 7")
    assert told.code == BAD_INPUT and "exit code 7" in told.stderr
    assert cluster.run("wait", solved.id, then=" ").code == BAD_INPUT
    assert cluster.run("wait", new_id(), then=f"touch {trace}").code == NO_SUCH_JOB
    assert not trace.exists()


def test_a_slow_upload_gets_the_hint_that_here_is_sooner(cluster: Cluster, scratch: Path,
                                                         example: Example) -> None:
    system = example("random", 1500)
    office = in_office(cluster, scratch, "max_upload_mbit = 1")
    sender = office.start("solve", system.a, system.b, "-o", system.x)
    try:
        wait_until(lambda: "--here" in sender.said() or sender.done, "the hint")
    finally:
        sender.kill()
    job_id = sender.said().split()[1]
    assert "\nhint: at " in sender.said() and cluster.status(job_id)["state"] == "uploading"
    cluster.ask("delete", job_id)
