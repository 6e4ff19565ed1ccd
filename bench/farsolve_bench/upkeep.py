"""What a cluster spends on itself: idle, during a job, and some time after one."""

import re
import socket
import statistics
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace

from farsolve_lab import Cluster, Json, wait_until
from farsolve_lab.processes import Usage, connections, process_group, usage

from .case import JOB, TIMEOUT_S, Case
from .measurement import ENDED, MB, POLL_S
from .table import Table

ASK_FOR_METRICS = b"GET /metrics HTTP/1.0\r\n\r\n"


@dataclass(frozen=True)
class Sample:
    at: float
    workers: dict[int, Usage]  # by process id
    etcds: dict[int, Usage]
    supervisors: dict[int, Usage]
    coordinators_loop_s: float
    writes: float  # that have passed through etcd's log


def raft_commits(cluster: Cluster) -> float:
    with socket.socket(socket.AF_UNIX) as etcd:
        etcd.connect(f"{cluster.nodes('voter')[0].data_dir}.run/client:0")
        etcd.sendall(ASK_FOR_METRICS)
        metrics = etcd.makefile().read()
    return float(re.findall(r"^etcd_server_proposals_committed_total (\S+)", metrics, re.MULTILINE)[0])


def _sample(cluster: Cluster, coordinator: str) -> Sample:
    workers = {node.name: node.pid for node in cluster.nodes("worker") if node.pid}
    supervisors = [node.pid for node in cluster.nodes("voter") if node.pid]
    etcds = [each.pid for leader in supervisors for each in process_group(leader) if each.pid != leader]
    writes, at = raft_commits(cluster), time.monotonic()
    loop_s = usage(workers[coordinator], "loop").cpu_s
    of_etcds, of_supervisors, of_workers = (
        {pid: usage(pid) for pid in pids} for pids in (etcds, supervisors, workers.values()))
    return Sample(at, of_workers, of_etcds, of_supervisors, loop_s, writes)


def _spread(values: Iterable[float], form: str) -> str:
    ordered = sorted(values)
    return f"{statistics.median(ordered):{form}} / {ordered[-1]:{form}}"


def _costs(cluster: Cluster, meanwhile: Callable[[], object]) -> dict[str, str]:
    coordinator = cluster.ask("cluster")["coordinator"]
    before = _sample(cluster, coordinator)
    meanwhile()
    after = _sample(cluster, coordinator)
    seconds = after.at - before.at

    def percent(then: dict[int, Usage], now: dict[int, Usage]) -> str:
        return _spread((100 * (now[pid].cpu_s - then[pid].cpu_s) / seconds for pid in now), ".1f")

    loop_s = after.coordinators_loop_s - before.coordinators_loop_s
    return {"connections": _spread(map(connections, after.workers), ".0f"),
            "worker, %": percent(before.workers, after.workers),
            "threads": _spread((each.threads for each in after.workers.values()), ".0f"),
            "MB": _spread((each.resident_bytes / MB for each in after.workers.values()), ".0f"),
            "coordinator's loop, %": f"{100 * loop_s / seconds:.1f}",
            "etcd, %": percent(before.etcds, after.etcds),
            "supervisor, %": percent(before.supervisors, after.supervisors),
            "etcd writes/s": f"{(after.writes - before.writes) / seconds:.1f}"}


def _finish(cluster: Cluster, kill: bool) -> Json:
    if kill:
        job = cluster.watch(JOB, lambda job: job["step"] > job["steps"] / 4 or job["state"] in ENDED,
                            TIMEOUT_S, POLL_S)
        cluster.kill(next(name for name in cluster.workers() if name != job["coordinator"]))
    return cluster.ask("wait", JOB, timeout=TIMEOUT_S)


def _visit(case: Case, costs: Table, jobs: Table, window_s: float, rest_s: float, kill: bool) -> None:
    def observe(when: str, meanwhile: Callable[[], object]) -> None:
        costs.add({"workers": str(case.workers), "when": when, **_costs(cluster, meanwhile)})

    with case.system(seed=case.workers) as system:
        began = time.monotonic()
        with case.cluster() as cluster:
            ready_s = time.monotonic() - began
            time.sleep(rest_s)
            observe("idle", lambda: time.sleep(window_s))
            client = cluster.start("submit", system.a, system.b, id=JOB, method=case.method,
                                   precision=case.precision, panel_width=case.panel_width, timeout=TIMEOUT_S)
            wait_until(lambda: client.done or cluster.has_begun(JOB), "the job", TIMEOUT_S)
            observe("in a job", lambda: _finish(cluster, kill))
            client.wait().checked()
            job = cluster.finish(JOB, system)
            time.sleep(rest_s)
            observe("after it", lambda: time.sleep(window_s))
    jobs.add({"workers": str(case.workers), "ready, s": f"{ready_s:.1f}", "tile holders": str(job["workers"]),
              "upload, s": f"{job['seconds']['upload']:.1f}", "solve, s": f"{job['seconds']['solve']:.1f}",
              "recoveries": "; ".join(recovery["cause"] for recovery in job["recoveries"]),
              "backward error": f"{job['backward_error']:.1e}"})


def benchmark(case: Case, sizes: Sequence[int], window_s: float, rest_s: float, kill: bool) -> list[Table]:
    costs = Table(f"Median / largest of the processes, over {window_s:g} s after a rest of {rest_s:g} s. "
                  "Percentages are of one core.")
    jobs = Table(f"The job: `{case.example}`, n = {case.n:,}, {', '.join([case.precision, *case.settings])}.")
    for workers in sizes or [case.workers]:
        _visit(replace(case, workers=workers), costs, jobs, window_s, rest_s, kill)
    return [costs, jobs]
