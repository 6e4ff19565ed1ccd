"""The working day on a local cluster: a thread plays each machine."""

import json
import os
import shutil
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from dataclasses import asdict
from pathlib import Path
from typing import Any

from farsolve_audit.final import final_phase
from farsolve_audit.injector import FaultLog
from farsolve_audit.load import Load, running_load
from farsolve_audit.promises.evidence import Violation
from farsolve_audit.recorder import Recorder
from farsolve_audit.storm import check_folder
from farsolve_lab import Cluster, Node
from farsolve_machines.day import report
from farsolve_machines.day.leader import DayLeader
from farsolve_machines.day.participant import Participant
from farsolve_machines.day.schedule import Day
from farsolve_machines.machine import Machine

from . import estimates
from .case import Case
from .table import Table

CUT_S = 30
AUDITED_CLIENTS, AUDITED_N = 2, 600


class LocalMachine(Machine):
    """One worker of a local cluster. Its host is a loopback address, for the rendezvous with the others."""

    turn = threading.Lock()  # to kill, wipe or restart a worker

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
        with self.turn:
            if not Path(f"/proc/{self._node.pid}").exists() and (node := self._cluster.node(self.worker)).pid:
                self._node = node
        assert self._node.pid
        return self._node.pid

    @property
    def worker_log(self) -> Path:
        return Path(self._node.log)

    @property
    def worker_config(self) -> dict[str, Any]:
        return asdict(self._node)

    def kill_worker(self) -> None:
        with self.turn:
            self._cluster.kill(self.worker)

    def restart_worker(self) -> None:
        with self.turn:
            self._cluster.restart(self.worker)


def _strike(cluster: Cluster, day: Day, log: FaultLog) -> None:
    """During the sweep a site is cut off, and later a disk is lost."""
    time.sleep(day.length_s / 4)
    site, worker = cluster.sites()[-1], cluster.workers()[1]
    cluster.cut(site)
    with log.during("cut", [site], cluster.workers(site)):
        time.sleep(CUT_S)
    cluster.heal()
    time.sleep(day.length_s / 4)
    with LocalMachine.turn:
        cluster.wipe(worker)
        with log.during("wipe", [worker]):
            cluster.restart(worker)


@contextmanager
def _audited(cluster: Cluster, day: Day, folder: Path, violations: list[Violation]) -> Iterator[None]:
    """The audit's users work meanwhile, and their record is checked at the end."""
    recorder = Recorder(cluster.program, cluster.config, folder)
    with running_load(recorder, Load(day.seed, AUDITED_CLIENTS, AUDITED_N)), ThreadPoolExecutor(1) as thread:
        strikes = thread.map(_strike, [] if day.calm else [cluster], [day], [FaultLog(recorder)])
        yield
        list(strikes)
    final_phase(recorder)
    violations += check_folder(folder, cluster.program).violations


@contextmanager
def _keeping(cluster: Cluster, folder: Path, records: Path) -> Iterator[None]:
    """Even of a day that is interrupted."""
    records.mkdir(parents=True, exist_ok=True)
    logs = [node.log for node in cluster.nodes()]
    try:
        yield
    finally:
        for file in [*logs, *folder.glob("audit/*.json*")]:
            shutil.copy(str(file), records)


def _play(case: Case, day: Day, records: Path | None, with_estimates: bool,
          violations: list[Violation]) -> report.Record:
    with (case.cluster() as cluster, case.folder() as folder,
          ThreadPoolExecutor(case.workers + 1) as threads,
          _keeping(cluster, folder, records) if records else nullcontext(),
          nullcontext(with_estimates and cluster.ask("estimate", day.n)),  # only an idle one is measured
          _audited(cluster, day, folder / "audit", violations) if day.sweep else nullcontext()):
        workers = cluster.nodes("worker")
        machines = [LocalMachine(cluster, workers, number, folder) for number in range(len(workers))]
        participants = threads.map(lambda machine: Participant(machine, day).play(), machines)
        leader = DayLeader(machines[0], day)
        said = threads.submit(estimates.ask_at_arrivals, cluster, day.arrivals(len(workers)) * with_estimates)
        record = leader.play() | {"estimates": said.result()}
        list(participants)
        if records:
            (records / f"day{day.seed}.json").write_text(json.dumps(record))
    return record


def benchmark(case: Case, day: Day, records: Path | None, with_estimates: bool) -> list[Table]:
    violations: list[Violation] = []
    record = _play(case, day, records, with_estimates, violations)
    passed = report.passed(record) and not violations
    figures = report.summary(record) | {"passed": "yes" if passed else "NO"}
    return [Table("Each job, in seconds.", report.job_rows(record)),
            *([estimates.table(record)] if with_estimates else []),
            Table("Broken promises.", [{"rule": each.rule, "how": each.detail} for each in violations]),
            Table(f"{day}, on {case.workers} workers, {case.rtt_ms} ms and {case.mbit:g} Mbit/s apart.",
                  [{"figure": name, "value": value} for name, value in figures.items()], passed)]
