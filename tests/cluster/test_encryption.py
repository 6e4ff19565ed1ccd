"""Only the cluster's own nodes get in at any node's ports, and clients believe only its own workers."""

import socket
import ssl
import struct
import subprocess
import tomllib
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from common import UNAVAILABLE, Example, NewCluster, wait_until_it_serves
from preloading import FAKETIME, preload

from farsolve_lab import Cluster, Json, farsolve, wait_until
from farsolve_lab.network import inside_network_of

HELLO, GOODBYE = int.from_bytes(b"FSNP", "little"), 2
MOST_WAITING = 2048
PORTS = ["worker", "supervisor", "etcd-client", "etcd-peer"]


def crc64(data: bytes) -> int:
    ones = crc = 2**64 - 1
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0xC96C5795D7870F42 if crc & 1 else 0)
    return crc ^ ones


def frame(kind: int, header: bytes = b"") -> bytes:
    sizes = struct.pack("<III", kind, len(header), 0)
    body = sizes + struct.pack("<I", crc64(sizes) % 2**32) + header
    return body + struct.pack("<Q", crc64(body))


def visit(version: int = 6, oldest: int = 6) -> bytes:
    """All that a node with nothing to say would send."""
    return frame(HELLO, b"\x0a\x09visitor:1" + bytes([0x10, version, 0x18, oldest])) + frame(GOODBYE)


class Port:
    """One of a node's ports, with a question that it answers if it takes the caller for a node."""

    def __init__(self, cluster: Cluster, kind: str) -> None:
        self.node = cluster.node("worker1" if kind == "worker" else "voter1")
        key = "client_address" if kind == "etcd-client" else "peer_address"
        self.host, port = (self.node.address or self.node.etcd_addresses()[key]).split(":")
        self.port = int(port) + (1000 if kind == "supervisor" else 0)
        self.question = b"GET /version HTTP/1.0\r\n\r\n" if "etcd" in kind else visit()
        self.answer = b"HTTP/1.0 200" if "etcd" in kind else b"."

    def connect(self) -> socket.socket:
        assert self.node.pid
        with inside_network_of(self.node.pid):
            return socket.create_connection((self.host, self.port), 120)

    def ask(self, context: ssl.SSLContext | None, question: bytes | None = None) -> bytes:
        with suppress(ssl.SSLError, ConnectionError), self.connect() as raw:
            with context.wrap_socket(raw, server_hostname=self.host) if context else raw as connection:
                connection.sendall(question or self.question)
                return connection.recv(1000)
        return b""

    def admits(self, context: ssl.SSLContext | None) -> bool:
        return self.ask(context).startswith(self.answer)

    def await_log(self, sentence: str) -> None:
        wait_until(lambda: sentence in Path(self.node.log).read_text(), f"the log to say '{sentence}'")


def as_client(cluster: Cluster) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=cluster.folder / "ca.pem")


def showing(cluster: Cluster, credentials: Json, scratch: Path) -> ssl.SSLContext:
    (scratch / "identity.pem").write_text(credentials["certificate"] + credentials["key"])
    context = as_client(cluster)
    context.load_cert_chain(scratch / "identity.pem")
    return context


@pytest.fixture
def as_node(cluster: Cluster, scratch: Path) -> ssl.SSLContext:
    return showing(cluster, cluster.node("worker2").read_config()["tls"], scratch)


def planned_worker(folder: Path, host: str, *options: str) -> Path:
    inventory = folder / "inventory.toml"
    inventory.write_text(f'data_dir = "{folder}/data"\n[sites]\nsite1 = ["{host}"]\n')
    farsolve("init", inventory, folder, *options).checked()
    return folder / "nodes/worker1.toml"


@pytest.mark.parametrize("kind", PORTS)
def test_a_port_admits_nodes_and_nobody_else(cluster: Cluster, kind: str, as_node: ssl.SSLContext,
                                             scratch: Path) -> None:
    port = Port(cluster, kind)
    assert port.admits(as_node)
    assert not port.admits(None)
    assert not port.admits(as_client(cluster))
    foreign = tomllib.loads(planned_worker(scratch, port.host).read_text())["tls"]
    assert not port.admits(showing(cluster, foreign, scratch))
    port.await_log(f"to {port.host}:{port.port}: its certificate is refused")


def test_an_expired_certificate_neither_gets_in_nor_starts_a_node(cluster: Cluster, scratch: Path) -> None:
    for name in ("ca.pem", "ca.key"):
        (scratch / name).write_bytes((cluster.folder / name).read_bytes())
    port = Port(cluster, "worker")
    config = planned_worker(scratch, port.host, "--valid-days=0")
    expired = showing(cluster, tomllib.loads(config.read_text())["tls"], scratch)
    assert not port.admits(expired)
    port.await_log("certificate has expired")
    assert "certificate has expired" in farsolve("node", config=config).stderr

    renewed = planned_worker(scratch, port.host, "--renew")
    assert port.admits(showing(cluster, tomllib.loads(renewed.read_text())["tls"], scratch))


def test_a_certificate_is_short_enough_for_safari(scratch):
    certificate = tomllib.loads(planned_worker(scratch, "127.0.0.1").read_text())["tls"]["certificate"]
    dates = subprocess.check_output(["openssl", "x509", "-noout", "-dates"], input=certificate, text=True)
    begin, end = (ssl.cert_time_to_seconds(line.partition("=")[2]) for line in dates.splitlines())
    assert 2 * 365 < (end - begin) / 86400 <= 825


