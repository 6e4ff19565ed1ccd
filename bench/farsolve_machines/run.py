"""One job from its first byte to an independent check of its answer."""

import array
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from .machine import Machine
from .rendezvous import Leader, join
from .pauses import PAUSE_PERIOD_S, at_half_speed, pausing, pausing_at_random
from .usage import Meter
from .watch import POLL_PERIOD_S, stalls, watch


@dataclass(frozen=True)
class Job:
    id: str
    example: str
    n: int
    seed: int
    method: str
    precision: str
    panel_width: int | None
    pause_all: bool
    pause_at_random: bool
    slow_site: str | None


class Share:
    """What every machine does."""

    def __init__(self, machine: Machine, job: Job) -> None:
        self.machine, self.job = machine, job
        self.b_file = machine.folder / f"{machine.worker}.b.npy"
        self.meter = Meter(machine.worker_pid, Path(machine.worker_config["data_dir"]))
        self.usage: dict[str, Any] = {}

    def disturbed(self) -> AbstractContextManager[None]:
        job, pid = self.job, self.machine.worker_pid
        dice = random.Random(f"{job.seed} {self.machine.host}")
        if job.pause_at_random:
            return pausing_at_random(pid, dice)
        if job.slow_site == self.machine.worker_config["site"]:
            return at_half_speed(pid)
        return pausing(pid, dice.uniform(0, PAUSE_PERIOD_S)) if job.pause_all else nullcontext()

    def upload(self) -> list[tuple[int, float]]:
        """Generates and uploads the rows that this machine's workers will hold. Returns their part of b."""
        self.meter.lap()
        own = [name for name, host in self.machine.worker_hosts.items() if host == self.machine.host]
        with ThreadPoolExecutor() as pool:
            return [entry for entries in pool.map(self._upload_for, own) for entry in entries]

    def _upload_for(self, worker: str) -> list[tuple[int, float]]:
        job, b_file = self.job, self.machine.folder / f"{worker}.b.npy"
        self.machine.upload_and_stay(b_file, "--via", worker, "upload", "--id", job.id, "--n", job.n,
                                     "--example", job.example, "--seed", job.seed, "--share", "home")
        entries = array.array("d", b_file.read_bytes()[-8 * job.n:])
        return [(row, value) for row, value in enumerate(entries) if value]

    def end_of(self, phase: str) -> None:
        self.usage[phase] = self.meter.lap()

    def check(self, checkers: list[str]) -> dict[str, Any]:
        """Generates a share of the rows again, and measures the residual in them without the service."""
        job, x_file = self.job, self.machine.folder / "x.npy"
        self.machine.ask("--via", self.machine.worker, "result", job.id, "-o", x_file)
        residual = self.machine.ask("example", job.example, job.n, "--seed", job.seed, "--check", x_file,
                                    "--share", f"{checkers.index(self.machine.host)}/{len(checkers)}")
        return {"host": self.machine.host, "residual": residual, "usage": self.usage}


def take_part(machine: Machine, job: Job) -> None:
    share, leader = Share(machine, job), join(machine.leader, machine.host)
    leader.receive()
    with share.disturbed():
        leader.send(share.upload())
        leader.receive()
        share.end_of("upload")
        checkers = leader.receive()
        share.end_of("solve")
    if checkers:
        leader.send(share.check(checkers))


def lead(machine: Machine, job: Job) -> dict[str, Any]:
    """Returns the run's record. Machines whose workers are lost during the solve take no further part."""
    share, participants = Share(machine, job), Leader(machine.host, len(machine.workers) - 1)
    estimate = machine.ask("estimate", job.n, "--method", job.method, "--precision", job.precision,
                           "--uploaders", len(machine.workers))
    began_s = time.time()
    participants.announce("begin")
    polls_file = machine.folder / f"{job.id}.polls"
    with share.disturbed(), open(polls_file, "w") as polls, ThreadPoolExecutor() as pool:
        acknowledged_at_s = pool.submit(_commit, share, participants.gather(share.upload()))
        sent_s = time.time() - began_s
        while not acknowledged_at_s.done() and machine.is_uploading(job.id):
            time.sleep(POLL_PERIOD_S)
        if acknowledged_at_s.done():
            acknowledged_at_s.result()
        participants.announce("committed")
        share.end_of("upload")
        document, sightings = watch(machine, job.id, began_s, polls)
        share.end_of("solve")
    upload_s = document["created_at_s"] + document["seconds"]["upload"] - began_s
    record = {"run": asdict(job), "workers": len(machine.workers), "began_at_s": began_s,
              "sent_s": sent_s, "acknowledged_s": acknowledged_at_s.result() - began_s,
              "upload_s": upload_s, "total_s": sightings[-1].at_s, "job": document,
              "stalls": stalls(sightings), "estimate": estimate, "machines": []}
    record_file = machine.folder / f"{job.id}.json"
    record_file.write_text(json.dumps(record))  # already, in case a machine is lost during the check

    survivors = machine.with_live_workers([machine.host, *participants.hosts()])
    checkers = survivors if document["state"] == "solved" else []
    participants.keep_only(survivors)
    participants.announce(checkers)
    if checkers:
        record["machines"] = participants.gather(share.check(checkers))
    record["protection"] = machine.ask("cluster")["protection"]
    record_file.write_text(json.dumps(record))
    machine.ask("timeline", job.id, "-o", machine.folder / f"{job.id}.trace.json")
    return record


def _commit(share: Share, entries_by_machine: list[list[tuple[int, float]]]) -> float:
    """Returns the time of the acknowledgement."""
    job = share.job
    b = array.array("d", bytes(8 * job.n))
    for entries in entries_by_machine:
        for row, value in entries:
            b[row] = value
    header, mark, note = share.b_file.read_bytes()[:-8 * job.n].partition(b"#")  # it is no longer a share
    share.b_file.write_bytes(header + b"\n".rjust(len(mark + note)) + b.tobytes())
    width = ["--panel-width", job.panel_width] if job.panel_width else []
    share.machine.ask("commit", job.id, share.b_file, "--method", job.method,
                      "--precision", job.precision, *width)
    return time.time()
