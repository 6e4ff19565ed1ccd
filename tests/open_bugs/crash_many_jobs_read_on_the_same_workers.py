"""No fault. Six coded jobs start at once on sixteen workers that each have memory for one, and workers run
out of memory.

The matrices lie on all workers, as those of 250,000 unknowns do
(`team_workers`). The jobs queue behind a first one, which a hold point keeps until they have all arrived.
That one is the control: alone, it takes under half of the memory. The scheduler then gives each of the
six a few workers of its own, and charges only those. But every holder of A decodes and caches for every
job. Left to run, the recoveries kill further workers, and jobs are set aside.

Promises Q6 and L2. docs/design.md says that a worker has at most three jobs.
Cause: a job whose team is full starts on other workers (src/scheduler/offers.cpp,259), its readers stay
in its group (src/job/group/worker_group.cpp), and Reservations::count_loads
(src/scheduler/reservations.cpp) counts only the allocation.
"""

import time

from case import SCRATCH, System, cluster, given, main, promise, wait_until
from farsolve_lab import holds

WORKERS, MEMORY_MB, JOBS = 16, 500, 6


def case():
    model = System.example(SCRATCH / "model", "dam", 8200)
    settings = {"team_workers": WORKERS, "skeleton_from_n": 6000, "sketch_from_n": 6000}
    with holds.enabled(), cluster(settings, workers=WORKERS, memory_cap_mb=MEMORY_MB) as lab:
        pids = {worker.name: worker.pid for worker in lab.nodes("worker")}

        def dead():
            return [
                worker.name
                for worker in lab.nodes("worker")
                if worker.pid != pids[worker.name] or worker.own_restarts()
            ]

        holds.hold("job0", "loading")
        clients = []
        for number in range(1 + JOBS):
            user, job = lab.add_user(f"user{number}"), f"job{number}"
            clients.append(
                user.start(
                    "solve",
                    model.a,
                    model.b,
                    id=job,
                    coding="coded",
                    output=SCRATCH / f"{job}.npy",
                    timeout=500,
                )
            )
            wait_until(
                lambda: (reply := user.run("status", job, json=True)).code == 0
                and reply.json["state"] != "uploading",
                "the upload",
                200,
                0.3,
            )
        try:
            holds.hold("job0", "publishing")
            holds.await_coordinator("job0")
            given(not dead(), "one job fits")
            print("control: one job is solved, and no worker dies", flush=True)
            holds.release_all()
            while not dead() and not all(client.done for client in clients):
                time.sleep(0.5)
            time.sleep(10 if dead() else 0)
            promise(not dead(), f"with {JOBS} more jobs, {dead() or 'no workers'} ran out of memory")
            given(dead() or all(client.wait().code == 0 for client in clients), "the jobs are solved")
        finally:
            for client in clients:
                client.kill()


main(case)
