"""While one user multiplies by eight matrices now and then, another user's `multiply` on her own matrix
exits 3, for as long as he goes on.

Steps: ann and bob have unrelated matrices, and nothing is shared. bob has eight solved jobs whose first
host is that of ann's job. A reply names each job's hosts. He sends one small product to each every ten
seconds. ann's `farsolve multiply` then makes three needless jobs, and exits 3: "no product could be made:
workerN hosts too many matrices". Nine matrices of any users that meet at one host do the same. With four
workers, that is plain use of a few dozen matrices. `resident_share=0` only keeps the matrices small: by
default, every matrix above order 13,000 (with one thread) takes this path.

Promise: Y1 and Y2 (`multiply` works for any solved job's matrix, and makes no job), and docs/security.md,
by which no user stops another.

Cause: a host serves at most eight "guests", with no share for each user, and a guest stays until it has
been idle for 30 s (src/job/held/held_solves.cpp, src/job/held/guest.cpp). No idle one makes way. A
`lu_solve` falls back on a job, but a product can only be asked of host 0: the client takes the refusal
for lost factors (src/client/held/held_solve.cpp).

Control: while bob uses seven of the eight, ann's product succeeds.
"""

import hashlib
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from case import SCRATCH, cluster, given, main, promise

N = 60


def case() -> None:
    random = np.random.default_rng(0)
    a, x = random.standard_normal((N, N)) + 20 * np.eye(N), random.standard_normal(N)
    np.save(SCRATCH / "A.npy", a), np.save(SCRATCH / "x.npy", x)

    def first_host(user, job: str) -> str:
        reply = user.request(
            "POST", f"/v1/jobs/{job}/solve?rhs_count=0&sha256={hashlib.sha256(b'').hexdigest()}"
        )
        given(reply.status == 200, f"the hosts are named: {reply.body[:200]}")
        return json.loads(reply.body)["hosts"][0]["name"]

    def multiply(user, job: str):
        return user.request(
            "POST", f"/v1/jobs/{job}/multiply?sha256={hashlib.sha256(x.tobytes()).hexdigest()}", x.tobytes()
        )

    with cluster({"resident_share": 0}, workers=4) as lab:
        ann, bob = lab.add_user("ann"), lab.add_user("bob")
        ann.ask(
            "solve", SCRATCH / "A.npy", SCRATCH / "x.npy", "-o", SCRATCH / "ann.npy", id="bridge", keep="1h"
        )
        host, beside = first_host(ann, "bridge"), []

        def solve(k: int) -> None:
            if len(beside) < 8:
                np.save(SCRATCH / f"B{k}.npy", a + (k + 1) * np.eye(N))
                bob.ask(
                    "solve",
                    SCRATCH / f"B{k}.npy",
                    SCRATCH / "x.npy",
                    "-o",
                    SCRATCH / f"bob{k}.npy",
                    id=f"dam{k}",
                    keep="1h",
                )
                beside.extend([f"dam{k}"] * (first_host(bob, f"dam{k}") == host))

        with ThreadPoolExecutor(3) as pool:
            list(pool.map(solve, range(100)))
        given(len(beside) >= 8, "eight of bob's jobs have that host")

        def product_of_ann(busy: list[str]):
            with ThreadPoolExecutor(8) as pool:
                given(
                    all(reply.status == 200 for reply in pool.map(lambda job: multiply(bob, job), busy)),
                    "bob gets his products",
                )
            stop = threading.Event()

            def go_on() -> None:
                while not stop.wait(10):
                    [multiply(bob, job) for job in busy]

            thread = threading.Thread(target=go_on)
            thread.start()
            try:
                return ann.run(
                    "multiply",
                    "--matrix-of",
                    "bridge",
                    SCRATCH / "x.npy",
                    "-o",
                    SCRATCH / "y.npy",
                    timeout=120,
                )
            finally:
                stop.set(), thread.join()

        reply = product_of_ann(beside[:7])
        given(
            reply.code == 0 and np.allclose(np.load(SCRATCH / "y.npy"), a @ x),
            f"the control is multiplied: {reply.stderr}",
        )
        time.sleep(35)  # so that her matrix is no longer in use
        reply = product_of_ann(beside[:8])
        promise(
            reply.code == 0,
            f"while bob uses eight matrices, ann's multiply exits {reply.code}: {reply.stderr.strip()}",
        )


main(case)
