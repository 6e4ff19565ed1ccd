"""An acknowledged, well-conditioned job never ends if its cut has more strips than the matrix would have raw
parts.

Steps: ann uploads a matrix of order 640 as slabs, in 40 strips of 16 rows. The cut, the slabs and the
commit are all accepted. The job then begins one epoch after another, with "recovering: a message or
record is malformed: it should hold that a part is in the matrix". After a minute it is set aside as
paused, and tried again for ever. A low-rank attempt is not affected. From order 2,048, that is any cut
whose strips have under 64 rows on average. The API allows strips of 1 to 768 rows.

Promise: L1 (every acknowledged job ends by itself), R8 (no regular system fails), U3 (a bad cut is
refused).

Cause: the dense plan lists the matrix's stored parts, which for a coded matrix are its strips.
src/job/protocol/checks.cpp compares their numbers with the count of *raw* parts in the layout.
check_count_of_slabs (src/node/ingest/slabs.cpp) lets a cut have more. The coordinator takes the refusal
for a passing fault (src/job/coordinator/coordinator.cpp).

Control: the same matrix in 32 strips of 20 rows is solved in seconds. A fix may refuse the cut.
"""

import hashlib
import struct
import time

import numpy as np
from case import cluster, given, main, promise

N = 640
PRIME = 2**64 - 59


def sha(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def field(data: bytes) -> bytes:
    return struct.pack("<I", len(data)) + data


def varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def limbs(words):
    return [(words >> np.uint64(16 * k) & np.uint64(65535)).astype(float) for k in range(4)]


def plain_tile(numbers) -> bytes:
    form = b"\1" + field(numbers.tobytes()) if numbers.any() else b"\0"
    return struct.pack("<BBHH", 1, 1, *numbers.shape) + field(b"\0") + form


class Coded:
    """A real matrix in its own order, as docs/codec.md and docs/http.md say. Each strip is one slab."""

    def __init__(self, a, height: int, width: int) -> None:
        self.a, self.n = a, len(a)
        n = self.n
        self.strips, self.clusters = (
            [range(k, min(n, k + size)) for k in range(0, n, size)] for size in (height, width)
        )
        orders = [
            b"".join(varint(len(run)) + bytes(2 if member else 0 for member in run) for run in runs)
            for runs in (self.strips, self.clusters)
        ]
        self.cut = struct.pack("<BBI", 1, 1, n) + field(b"key") + field(orders[0]) + field(orders[1])
        seed = hashlib.sha256(f"farsolve matrix {n} {n} float64 key".encode()).digest()
        weights = np.frombuffer(
            b"".join(hashlib.sha256(seed + str(k).encode()).digest() for k in range(n)), "<u8"
        ).reshape(n, 4)
        lanes = []
        for strip in self.strips:
            bits, own = limbs(a[strip.start:strip.stop].view("<u8") + np.uint64(1)), []
            for draw in (0, 1):
                products = [part @ np.stack(limbs(weights[:, 2 + draw]), 1) for part in bits]
                rows = sum(
                    products[i][:, j].astype(np.int64).astype(object) << 16 * (i + j)
                    for i in range(4)
                    for j in range(4)
                )
                own.append(int((rows * weights[strip.start:strip.stop, draw].astype(object)).sum()) % PRIME)
            lanes.append(own)
        self.sums = [struct.pack("<4Q", *own, 0, 0).hex() for own in lanes]
        self.total = struct.pack("<4Q", *(sum(lane) % PRIME for lane in zip(*lanes)), 0, 0).hex()

    def submit(self, user, job: str, b, other_tiles: dict | None = None, **options):
        """Returns the commit's reply, or the first refusal. `other_tiles` replaces some tiles' bytes."""
        path, n = f"/v1/jobs/{job}", self.n
        given(user.request("PUT", path, {"n": n}).status == 200, "the upload opens")
        bodies = [(f"cut?n={n}", self.cut), (f"rhs/0?n={n}", b.tobytes())]
        for i, strip in enumerate(self.strips):
            tiles = [
                (other_tiles or {}).get((i, j))
                or plain_tile(self.a[strip.start:strip.stop, run.start:run.stop])
                for j, run in enumerate(self.clusters)
            ]
            bodies.append(
                (f"slabs/{i}?n={n}&cut={sha(self.cut)}&sum={self.sums[i]}", b"".join(map(field, tiles)))
            )
        for target, body in bodies:
            reply = user.request("PUT", f"{path}/{target}&sha256={sha(body)}", body)
            if reply.status != 200:
                return reply
        return user.request(
            "POST",
            path + "/commit",
            {
                "n": n,
                "matrix_parts": [*self.sums, sha(self.cut)],
                "cut_sha256": sha(self.cut),
                "matrix_sum": self.total,
                "rhs_parts": [sha(b.tobytes())],
                "rhs_is_vector": True,
                **options,
            },
        )


def ending(user, job: str, limit_s: float) -> dict:
    deadline = time.monotonic() + limit_s
    while True:
        status = user.request("GET", f"/v1/jobs/{job}?wait_s=5").json
        if status.get("state") in ("solved", "failed", "cancelled") or time.monotonic() > deadline:
            return status


def case() -> None:
    random = np.random.default_rng(0)
    a, b = random.standard_normal((N, N)) + 100 * np.eye(N), random.standard_normal(N)
    with cluster(workers=4) as lab:
        ann = lab.add_user("ann")
        given(Coded(a, 20, 512).submit(ann, "control", b).status == 200, "the control is acknowledged")
        given(ending(ann, "control", 90)["state"] == "solved", "the control is solved")
        reply = Coded(a, 16, 512).submit(ann, "thin", b)
        if reply.status == 400:
            return promise(True, f"refused: {reply.json['message']}")
        given(reply.status == 200 and reply.json["acknowledged"], "the job is acknowledged")
        job = ending(ann, "thin", 90)
        promise(
            job["state"] == "solved",
            f"after 90 s at most, the job is {job['state']}, in epoch {job['epoch']}: {job['reason']}",
        )


main(case)
