"""What open tabs of the dashboard cost a local cluster. Run it with lab/python on PYTHONPATH."""

import argparse
import http.client
import json
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from farsolve_lab import Cluster, System, wait_until
from farsolve_lab.processes import process_group, usage

POLL_INTERVAL_S = 2
ROUTES = {"overview": ["/v1/overview/cluster", "/v1/overview/jobs", "/v1/jobs/job0/overview"],
          "plain": ["/v1/cluster", "/v1/jobs", "/v1/jobs/job0"]}
PUTS_AT_ONCE = 100
NOWHERE = "192.0.2.1:12000"
DOWN = "\x40\x01"  # field 8, true


def list_absent_workers(cluster: Cluster, count: int) -> None:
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


def tab(cluster: Cluster, via: str, routes: str, delay_s: float, until: float) -> list[tuple[float, int]]:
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


def measure(cluster: Cluster, routes: str, tabs: int, seconds: float) -> None:
    viewed, *others = cluster.nodes("worker")
    groups = [[one.pid for node in nodes if node.pid for one in process_group(node.pid)]
              for nodes in ([viewed], others, cluster.nodes("voter"))]

    def cpu_s() -> list[float]:
        return [sum(usage(pid).cpu_s for pid in pids) for pids in groups]

    before, began = cpu_s(), time.monotonic()
    with ThreadPoolExecutor(max(1, tabs)) as pool:
        runs = [pool.submit(tab, cluster, viewed.name, routes, POLL_INTERVAL_S * i / tabs, began + seconds)
                for i in range(tabs)]
        time.sleep(seconds)
        shares = [f"{100 * (now - then) / seconds:.1f}" for now, then in zip(cpu_s(), before)]
    polls = [poll for run in runs for poll in run.result()] or [(0, 0)]
    print(routes, tabs, *shares, f"{1000 * statistics.median(time_s for time_s, _ in polls):.0f}",
          polls[-1][1] // 1000, sep=" | ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=60, help="that are solved first")
    parser.add_argument("--absent-workers", type=int, default=0, help="listed beside the eight real ones")
    parser.add_argument("--seconds", type=float, default=15)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, Cluster(Path(scratch) / "cluster") as cluster:
        cluster.up(workers=8)
        system = System.example(Path(scratch) / "system", "random", 20)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda job: cluster.ask("solve", system.a, system.b, "-o", system.folder / job,
                                                  id=job), [f"job{i}" for i in range(options.jobs)]))
        list_absent_workers(cluster, options.absent_workers)
        print("routes | tabs | % of a core: their worker | the other 7 | all voters | median poll, ms | kB")
        for routes, tabs in [("overview", 0), ("overview", 40), ("plain", 40)] * 2:
            measure(cluster, routes, tabs, options.seconds)


if __name__ == "__main__":
    main()
