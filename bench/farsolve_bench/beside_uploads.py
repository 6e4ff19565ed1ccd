"""What two uploads that fill the links between the sites cost other users' jobs."""

import itertools
import statistics
import time
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from farsolve_lab import Cluster, System

from .case import TIMEOUT_S, Case
from .table import Table

SETUP_MBIT = 2000
KEPT, SMALL = 4200, 400  # orders
CALM_ROUNDS = 2
UNTIL_FULL_S = 3


def _timed(action: Callable[[], object]) -> float:
    began_s = time.monotonic()
    action()
    return time.monotonic() - began_s


def _after_the_answer(cluster: Cluster, system: System, job_id: str) -> float:
    command = cluster.start("solve", system.a, system.b, "-o", system.x, id=job_id, method="low-rank",
                            keep="none", timeout=TIMEOUT_S)
    while cluster.request("GET", f"/v1/jobs/{job_id}").json.get("state") != "solved" and not command.done:
        time.sleep(0.1)
    seconds = _timed(lambda: cluster.watch(job_id, lambda job: job["acknowledged"], TIMEOUT_S))
    command.wait()
    system.check()
    return seconds


def _beside_uploads(load: Callable[[], float], user: Cluster, large: System,
                    job_ids: list[str]) -> tuple[list[float], float]:
    """Repeats the load until an upload ends. The last time met that job's solve, so it counts only alone."""
    began_s = time.monotonic()
    uploads = [user.start("submit", large.a, large.b, keep="none", id=job_id, timeout=TIMEOUT_S)
               for job_id in job_ids]
    time.sleep(UNTIL_FULL_S)
    times = [load()]
    while all(user.status(job_id)["state"] == "uploading" for job_id in job_ids):
        times.append(load())
    upload_s = time.monotonic() - began_s
    for job_id, upload in zip(job_ids, uploads):
        user.run("cancel", job_id)
        upload.wait()
    return times[:-1] or times, upload_s


def benchmark(case: Case) -> list[Table]:
    table = Table(f"By the clients' clocks, in seconds, with every answer checked. Two uploads of "
                  f"n = {case.n:,}, {case.workers} workers in {case.sites} sites, {case.rtt_ms} ms, "
                  f"{case.mbit:g} Mbit/s a pair.")
    # The uploads get their parity as they arrive, and a slightly larger job starts on one copy.
    deferred_n = case.n + 100
    fast = replace(case, mbit=SETUP_MBIT, settings=[f"defer_parity_from_n={deferred_n}", *case.settings])
    with case.folder() as folder, fast.cluster() as cluster:
        kept, small, deferred, large = (
            System.example(folder / str(n), example, n, case.seed)
            for example, n in (("dam", KEPT), ("random", SMALL), ("dam", deferred_n), ("random", case.n)))
        np.save(kept.b, np.random.default_rng(case.seed).standard_normal((KEPT, 6)))
        cluster.solve(kept, id="kept", keep="1h")
        cluster.shape(mbit=case.mbit)
        numbers = itertools.count()

        def load_case() -> float:
            seconds = _timed(lambda: cluster.ask("solve", "--matrix-of", "kept", kept.b, "-o", kept.x,
                                                 timeout=TIMEOUT_S))
            kept.check()
            return seconds

        loads: dict[str, Callable[[], float]] = {
            "a load case": load_case,
            "a small job": lambda: _timed(lambda: cluster.solve(small, keep="none", timeout=TIMEOUT_S)),
            "answer to acknowledgement": lambda: _after_the_answer(cluster, deferred, f"job{next(numbers)}")}
        other = cluster.add_user("other")
        for name, load in loads.items():
            calm = [load() for _ in range(CALM_ROUNDS)]
            job_ids = [f"large{next(numbers)}" for _ in range(2)]
            beside, upload_s = _beside_uploads(load, other, large, job_ids)
            table.add({"what": name, "calm": f"{min(calm):.1f}",
                       "beside: median": f"{statistics.median(beside):.1f}",
                       "slowest": f"{max(beside):.1f}", "of": str(len(beside)),
                       "the first upload, at most": f"{upload_s:.0f}"})
    return [table]
