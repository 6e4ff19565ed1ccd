"""After a rolling restart, `multiply` on a pinned matrix with low-rank factors is exit 3 on a healthy
cluster, and again when it is repeated.

Steps: solve `dam` (n = 4,020, so low rank) with `--keep 1h`. Restart the workers one by one as `may-stop`
allows (a power cut does the same), and wait until the cluster is whole. Run `multiply` with a long
timeout. It gives up within seconds: "no product could be made: the workers no longer have all of the
factors". `resident_share=0` gives it the path of every matrix that is too large for one worker.

Promise Y2: `multiply` outlives lost factors. docs/submitting.md: "If the workers have lost the matrix's
factors, it first runs a load case that makes them again".

Cause: that load case has b = 0 (src/client/held/held_solve.cpp, restore_factors). It adopts the saved
factors and ends "with 0 triangular solves", before the workers have read them from the store, and its end
stops the reading. The guest takes only factors that are whole in memory (src/job/held/guest.cpp). After
three such load cases the client gives up (held_solve.cpp).

Controls: the same product before the restart, and after another restart that is followed by a load case
with a real b.
"""

import time

import numpy as np
from case import SCRATCH, cluster, farsolve, given, main, promise, wait_until

N = 4020


def case():
    farsolve("example", "dam", N, SCRATCH).checked()
    a, x = np.load(SCRATCH / "A.npy"), np.random.default_rng(1).standard_normal(N)
    np.save(SCRATCH / "X.npy", x)
    with cluster(dict(resident_share=0), workers=8) as lab:

        def multiply():
            began = time.monotonic()
            reply = lab.run(
                "multiply", SCRATCH / "X.npy", matrix_of="base", output=SCRATCH / "Y.npy", timeout=120
            )
            is_right = (
                reply.code == 0
                and (np.abs(np.load(SCRATCH / "Y.npy") - a @ x) <= 1e-13 * (np.abs(a) @ np.abs(x))).all()
            )
            return (
                is_right,
                f"exit {reply.code} after {time.monotonic() - began:.0f} s {reply.stderr.strip()}",
            )

        def restart():
            for worker in lab.workers():
                lab.run("may-stop", worker, wait=True, timeout=60).checked()
                lab.stop(worker)
                lab.restart(worker)
            wait_until(
                lambda: (view := lab.run("cluster", json=True, timeout=5)).code == 0
                and all(node["live"] for node in view.json["nodes"])
                and lab.run("status", "base").code == 0,
                "the cluster to be whole",
            )
            time.sleep(5)

        job = lab.ask(
            "solve", SCRATCH / "A.npy", SCRATCH / "b.npy", id="base", keep="1h", output=SCRATCH / "x.npy"
        )
        given(job["attempts"][-1]["method"] == "low-rank", "low-rank factors")
        given(*multiply())
        time.sleep(3)
        restart()
        lab.ask("solve", SCRATCH / "b.npy", matrix_of="base", output=SCRATCH / "x.npy")
        given(*multiply())
        print("control: multiply works before a restart, and after one if a real load case comes first")
        restart()
        for attempt in range(1, 4):
            holds, what = multiply()
            promise(holds, f"multiply {attempt} after the restart: {what}")
            if holds:
                break


main(case)
