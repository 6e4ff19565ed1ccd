"""About 1.5 MB of valid slabs from an ordinary user, in an upload that is never committed, get a worker
killed for lack of memory.

Steps: four workers of 1,000 MB. ann, whose quota covers the matrix, opens an upload of order 24,000. Her
cut has strips of 3 rows, which the worker accepts (8,000 slabs, of 9,045 allowed). She puts slabs of
zeros, of 512 bytes each, with their true sums and with `home=` one worker. Each costs that worker, and
the one that gets the second copy, 360 KB of memory that is never given back. At n = 250,000 it is 3.7 MB
for a slab of 5 KB, and a cut may have 239,999 slabs. The sender chooses which workers die. Open load
cases take cuts too, so a reader of a shared matrix can do the same with a quota of 10 MB, by opening many
before he fills them.

Promise: Q6 (workers keep to their stated memory), L2 (no node crashes), U3 (a bad slab is refused, with
bounded work).

Cause: a worker surveys every strip that it holds whole, and keeps the survey: 15 bytes for each *column*
of the matrix, however few rows the strip has (src/matrix/strip_surveys.cpp). The limit of 128 MiB is
applied only when another matrix is begun, and never to the latest one (strip_surveys.cpp, "The latest
stays, however large"). check_count_of_slabs (src/node/ingest/slabs.cpp) bounds the slabs by n^2 / 65,536,
so the surveys of one upload can take n^3 / 4,400 bytes.

Control: all of the same matrix in the usual strips of 512 rows, to the same worker. A fix may refuse the
cut or the slabs, or keep less.
"""

import hashlib
import http.client
import json
import struct
import threading
import time
from pathlib import Path

import numpy as np
from case import cluster, given, main, promise

N, MEMORY_MB, PRIME, SENDERS, LONGEST_S = 24_000, 1000, 2**64 - 59, 12, 900


def field(data: bytes) -> bytes:
    return struct.pack("<I", len(data)) + data


def varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def clusters(size: int) -> list[range]:
    return [range(first, min(N, first + size)) for first in range(0, N, size)]


def order(runs: list[range]) -> bytes:
    return b"".join(varint(len(run)) + bytes(2 if member else 0 for member in run) for run in runs)


def send_zeros(user, job: str, height: int, home: str) -> tuple[int, int, str]:
    """Returns how many slabs and bytes were taken, and why no more were."""
    strips, columns = clusters(height), clusters(768)
    cut = struct.pack("<BBI", 1, 1, N) + field(b"key") + field(order(strips)) + field(order(columns))
    seed = hashlib.sha256(f"farsolve matrix {N} {N} float64 key".encode()).digest()
    weights = np.frombuffer(
        b"".join(hashlib.sha256(seed + str(k).encode()).digest() for k in range(N)), "<u8"
    )
    weights = weights.reshape(N, 4).astype(object)
    width = (16 << 20) // (height * 768 * 8 + 20)
    bands = [columns[first:first + width] for first in range(0, len(columns), width)]
    of_bands = [weights[band[0].start:band[-1].stop, 2:].sum(axis=0) for band in bands]
    opened = user.request("PUT", f"/v1/jobs/{job}", {"n": N, "rereadable": True})
    given(opened.status == 200, f"the upload opens: {opened.body[:200]}")
    digest = hashlib.sha256(cut).hexdigest()
    reply = user.request("PUT", f"/v1/jobs/{job}/cut?n={N}&sha256={digest}", cut)
    if reply.status != 200:
        return 0, 0, reply.json["message"]
    slabs, taken, problems, deadline = (
        iter(range(len(strips) * len(bands))),
        [],
        [],
        time.monotonic() + LONGEST_S,
    )

    def send() -> None:
        connection = http.client.HTTPConnection("worker")
        try:
            connection.sock = user.connect(home)
            for slab in slabs:
                if problems or time.monotonic() > deadline:
                    return
                strip, band = strips[slab // len(bands)], slab % len(bands)
                body = b"".join(
                    field(struct.pack("<BBHH", 1, 1, len(strip), len(run)) + field(b"\0") + b"\0")
                    for run in bands[band]
                )
                lanes = weights[strip.start:strip.stop, :2].sum(axis=0) * of_bands[band] % PRIME
                connection.request(
                    "PUT",
                    (
                        f"/v1/jobs/{job}/slabs/{slab}?n={N}&cut={digest}&home={home}"
                        f"&sum={struct.pack('<4Q', *lanes, 0, 0).hex()}"
                        f"&sha256={hashlib.sha256(body).hexdigest()}"
                    ),
                    body,
                    {"Authorization": f"Bearer {user.token}"},
                )
                answer = connection.getresponse()
                text = answer.read()
                (
                    taken.append(len(body))
                    if answer.status == 200
                    else problems.append(json.loads(text)["message"])
                )
        except (OSError, http.client.HTTPException) as error:
            problems.append(repr(error))

    threads = [threading.Thread(target=send) for _ in range(SENDERS)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    return len(taken), sum(taken), (problems or [""])[0]


def casualties(lab, pids: dict) -> list[str]:
    return [node.name for node in lab.nodes("worker") if node.pid != pids[node.name] or node.own_restarts()]


def largest_mb(lab) -> int:
    lines = [
        line
        for node in lab.nodes("worker")
        if node.pid
        for line in Path(f"/proc/{node.pid}/status").read_text().splitlines()
    ]
    return max(int(line.split()[1]) // 1024 for line in lines if line.startswith("VmHWM"))


def case() -> None:
    with cluster(workers=4, memory_cap_mb=MEMORY_MB) as lab:
        ann = lab.add_user("ann", max_stored_gb=5, max_jobs=1)
        pids, home = {node.name: node.pid for node in lab.nodes("worker")}, lab.workers()[0]
        slabs, size, problem = send_zeros(ann, "usual", 512, home)
        time.sleep(5)
        given(slabs > 0 and not problem and not casualties(lab, pids), f"the control is taken: {problem}")
        print(
            f"control: {slabs} slabs of {size} bytes in all; the largest worker has taken"
            f" {largest_mb(lab)} MB"
        )
        (
            ann.ask("delete", "usual")
            if ann.run("cancel", "usual").code in (0, 1)
            else given(False, "the control is cancelled")
        )

        slabs, size, problem = send_zeros(ann, "thin", 3, home)
        for _ in range(15):
            if not casualties(lab, pids):
                time.sleep(1)
        time.sleep(3)
        dead = casualties(lab, pids)
        promise(
            not dead,
            (
                f"after {slabs} slabs of {size / 1e6:.1f} MB in all ({problem or 'none refused'}), "
                f"workers that died: {dead or 'none'}"
            ),
        )


main(case)
