"""No fault. Ended jobs' low-rank factors stay in the workers' memory, and later jobs then drive a worker out
of memory.

Four workers have 1,000 MiB each. Two coded jobs run side by side, which the scheduler allows. That is the
control: they take under 700 MiB. Then jobs are solved one at a time, as in any day, and their factors
stay for load cases. Then two such jobs run side by side again, and the fullest worker runs out of memory.
Hold points only make the two start together.

Promises Q6 and L2. docs/sizing.md: a job reserves "0.25 shares + 370 MB".
Cause: FactorCache::make_room (src/job/worker/factor_cache.cpp) keeps ended jobs' factors until only ONE
job's working memory is left, however many jobs the scheduler has reserved it for. The backstop that
should then drop them (src/job/worker/low_rank/factors.cpp) looks at the process only if the RUNNING jobs'
factors exceed half of (memory - 350 MiB), which is 1.9 GB on a worker of 4 GiB. So kept factors are never
dropped for ordinary jobs.
"""

import re
import time
from pathlib import Path

from case import SCRATCH, cluster, given, main, promise, wait_until
from farsolve_lab import holds

MEMORY_MB, MOST_EARLIER_JOBS = 1000, 24


def used_mb(worker):
    try:
        return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{worker.pid}/status").read_text())[1]) // 1024
    except (OSError, TypeError):
        return 0


def two_jobs(lab, workers, name):
    """Returns the most memory that a worker had, and the workers that died."""
    ids = [f"{name}{seed}" for seed in range(2)]
    for job in ids:
        holds.hold(job, "loading")
    clients = [
        lab.start(
            "solve",
            example="dam",
            n=10_000,
            seed=seed,
            coding="coded",
            id=job,
            keep="none",
            output=SCRATCH / f"{job}.npy",
            timeout=300,
        )
        for seed, job in enumerate(ids)
    ]
    wait_until(lambda: any(map(holds.coordinator_at_hold, ids)), "a job to start", 200)
    patience = time.monotonic() + 20  # a scheduler may let the second one wait
    wait_until(
        lambda: all(map(holds.coordinator_at_hold, ids)) or time.monotonic() > patience, "the other", 30
    )
    holds.release_all()
    most = 0
    while not all(client.done for client in clients):
        most = max(most, *map(used_mb, workers))
        time.sleep(0.02)
    dead = [
        now.name
        for now, before in zip(lab.nodes("worker"), workers)
        if now.pid != before.pid or now.own_restarts()
    ]
    given(dead or all(client.wait().code == 0 for client in clients), "the two jobs are solved")
    return most, dead


def case():
    with holds.enabled(), cluster(workers=4, memory_cap_mb=MEMORY_MB, rtt_ms=2) as lab:
        workers = lab.nodes("worker")
        most, dead = two_jobs(lab, workers, "early")
        given(not dead, "two jobs fit into fresh workers")
        print(f"control: on fresh workers, two jobs take up to {most} of {MEMORY_MB} MiB", flush=True)
        for count in range(1, MOST_EARLIER_JOBS + 1):
            lab.ask(
                "solve",
                example="valley-top",
                n=4500,
                seed=count,
                method="low-rank",
                output=SCRATCH / "x.npy",
                timeout=200,
            )
            given(not any(worker.own_restarts() for worker in workers), "single jobs fit")
            if max(map(used_mb, workers)) > 0.65 * MEMORY_MB:
                break
        print(
            f"After {count} more jobs, the idle workers have {[used_mb(worker) for worker in workers]} MiB",
            flush=True,
        )
        most, dead = two_jobs(lab, workers, "late")
        promise(
            not dead,
            (
                f"the same two jobs then take up to {most} of {MEMORY_MB} MiB, and {dead or 'no workers'} ran"
                " out of memory"
            ),
        )


main(case)
