"""Jobs beside one bad link, one slow disk or one flapping site, by the client's clock."""

import statistics
import time
from collections.abc import Callable, Sequence

from farsolve_lab import Cluster, System, wait_until

from .case import TIMEOUT_S, Case
from .table import Table

TINY_N = 100


def _worst_link(cluster: Cluster) -> list[str]:
    """Between the sites of etcd's leader and of the coordinator."""
    leader = wait_until(cluster.leader, "etcd's leader").site
    others = [cluster.node(cluster.ask("cluster")["coordinator"]).site, *cluster.sites()]
    return [leader, next(site for site in others if site != leader)]


FAULTS: dict[str, Callable[[Cluster], None]] = {
    "healthy": lambda cluster: None,
    "dead-link": lambda cluster: cluster.shape(between=_worst_link(cluster), loss=100),
    "slow-link": lambda cluster: cluster.shape(between=_worst_link(cluster), mbit=20),
    "lossy-link": lambda cluster: cluster.shape(between=_worst_link(cluster), loss=20),
    "slow-disk": lambda cluster: cluster.cap_disk(cluster.workers()[1], 5),
    "flapping-site": lambda cluster: cluster.flap(_worst_link(cluster)[0], 5),
}
JOBS = {"low-rank": "low-rank", "dense": "dense", "tiny": "auto"}  # and their methods


def _solve(cluster: Cluster, system: System, job_id: str, method: str) -> float:
    began = time.monotonic()
    cluster.ask("solve", system.a, system.b, "-o", system.x, id=job_id, method=method, timeout=TIMEOUT_S)
    taken = time.monotonic() - began
    system.check()
    system.x.unlink()
    cluster.ask("delete", job_id)
    return taken


def benchmark(case: Case, repeats: int, faults: Sequence[str], jobs: Sequence[str], dense_n: int,
              notice_s: float) -> list[Table]:
    table = Table(f"Seconds from the client's start, and their median over the healthy one: {case}. "
                  f"The dense job is `random` of {dense_n:,}, and the tiny one of {TINY_N}. "
                  f"The first job starts {notice_s:g} s after the fault. numpy checked every answer.")
    sizes = {"low-rank": (case.example, case.n), "dense": ("random", dense_n), "tiny": ("random", TINY_N)}
    healthy: dict[str, float] = {}
    with case.folder() as folder:
        systems = {job: System.example(folder / job, *sizes[job], case.seed + 1) for job in jobs}
        for fault in faults:
            times: dict[str, list[float]] = {job: [] for job in jobs}
            with case.cluster() as cluster:
                cluster.solve(System.example(folder / "first", "random", TINY_N))
                FAULTS[fault](cluster)
                time.sleep(notice_s)
                for repeat in range(repeats):
                    for job in jobs:
                        times[job].append(_solve(cluster, systems[job], f"{job}-{repeat}", JOBS[job]))
            row = {"fault": fault}
            for job in jobs:
                median = statistics.median(times[job])
                if fault == "healthy":
                    healthy[job] = median
                row[job] = " ".join(f"{taken:.1f}" for taken in times[job])
                row[job] += f" ({median / healthy[job]:.2f})" if job in healthy else ""
            table.add(row)
    return [table]
