"""The working day on a local cluster: a thread plays each machine."""

import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from typing import Any

from farsolve_lab import Cluster, Node
from farsolve_machines.day import report
from farsolve_machines.day.leader import DayLeader
from farsolve_machines.day.participant import Participant
from farsolve_machines.day.schedule import Day
from farsolve_machines.machine import Machine

from .case import Case
from .table import Table


class LocalMachine(Machine):
    """One worker of a local cluster. Its host is a loopback address, for the rendezvous with the others."""

    def __init__(self, cluster: Cluster, workers: list[Node], number: int, folder: Path) -> None:
        hosts = [f"127.{1 + os.getpid() % 250}.{1 + i // 250}.{1 + i % 250}" for i in range(len(workers))]
        super().__init__(cluster.program, folder / str(number), hosts[number])
        self.folder.mkdir()
        (self.folder / "client.toml").symlink_to(cluster.config)
        self.nodes = [asdict(worker) | {"host": host} for worker, host in zip(workers, hosts)]
        self.workers = {host: worker.name for worker, host in zip(workers, hosts)}
        self._cluster, self._node = cluster, workers[number]

    @property
    def worker_pid(self) -> int:
        assert self._node.pid
        return self._node.pid

    @property
    def worker_log(self) -> Path:
        return Path(self._node.log)

    @property
    def worker_config(self) -> dict[str, Any]:
        return asdict(self._node)

    def kill_worker(self) -> None:
        self._cluster.kill(self.worker)

    def restart_worker(self) -> None:
        self._cluster.restart(self.worker)
        self._node = self._cluster.node(self.worker)


def _play(case: Case, day: Day) -> report.Record:
    with case.cluster() as cluster, case.folder() as folder, ThreadPoolExecutor(case.workers) as threads:
        workers = cluster.nodes("worker")
        machines = [LocalMachine(cluster, workers, number, folder) for number in range(len(workers))]
        participants = threads.map(lambda machine: Participant(machine, day).play(), machines)
        record = DayLeader(machines[0], day).play()
        list(participants)
    return record


def benchmark(case: Case, day: Day) -> list[Table]:
    record = _play(case, day)
    passed = report.passed(record)
    figures = report.summary(record) | {"passed": "yes" if passed else "NO"}
    return [Table("Each job, in seconds.", report.job_rows(record)),
            Table(f"{day}, on {case.workers} workers, {case.rtt_ms} ms and {case.mbit:g} Mbit/s apart.",
                  [{"figure": name, "value": value} for name, value in figures.items()], passed)]
