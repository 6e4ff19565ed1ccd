"""A site is killed while helpers refine the 60 loads of a sound, weakly held model. The job FAILS: "may be
free to move".

The site dies after the coordinator's own
right-hand side is done, so only helpers miss the site's patch of the fine copy. The job is sent with
--method low-rank, and one that is too large for the dense method meets the same end. Any other goes
dense. The control is the same job with no fault.

Promises R8 (no fault fails a regular system) and C1.
Cause: only the coordinator calls fail_on_loss (src/job/coordinator/low_rank/run.cpp). A helper's
DistributedCopy (src/job/worker/low_rank/session.cpp) goes on without the copy, and its verdict
`ill_conditioned` ends the attempt. Then has_failed_in_fp64 (src/scheduler/ladder.cpp) leaves only the
dense method.
"""

import numpy as np
from case import SCRATCH, System, cluster, given, main, promise, wait_until

N, LOADS = 4000, 60


def case():
    model = System.example(SCRATCH / "model", "springs-1e-10", N)
    a = np.load(model.a)
    np.save(
        model.b, a @ (np.random.default_rng(1).standard_normal((N, LOADS)) / np.abs(a).max(axis=0)[:, None])
    )
    with cluster({"batch_bytes": 8 * N * LOADS // 3}, workers=8, rtt_ms=2) as lab:
        lab.solve(model, id="control", method="low-rank", keep="none")
        print("control: solved with no fault", flush=True)

        lab.submit(model, id="job", method="low-rank")

        def only_helpers_are_left():
            story = lab.run("logs", "job").stdout
            given("SOLVED" not in story, "the helpers outlast the coordinator's own right-hand side")
            return "Right-hand sides 0 to 0" in story.partition("in FP64")[2]

        home = lab.node(lab.watch("job", lambda job: job["attempts"])["coordinator"]).site
        victims = lab.workers(next(site for site in lab.sites() if site != home))
        wait_until(only_helpers_are_left, "the coordinator's right-hand side", 200, 0.05)
        lab.kill(*victims)
        job = lab.watch("job", lambda job: job["state"] in ("solved", "failed"), 400, 0.5)
        print([(attempt["precision"], attempt["outcome"]) for attempt in job["attempts"]])
        promise(
            job["state"] == "solved",
            f"after the loss of one site of four, the job is {job['state']}: {job['reason']}",
        )


main(case)
