"""What open tabs of the dashboard cost a local cluster."""

import http.client
import json
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from farsolve_lab import Cluster, System, wait_until
from farsolve_lab.processes import process_group, usage

from .case import Case
from .table import Table

POLL_INTERVAL_S = 2
ROUTES = {"overview": ["/v1/overview/cluster", "/v1/overview/jobs", "/v1/jobs/job0/overview"],
          "plain": ["/v1/cluster", "/v1/jobs", "/v1/jobs/job0"]}
PUTS_AT_ONCE = 100
NOWHERE = "192.0.2.1:12000"
DOWN = "\x40\x01"  # field 8, true


def _list_absent_workers(cluster: Cluster, count: int) -> None:
    """Writes WorkerRecords that say `down` into the real etcd. Live ones would need processes."""
    def text(field: int, value: str) -> str:
        return f"{chr(field << 3 | 2)}{chr(len(value))}{value}"

    def put(i: int) -> str:
        record = text(1, f"site{i % 4 + 1}") + text(2, NOWHERE) + text(3, NOWHERE) + DOWN
        return f"put worker/x{i} {json.dumps(record)}"

    voter = cluster.nodes("voter")[0]
    for first in range(0, count, PUTS_AT_ONCE):
        puts = "\n".join(map(put, range(first, min(count, first + PUTS_AT_ONCE))))
        subprocess.run(cluster.inside(voter.site, voter.etcdctl("txn")), text=True, check=True,
                       capture_output=True, input=f'\n{puts}\nput cluster/roster ""\n\n\n')
    wait_until(lambda: len(cluster.ask("cluster")["nodes"]) > count, "the workers to be listed", every_s=1)


def _tab(cluster: Cluster, via: str, routes: str, delay_s: float, until: float) -> list[tuple[float, int]]:
    """The seconds and bytes of each poll."""
    time.sleep(delay_s)
    connection = http.client.HTTPConnection(via)
    connection.sock = cluster.connect(via)
    headers, polls = {"Authorization": f"Bearer {cluster.token}"}, []
    while (began := time.monotonic()) < until:
        size = 0
        for path in ROUTES[routes]:
            connection.request("GET", path, headers=headers)
            reply = connection.getresponse()
            size += len(reply.read())
            assert reply.status == 200, path
        polls.append((time.monotonic() - began, size))
        time.sleep(POLL_INTERVAL_S)
    return polls


def _measure(cluster: Cluster, routes: str, tabs: int, seconds: float) -> dict[str, str]:
    viewed, *others = cluster.nodes("worker")
    groups = [[one.pid for node in nodes if node.pid for one in process_group(node.pid)]
              for nodes in ([viewed], others, cluster.nodes("voter"))]

    def cpu_s() -> list[float]:
        return [sum(usage(pid).cpu_s for pid in pids) for pids in groups]

    before, began = cpu_s(), time.monotonic()
    with ThreadPoolExecutor(max(1, tabs)) as pool:
        runs = [pool.submit(_tab, cluster, viewed.name, routes, POLL_INTERVAL_S * i / tabs, began + seconds)
                for i in range(tabs)]
        time.sleep(seconds)
        shares = [f"{100 * (now - then) / seconds:.1f}" for now, then in zip(cpu_s(), before)]
    polls = [poll for run in runs for poll in run.result()] or [(0, 0)]
    return {"routes": routes, "tabs": str(tabs),
            **dict(zip(["their worker", "the others", "voters"], shares)),
            "median poll, ms": f"{1000 * statistics.median(time_s for time_s, _ in polls):.0f}",
            "kB": str(polls[-1][1] // 1000)}


def benchmark(case: Case, jobs: int, absent_workers: int, window_s: float) -> list[Table]:
    table = Table(f"Percent of a core, with {case.workers} workers, {absent_workers} absent and {jobs} jobs.")
    with case.folder() as folder, case.cluster() as cluster:
        system = System.example(folder, "random", 20)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda job: cluster.ask("solve", system.a, system.b, "-o", folder / job, id=job),
                          [f"job{i}" for i in range(jobs)]))
        _list_absent_workers(cluster, absent_workers)
        for routes, tabs in [("overview", 0), ("overview", 40), ("plain", 40)] * 2:
            table.add(_measure(cluster, routes, tabs, window_s))
    return [table]
