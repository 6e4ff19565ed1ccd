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
KEPT, SMALL, DEFERRED = 4200, 400, 1400  # orders
CALM_ROUNDS = 3
UNTIL_FULL_S = 3


def _timed(action: Callable[[], object]) -> float:
    began_s = time.monotonic()
    action()
    return time.monotonic() - began_s


def _after_the_answer(cluster: Cluster, system: System, job_id: str) -> float:
    """The command ends at the acknowledgement, but x can be fetched before."""
    command = cluster.start("solve", system.a, system.b, "-o", system.x, id=job_id, method="low-rank",
                            keep="none", timeout=TIMEOUT_S)
    while cluster.request("GET", f"/v1/jobs/{job_id}").json.get("state") != "solved" and not command.done:
        time.sleep(0.1)
    seconds = _timed(lambda: cluster.watch(job_id, lambda job: job["acknowledged"], TIMEOUT_S))
    command.wait()
    system.check()
    return seconds


def benchmark(case: Case) -> list[Table]:
    table = Table(f"By the clients' clocks, in seconds, with every answer checked. Two uploads of n = {case.n:,}, "
                  f"{case.workers} workers in {case.sites} sites, {case.rtt_ms} ms, {case.mbit:g} Mbit/s a pair.")
    fast = replace(case, mbit=SETUP_MBIT, settings=[f"defer_parity_from_n={DEFERRED}", *case.settings])
    with case.folder() as folder, fast.cluster() as cluster:
        kept, small, deferred, large = (
            System.example(folder / str(n), example, n, case.seed)
            for example, n in (("dam", KEPT), ("random", SMALL), ("dam", DEFERRED), ("random", case.n)))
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
        calm = {name: [load() for _ in range(CALM_ROUNDS)] for name, load in loads.items()}

        other, began_s = cluster.add_user("other"), time.monotonic()
        uploads = [other.start("submit", large.a, large.b, keep="none", id=f"large{number}", timeout=TIMEOUT_S)
                   for number in range(2)]
        time.sleep(UNTIL_FULL_S)
        beside: dict[str, list[float]] = {name: [] for name in loads}
        for name, load in itertools.cycle(loads.items()):
            if all(beside.values()) and any(other.status(f"large{number}")["state"] != "uploading"
                                            for number in range(2)):
                break
            beside[name].append(load())
        upload_s = time.monotonic() - began_s
        for number, upload in enumerate(uploads):
            other.run("cancel", f"large{number}")
            upload.wait()
        for name in loads:
            table.add({"what": name, "calm": f"{statistics.median(calm[name]):.1f}",
                       "beside: median": f"{statistics.median(beside[name]):.1f}",
                       "slowest": f"{max(beside[name]):.1f}", "of": str(len(beside[name]))})
        table.add({"what": "the first upload, at most", "slowest": f"{upload_s:.0f}"})
    return [table]
