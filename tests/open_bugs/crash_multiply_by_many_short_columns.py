"""One ordinary `farsolve multiply`, of a 1 x 1 matrix by many columns, makes all four small workers run out
of memory.

Steps: four workers of 450 MB with two threads each. ann solves a system of order 1, and multiplies its
matrix by an X of 96 MB. The client sends X in requests of 4 MiB, two to each host. Each takes its host
about 270 MB, where the API has counted 8 MB. The workers start again, and the command exits 3. A host
works on two such requests for resident matrices, and on up to eight for others. So a worker of 1,000 MB
dies too with `resident_share=0`. The cost falls with the order: at order 4, these workers live.

Promise: Q6 (workers keep to their stated memory), L2 (no node crashes), Y1 (`multiply` works for any
solved job's matrix).

Cause: a solve takes b in batches that `refinement_memory` grants, but a product takes all of a request's
columns at once (src/job/coordinator/epoch/held_system.cpp). The kernel keeps three sums for 16 rows of
every column, however few rows there are (src/numeric/system/wide_products.cpp). Only the body's bytes
limit the columns (src/core/api/held.hpp), and only they are counted (src/node/api/held_route.cpp).

Control: an X of the same size with a matrix of order 400. A fix may refuse so many columns.
"""

import numpy as np
from case import SCRATCH, cluster, given, main, promise

NUMBERS = 12_000_000


def case() -> None:
    random = np.random.default_rng(0)
    with cluster({"threads": 2}, workers=4, memory_cap_mb=450) as lab:
        ann = lab.add_user("ann")
        pids = {node.name: node.pid for node in lab.nodes("worker")}

        def multiply(n: int) -> tuple[int, list[str]]:
            a, x = random.standard_normal((n, n)) + 50 * np.eye(n), random.standard_normal((n, NUMBERS // n))
            np.save(SCRATCH / "A.npy", a), np.save(SCRATCH / "b.npy", x[:, 0]), np.save(SCRATCH / "X.npy", x)
            ann.ask(
                "solve", SCRATCH / "A.npy", SCRATCH / "b.npy", "-o", SCRATCH / "x.npy", id=f"n{n}", keep="1h"
            )
            reply = ann.run(
                "multiply", "--matrix-of", f"n{n}", SCRATCH / "X.npy", "-o", SCRATCH / "Y.npy", timeout=90
            )
            given(
                reply.code != 0 or np.allclose(np.load(SCRATCH / "Y.npy"), a @ x),
                "a product that is written is right",
            )
            return reply.code, [
                node.name
                for node in lab.nodes("worker")
                if node.pid != pids[node.name] or node.own_restarts()
            ]

        given(multiply(400) == (0, []), "the control is multiplied")
        code, dead = multiply(1)
        promise(code in (0, 2) and not dead, f"multiply exits {code}; workers that died: {dead or 'none'}")


main(case)
