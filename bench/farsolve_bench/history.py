"""What stored jobs cost: listing them, idling beside them, and counting them after a total restart."""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from farsolve_lab import Cluster, wait_until
from farsolve_lab.processes import process_group, processor_seconds

from .case import TIMEOUT_S, Case
from .table import Table

ORDER = 8
CLIENTS = 64


def _store(cluster: Cluster, numbers: range) -> None:
    import farsolve  # only here, since it needs a built library

    def solve(number: int) -> None:
        random = np.random.default_rng(number)
        a, b = random.standard_normal((ORDER, ORDER)) + ORDER * np.eye(ORDER), random.standard_normal(ORDER)
        assert np.allclose(a @ client.solve(a, b, id=f"job{number}"), b)

    with farsolve.Client(cluster.config) as client, ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(solve, numbers))


def _cost(cluster: Cluster, work: Callable[[], object]) -> tuple[float, float]:
    """Its seconds, and the nodes' CPU-seconds meanwhile."""
    def cpu_s() -> float:
        return processor_seconds(each.pid for node in cluster.nodes() if node.pid
                                 for each in process_group(node.pid))

    before_s, began_s = cpu_s(), time.monotonic()
    work()
    return time.monotonic() - began_s, cpu_s() - before_s


def _measure(cluster: Cluster, jobs: int, window_s: float) -> dict[str, str]:
    def list_all() -> None:
        assert len(cluster.ask("list")) == jobs

    def is_counted() -> bool:
        reply = cluster.run("--json", "cluster")
        return reply.code == 0 and bool(reply.json["protection"]["complete"])

    def restart() -> None:
        cluster.restart(*nodes)
        wait_until(is_counted, "a complete count", timeout_s=TIMEOUT_S, every_s=1)

    def timed(work: Callable[[], object]) -> str:
        return "{:.1f}; {:.1f}".format(*_cost(cluster, work))

    def idle_cores() -> str:
        seconds, cpu_s = _cost(cluster, lambda: time.sleep(window_s))
        return f"{cpu_s / seconds:.2f}"

    nodes = [node.name for node in cluster.nodes()]
    row = {"jobs": f"{jobs:,}", "list": timed(list_all), "idle cores": idle_cores()}
    cluster.kill(*nodes)
    return row | {"restart and count": timed(restart), "then idle cores": idle_cores(),
                  "then list": timed(list_all)}


def benchmark(case: Case, counts: Sequence[int], window_s: float) -> list[Table]:
    table = Table(f"Seconds; and the nodes' CPU-seconds. {case.workers} workers in {case.sites} sites, "
                  f"{case.rtt_ms} ms.")
    with case.cluster() as cluster:
        for stored, jobs in zip([0, *counts], counts):
            _store(cluster, range(stored, jobs))
            table.add(_measure(cluster, jobs, window_s))
    return [table]
