"""Three workers of eight are down. A sound, weakly held model, which the whole cluster solves, is
acknowledged and then FAILS: "may be free to move".

The job is let in as one that fits only compressed, and it needs the FP64 rung. With fewer workers, the
others have no room for all of the fine copy, and drop it in silence. The rung cannot judge without that
copy, so it blames the matrix, and the id has failed for good. The control is the same job with all eight
workers. The right outcome is to wait for them, as a job does whose factors do not fit
(Run::note_shortage): here they come back after 150 s, or as soon as the job is paused.

Promises R8 (no fault fails a regular system), C1 and L1.
Cause: Factors::has_room (src/job/worker/low_rank/factors.cpp) and PatchHolder::fill (patch_holder.cpp)
give the copy up with no shortage reported. DistributedCopy::multiply (distributed_copy.cpp) goes on
without it unless a holder is lost. The attempt ends as ill_conditioned, and has_failed_in_fp64
(src/scheduler/ladder.cpp) then allows only the dense method.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from case import SCRATCH, System, cluster, given, main, promise

N, MEMORY_MB = 6500, 399  # just too little for the dense method


def run(model, with_fault):
    with cluster({"memory_mb": MEMORY_MB}, workers=8, rtt_ms=2) as lab:
        if with_fault:
            lab.kill("worker4", "worker6", "worker8")
        reply = lab.run("submit", model.a, model.b, id="job")
        if reply.code == 2:
            return {"state": "refused", "reason": reply.stderr}
        given(reply.code == 0, reply.stderr)
        if with_fault:
            back_at = time.monotonic() + 150
            lab.watch(
                "job",
                lambda job: job["state"] in ("solved", "failed")
                or job["pause"]
                or time.monotonic() > back_at,
                200,
                0.5,
            )
            lab.restart("worker4", "worker6", "worker8")
        return lab.watch("job", lambda job: job["state"] in ("solved", "failed"), 400, 0.5)


def case():
    model = System.example(SCRATCH / "model", "springs-1e-10", N)
    with ThreadPoolExecutor() as pool:
        control, trial = pool.map(run, (model, model), (False, True))
    if control["state"] == trial["state"] == "refused":
        return promise(True, "the job is refused before its upload")
    given(control["state"] == "solved", f"eight workers solve it: {control['reason']}")
    print("control:", [(attempt["precision"], attempt["outcome"]) for attempt in control["attempts"]])
    print("trial:  ", [(attempt["precision"], attempt["outcome"]) for attempt in trial["attempts"]])
    promise(
        trial["state"] == "solved",
        f"with three workers of eight down, the job is {trial['state']}: {trial['reason']}",
    )


main(case)
