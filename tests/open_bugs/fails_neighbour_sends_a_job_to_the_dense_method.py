"""No fault. Two users solve the same weakly held model. Alone, it is solved compressed. Beside the first,
the second job goes dense.

Each job is reserved memory for its first
FP32 attempt only, so the scheduler lets both in. A hold point keeps the first in its refinement until the
second waits, has given up its FP64 attempt, or has ended. The first job is the control. At n = 250,000
the dense method takes 22 minutes and five times the memory, or is refused.

Promises R17 (conditions up to 5e13 stay compressed) and L6.
Cause: Reservations::reserve prices first_attempt (src/scheduler/reservations.cpp), and reserve_for lets
any later low-rank attempt run (src/job/coordinator/coordinator.cpp). Run::note_shortage
(src/job/coordinator/low_rank/run_faults.cpp) ignores `crowded` if the job may go dense, and a fine copy
that is dropped for a neighbour (src/job/worker/low_rank/factors.cpp) reports no shortage at all.
"""

import time

from case import SCRATCH, System, cluster, given, main, promise
from farsolve_lab import holds

N, MEMORY_MB = 5500, 900


def rungs(job):
    return [(attempt["method"], attempt["precision"], attempt["outcome"]) for attempt in job["attempts"]]


def case():
    model = System.example(SCRATCH / "model", "springs-1e-10", N)
    with holds.enabled(), cluster(
        {"memory_mb": MEMORY_MB, "threads": 2}, workers=2, sites=2, rtt_ms=2
    ) as lab:
        ann, bob = lab.add_user("ann"), lab.add_user("bob")
        holds.hold("first", "refining")
        ann.submit(model, id="first")
        for point in ("loading", "refining"):  # of the second attempt
            holds.await_coordinator("first")
            holds.hold("first", point)
        holds.await_coordinator("first", 200)

        bob.submit(model, id="second")
        started_by = time.monotonic() + 15

        def is_decided(job):
            waits = job["state"] == "queued" and time.monotonic() > started_by
            return (
                waits
                or job["state"] in ("solved", "failed")
                or [one[2] != "running" for one in rungs(job)].count(True) > 1
            )

        bob.watch("second", is_decided, 300, 0.5)
        holds.release("first")
        first = ann.finish("first", model)
        given(
            all(method == "low-rank" for method, *_ in rungs(first)),
            f"the first job stays compressed: {rungs(first)}",
        )
        second = bob.watch("second", lambda job: job["state"] in ("solved", "failed"), 400, 0.5)
        print("control:", rungs(first), [attempt["detail"] for attempt in second["attempts"]], sep="\n")
        promise(
            second["state"] == "solved" and all(method == "low-rank" for method, *_ in rungs(second)),
            f"beside the first, the second job is {second['state']} after {rungs(second)}",
        )


main(case)
