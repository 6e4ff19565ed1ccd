"""The working day on a local cluster: a thread plays each machine."""

import json
import os
import shutil
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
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
from farsolve_lab.line import Line, Shape
from farsolve_machines.day import office_day, report
from farsolve_machines.day.leader import DayLeader
from farsolve_machines.day.participant import Participant
from farsolve_machines.day.schedule import Day
from farsolve_machines.day.sender import send_own_jobs
from farsolve_machines.machine import Machine

from . import estimates
from .case import Case
from .table import Table

OFFICE_MTU, OFFICE_QUEUE_MS = 9000, 50
AUDITED_CLIENTS, AUDITED_N = 2, 600


def _host(number: int) -> str:
    """A loopback address, for the rendezvous with the others."""
    return f"127.{1 + os.getpid() % 250}.{1 + number // 250}.{1 + number % 250}"


class LocalMachine(Machine):
    """One worker of a local cluster. Those that are numbered beyond the workers are the offices."""

    turn = threading.Lock()  # to kill or restart a worker

    def __init__(self, cluster: Cluster, workers: list[Node], lines: list[Line], number: int,
                 folder: Path) -> None:
        super().__init__(cluster.program, folder / str(number), _host(number))
        self.folder.mkdir()
        (self.folder / "client.toml").symlink_to(cluster.config)
        self.nodes = [asdict(worker) | {"host": _host(k)} for k, worker in enumerate(workers)]
        self.workers = {_host(k): worker.name for k, worker in enumerate(workers)}
        self.other_senders = [_host(len(workers) + k) for k in range(len(lines))]
        self._cluster = cluster
        if number < len(workers):
            self._node = workers[number]
        else:
            self.inside = lines[number - len(workers)].inside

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


@contextmanager
def _office_lines(cluster: Cluster, day: Day) -> Iterator[list[Line]]:
    """None of them ends at the site that is cut off."""
    sites = cluster.sites()[:-1]
    shapes = [Shape(each.mbit, each.rtt_ms, OFFICE_QUEUE_MS, each.loss_percent) for each in day.offices()]
    with ExitStack() as stack:
        yield [stack.enter_context(Line(cluster, shape, sites[k % len(sites)], OFFICE_MTU))
               for k, shape in enumerate(shapes if day.office else [])]


def _strike(cluster: Cluster, day: Day, lines: list[Line], log: FaultLog) -> None:
    """At the peak a line is dead for a while, and then a site is cut off."""
    origin, site = time.monotonic(), cluster.sites()[-1]

    def sleep_until(clock_s: float) -> None:
        time.sleep(max(0, origin + clock_s - time.monotonic()))

    for clock_s, is_down in zip(day.during_peak(office_day.DEAD_LINE_S), (True, False)):
        sleep_until(clock_s)
        lines[office_day.DEAD_OFFICE].reshape(down=is_down)
    cut_s, healed_s = day.during_peak(office_day.SITE_CUT_S)
    sleep_until(cut_s)
    cluster.cut(site)
    with log.during("cut", [site], cluster.workers(site)):
        sleep_until(healed_s)
    cluster.heal()


@contextmanager
def _audited(cluster: Cluster, day: Day, lines: list[Line], folder: Path,
             violations: list[Violation]) -> Iterator[None]:
    """The audit's users work meanwhile, and their record is checked at the end."""
    recorder = Recorder(cluster.program, cluster.config, folder)
    with running_load(recorder, Load(day.seed, AUDITED_CLIENTS, AUDITED_N)), ThreadPoolExecutor(1) as thread:
        strikes = thread.map(_strike, [] if day.calm else [cluster], [day], [lines], [FaultLog(recorder)])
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
    with (case.cluster() as cluster, case.folder() as folder, _office_lines(cluster, day) as lines,
          ThreadPoolExecutor(case.workers + len(lines) + 1) as threads,
          _keeping(cluster, folder, records) if records else nullcontext(),
          nullcontext(with_estimates and cluster.ask("estimate", day.n)),  # only an idle one is measured
          _audited(cluster, day, lines, folder / "audit", violations) if day.office else nullcontext()):
        workers = cluster.nodes("worker")
        machines = [LocalMachine(cluster, workers, lines, number, folder)
                    for number in range(len(workers) + len(lines))]
        participants = threads.map(lambda machine: send_own_jobs(machine, day) if machine.inside
                                   else Participant(machine, day).play(), machines)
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
    return [*report.job_tables(record),
            *([estimates.table(record)] if with_estimates else []),
            Table("Broken promises.", [{"rule": each.rule, "how": each.detail} for each in violations]),
            Table(f"{day}, on {case.workers} workers, {case.rtt_ms} ms and {case.mbit:g} Mbit/s apart.",
                  [{"figure": name, "value": value} for name, value in figures.items()], passed)]