def test_nodes_stop_when_their_certificates_expire_and_the_others_carry_on(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster = new_cluster()
    clock, expiring = scratch / "clock", ["worker1", "voter1"]
    clock.write_text("+0\n")
    for name in expiring:
        preload(cluster, name, FAKETIME, FAKETIME_TIMESTAMP_FILE=clock, FAKETIME_CACHE_DURATION=1,
                FAKETIME_DONT_FAKE_MONOTONIC=1)

    def down() -> set[str]:
        return {node["name"] for node in cluster.ask("cluster", via="worker2")["nodes"] if not node["live"]}

    wait_until_it_serves(cluster, "worker1")
    wait_until(lambda: not down(), "all nodes to be live")
    (scratch / "draft").write_text("+100y\n")
    (scratch / "draft").replace(clock)
    for name in expiring:
        log = Path(cluster.node(name).log)
        wait_until(lambda: "certificate has expired, so it stops" in log.read_text(), f"{name} to say why")
    wait_until(lambda: down() == set(expiring), "both to be down")
    cluster.solve(example("random", 300), via="worker2")


def test_etcdctl_reads_the_job_table_only_with_a_node_s_key(cluster: Cluster) -> None:
    voter = cluster.node("voter1")
    command = voter.etcdctl("--command-timeout=2s", "--dial-timeout=2s", "get", "", "--prefix", "--keys-only")
    keyless = [word for word in command if not word.startswith(("--cert=", "--key="))]
    assert subprocess.run(cluster.inside(voter.site, command), capture_output=True, check=True).stdout
    assert not subprocess.run(cluster.inside(voter.site, keyless), capture_output=True).stdout


def test_only_etcd_s_ports_accept_tls_1_2(cluster: Cluster, as_node: ssl.SSLContext) -> None:
    as_node.maximum_version = ssl.TLSVersion.TLSv1_2
    assert [kind for kind in PORTS if Port(cluster, kind).admits(as_node)] == ["etcd-client", "etcd-peer"]


def test_a_later_version_gets_in_unless_it_has_left_ours_behind(cluster: Cluster,
                                                                as_node: ssl.SSLContext) -> None:
    port = Port(cluster, "worker")
    assert port.ask(as_node, visit(version=100, oldest=1)) == b"."
    assert port.ask(as_node, visit(version=1, oldest=1)) == b"!"
    assert port.ask(as_node, visit(version=100, oldest=99)) == b"!"
    port.await_log("refused visitor:1: it speaks versions 99 to 100 of the protocol")


def test_a_client_tells_another_cluster_nothing(cluster: Cluster, scratch: Path) -> None:
    planned_worker(scratch, "elsewhere")
    ours, theirs = ((folder / "ca.pem").read_text() for folder in (cluster.folder, scratch))
    assert ours in cluster.config.read_text()
    (scratch / "client.toml").write_text(cluster.config.read_text().replace(ours, theirs))
    reply = Cluster(scratch).run("cluster", via="worker1")
    assert reply.code == UNAVAILABLE and "its certificate is refused" in reply.stderr


def test_the_api_does_not_answer_in_the_clear(cluster: Cluster) -> None:
    host, port = cluster.node("worker1").api_address.split(":")
    with suppress(ConnectionError), socket.create_connection((host, int(port)), 120) as connection:
        connection.sendall(b"GET /v1/health HTTP/1.1\r\n\r\n")
        assert b"quorum" not in connection.recv(1000)


def test_an_endless_handshake_is_cut_short(cluster: Cluster) -> None:
    port = Port(cluster, "worker")
    beginning = b"\x16\x03\x01\x40\x00" + b"\x01\x01\xff\x00".ljust(16384, b"\0")  # of a hello of 128 KiB
    assert port.ask(None, beginning) == b""
    port.await_log("excessive message size")


def is_open(connection: socket.socket) -> bool:
    connection.setblocking(False)
    try:
        return connection.recv(1) != b""
    except OSError as problem:
        return isinstance(problem, BlockingIOError)


@pytest.mark.usefixtures("many_descriptors")
def test_crowds_of_slow_strangers_are_bounded_and_keep_nobody_out(cluster: Cluster, as_node: ssl.SSLContext,
                                                                  example: Example) -> None:
    with ExitStack() as stack:
        crowds = []
        for port in (Port(cluster, kind) for kind in PORTS):
            crowd = [stack.enter_context(port.connect()) for _ in range(MOST_WAITING + 100)]
            crowd[-1].sendall(b"\x16\x03")
            assert port.admits(as_node)
            assert sum(map(is_open, crowd)) <= MOST_WAITING
            crowds.append(crowd)
        cluster.solve(example("random", 300), via="worker1", panel_width=32)
        wait_until(lambda: not any(is_open(each) for crowd in crowds for each in crowd), "all to be closed")


def test_a_cluster_that_does_not_encrypt_still_solves(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(workers=4, settings={"encrypt": 0})
    cluster.solve(example("random", 300))
    assert "ca" not in tomllib.loads(cluster.config.read_text())
    assert Port(cluster, "worker").admits(None)
