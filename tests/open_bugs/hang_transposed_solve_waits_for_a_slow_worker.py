"""One worker of eight crawls, and answers pings. A load case takes as long as ever, but with --transpose it
goes at that worker's pace.

Every strip of A has a second holder, which is idle. The worker gets 2% of a core, by SIGSTOP and SIGCONT
every 50 ms. The controls are the same transposed load case before the worker is slowed, and the plain
load case while it is.

Promises L5 (one slow node stalls no job), T1 (a job waits for no member whose twin answers) and C9.
Cause: passes with the transpose and the measuring of columns go through DistributedMatrix::sum_over_rows
(src/job/passes/distributed_matrix.cpp, called at 289 and 369). It passes a reader by only if that is
lost, or silent in the pass's first 0.7 s, and for the columns not even then. Plain passes ask the twin of
a late reader (hedged_pass.cpp).
"""

import os
import signal
import threading
import time

import numpy as np
from case import SCRATCH, cluster, given, main, promise

N, SHARE, PERIOD_S = 8000, 0.02, 0.05


def crawl(pid, stop):
    while not stop.is_set():
        os.kill(pid, signal.SIGSTOP)
        time.sleep(PERIOD_S * (1 - SHARE))
        os.kill(pid, signal.SIGCONT)
        time.sleep(PERIOD_S * SHARE)


def case():
    np.save(b := SCRATCH / "b.npy", np.random.default_rng(1).standard_normal(N))
    with cluster(workers=8) as lab:
        first = lab.ask(
            "solve", example="dam", n=N, id="dam", coding="coded", keep="1h", output=SCRATCH / "x.npy"
        )

        def load_case(timeout, **options):
            began = time.monotonic()
            reply = lab.run("solve", b, matrix_of="dam", output=SCRATCH / "x.npy", timeout=timeout, **options)
            given(reply.code in (0, 3), reply.stderr)
            return time.monotonic() - began

        plain, transposed = load_case(100), load_case(100, transpose=True)
        home = lab.node(first["coordinator"]).site
        slow = [worker for worker in lab.nodes("worker") if worker.site != home][-1]
        stop = threading.Event()
        (thread := threading.Thread(target=crawl, args=(slow.pid, stop))).start()
        try:
            slowed_plain = load_case(100)
            given(
                slowed_plain < 3 * plain + 5,
                f"a plain load case passes the slow worker by: {slowed_plain:.1f} s for {plain:.1f}",
            )
            limit = 4 * transposed + 10
            slowed_transposed = load_case(2 * limit, transpose=True)
        finally:
            stop.set(), thread.join()
        print(
            f"control: a plain load case takes {plain:.1f} s, and {slowed_plain:.1f} s beside the slow worker"
        )
        promise(
            slowed_transposed < limit,
            f"a transposed one takes {transposed:.1f} s, and {slowed_transposed:.1f} s or more beside it",
        )


main(case)
