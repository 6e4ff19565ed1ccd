"""More work at once than the workers have room for."""

import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
from common import NewCluster

from farsolve_lab import Cluster, System, wait_until
from farsolve_lab.command import Json

N, JOBS, MEMORY_MB = 4200, 4, 480
SETTINGS = {"skeleton_from_n": 4000, "sketch_from_n": 4000, "defer_parity_from_n": 4000}
TIMEOUT_S = 500


@contextmanager
def crawling(pid: int, share: float = 0.2, period_s: float = 0.1) -> Iterator[None]:
    """The process still answers pings."""
    stop = threading.Event()

    def crawl() -> None:
        while not stop.is_set():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(period_s * (1 - share))
            os.kill(pid, signal.SIGCONT)
            time.sleep(period_s * share)

    with ThreadPoolExecutor(1) as pool:
        crawled = pool.submit(crawl)
        try:
            yield
        finally:
            stop.set()
        crawled.result()


def way_of(job: Json) -> list[tuple[str, str, str]]:
    return [(attempt["method"], attempt["precision"], attempt["outcome"]) for attempt in job["attempts"]]


@pytest.mark.cores(6)
@pytest.mark.disk
def test_overload_with_a_slow_worker_and_a_lost_site_costs_only_time(new_cluster: NewCluster,
                                                                     scratch: Path) -> None:
    cluster = new_cluster(workers=8, memory_cap_mb=MEMORY_MB, settings=SETTINGS)
    model = System.example(scratch / "model", "dam", N)
    a, b = np.load(model.a, mmap_mode="r"), np.load(model.b)
    alone = cluster.solve(model, id="alone", coding="coded", keep="1h")
    assert way_of(alone) == [("low-rank", "fp32", "solved")]
    users = [cluster.add_user(f"user{number}") for number in range(JOBS)]
    lost_site = cluster.node(alone["coordinator"]).site
    survivors = {worker.name: worker.pid for worker in cluster.nodes("worker") if worker.site != lost_site}

    def solve(user: Cluster, name: str, *inputs: object, **options: object) -> None:
        x = scratch / f"{name}.npy"
        job = user.ask("solve", *inputs, id=name, output=x, timeout=TIMEOUT_S, **options)
        assert way_of(job) == way_of(alone)
        model.check(x)

    def load_case(name: str) -> None:
        solve(cluster, name, model.b, matrix_of="alone")

    def multiply(name: str) -> None:
        y = scratch / f"{name}.npy"
        cluster.ask("multiply", model.b, matrix_of="alone", output=y, timeout=TIMEOUT_S)
        assert np.all(abs(np.load(y) - a @ b) <= 1e-13 * (abs(a) @ abs(b)))

    with crawling(next(iter(survivors.values()))), ThreadPoolExecutor(JOBS + 2) as pool:
        jobs = [pool.submit(solve, user, f"job{number}", model.a, model.b, coding="coded")
                for number, user in enumerate(users)]

        def keep_asking(ask: Callable[[str], None], kind: str) -> None:
            number = 0
            while not all(job.done() for job in jobs):
                ask(f"{kind}{(number := number + 1)}")

        others = [pool.submit(keep_asking, load_case, "loads"), pool.submit(keep_asking, multiply, "product")]
        wait_until(lambda: any(user.has_begun(f"job{number}") or jobs[number].done()
                               for number, user in enumerate(users)), "a job to start", TIMEOUT_S, 0.2)
        cluster.kill(*(node.name for node in cluster.nodes(site=lost_site)))
        for work in jobs + others:
            work.result()
    assert {name: cluster.node(name).pid for name in survivors} == survivors
