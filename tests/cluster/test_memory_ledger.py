"""Whatever users send, a worker keeps within `memory_mb`, to which the kernel holds it here."""

import hashlib
import http.client
import re
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from common import NewCluster

from farsolve_lab import Cluster

PRIME = 2**64 - 59
SENDERS = 8


def lives(cluster: Cluster) -> list[tuple[object, object]]:
    return [(worker.pid, worker.own_restarts()) for worker in cluster.nodes("worker")]


def count(cluster: Cluster, event: str) -> float:
    pages = [cluster.request("GET", "/metrics?scope=worker", via=name).body for name in cluster.workers()]
    return sum(float(value) for page in pages for value in re.findall(rf'"{event}"}} (\S+)', page.decode()))


def test_a_product_with_a_million_short_columns_kills_no_worker(new_cluster: NewCluster,
                                                                scratch: Path) -> None:
    cluster = new_cluster(workers=4, rtt_ms=0, memory_cap_mb=450, settings={"threads": 2})
    before = lives(cluster)
    a, x = np.array([[50.5]]), np.random.default_rng(0).standard_normal((1, 6_000_000))
    for name, numbers in ("A", a), ("b", x[:, 0]), ("X", x):
        np.save(scratch / f"{name}.npy", numbers)
    cluster.ask("solve", scratch / "A.npy", scratch / "b.npy", "-o", scratch / "x.npy", id="one", keep="1h")
    cluster.ask("multiply", "--matrix-of", "one", scratch / "X.npy", "-o", scratch / "Y.npy", timeout=100)
    assert np.array_equal(np.load(scratch / "Y.npy"), 50.5 * x)
    assert lives(cluster) == before


def field(data: bytes) -> bytes:
    return struct.pack("<I", len(data)) + data


def order(runs: list[range]) -> bytes:
    """The natural one, in runs of under 16,384."""
    def length(size: int) -> bytes:
        return bytes([size] if size < 128 else [size & 127 | 128, size >> 7])

    return b"".join(length(len(run)) + bytes(2 if member else 0 for member in run) for run in runs)


def test_surveys_of_very_thin_strips_kill_no_worker(new_cluster: NewCluster) -> None:
    """A strip's survey has 15 bytes for each column, however few rows it has. These would take 720 MB."""
    n, height, width = 24_000, 3, 768
    cluster = new_cluster(workers=8, rtt_ms=0, memory_cap_mb=520)
    before, home, ann = lives(cluster), cluster.workers()[0], cluster.add_user("ann")
    strips, columns = ([range(at, min(n, at + size)) for at in range(0, n, size)] for size in (height, width))
    cut = struct.pack("<BBI", 1, 1, n) + field(b"key") + field(order(strips)) + field(order(columns))
    digest = hashlib.sha256(cut).hexdigest()
    seed = hashlib.sha256(f"farsolve matrix {n} {n} float64 key".encode()).digest()
    hashes = b"".join(hashlib.sha256(seed + str(k).encode()).digest() for k in range(n))
    weights = np.frombuffer(hashes, "<u8").reshape(n, 4).astype(object)
    of_columns = weights[:, 2:].sum(axis=0)
    zeros = b"".join(field(struct.pack("<BBHH", 1, 1, height, len(run)) + field(b"\0") + b"\0")
                     for run in columns)
    opened = ann.request("PUT", "/v1/jobs/thin", {"n": n, "rereadable": True})
    assert opened.status == 200, opened.body
    assert ann.request("PUT", f"/v1/jobs/thin/cut?n={n}&sha256={digest}", cut).status == 200

    def send(first: int) -> None:
        connection = http.client.HTTPConnection("worker")
        connection.sock = ann.connect(home)
        for slab in range(first, 2000, SENDERS):
            lanes = weights[strips[slab].start:strips[slab].stop, :2].sum(axis=0) * of_columns % PRIME
            query = (f"n={n}&cut={digest}&home={home}&sum={struct.pack('<4Q', *lanes, 0, 0).hex()}"
                     f"&sha256={hashlib.sha256(zeros).hexdigest()}")
            connection.request("PUT", f"/v1/jobs/thin/slabs/{slab}?{query}", zeros,
                               {"Authorization": f"Bearer {ann.token}"})
            reply = connection.getresponse()
            assert (reply.status, reply.read())[0] == 200
        connection.close()

    with ThreadPoolExecutor(SENDERS) as senders:
        list(senders.map(send, range(SENDERS)))
    assert count(cluster, "survey.lacked_room") > 0
    assert lives(cluster) == before
