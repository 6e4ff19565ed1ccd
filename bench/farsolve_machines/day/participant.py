"""What every machine does: uploads its rows, disturbs its own worker, and checks its rows of the answers."""

import random
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext, suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any

from ..machine import Machine
from ..npy import write_loads
from ..rendezvous import join
from ..pauses import PAUSE_PERIOD_S, pausing
from ..usage import gigabytes
from ..watch import ENDINGS
from .arrival import Arrival
from .schedule import Day
from .sender import send_rows

SAMPLE_PERIOD_S = 5
POLL_PERIOD_S = 0.5
# A small machine has no memory for more clients. A job's time counts from its arrival all the same.
UPLOADS_AT_ONCE, CHECKS_AT_ONCE = 3, 3
# What a worker's log says, each time that one of these happens.
UPSETS = {"lost quorums": "have no quorum", "changes of coordinator": "takes over as coordinator"}


def _disk_gb(folder: Path) -> float:
    blocks = 0
    with suppress(FileNotFoundError):
        for file in folder.rglob("*"):
            with suppress(FileNotFoundError):
                blocks += file.stat().st_blocks
    return blocks * 512 / 1e9


class Participant:
    def __init__(self, machine: Machine, day: Day) -> None:
        self._machine, self._day = machine, day
        self._arrivals = day.arrivals(len(machine.workers))
        self._leader = join(machine.leader, machine.host)
        self._sending = threading.Lock()
        self._over = threading.Event()
        self._leader.receive()
        self._origin = time.monotonic()

    def play(self) -> None:
        before = self._upsets()
        with ThreadPoolExecutor(2) as threads, ThreadPoolExecutor(UPLOADS_AT_ONCE) as uploaders:
            samples, crashes = threads.submit(self._sample), threads.submit(self._disturb)
            try:
                if self._day.sent_from != "one-host":
                    list(uploaders.map(self._upload, [job for job in self._arrivals if not job.matrix_of]))
                wanted = self._leader.receive()
            finally:
                self._over.set()
        while wanted:
            with ThreadPoolExecutor(CHECKS_AT_ONCE) as checkers:
                checks = {job.id: checkers.submit(self._check, job, wanted["share"])
                          for job in self._arrivals if job.id in wanted["jobs"]}
            residuals = {name: check.result() for name, check in checks.items()}
            upsets = {name: count - before[name] for name, count in self._upsets().items()}
            self._leader.send({"worker": self._machine.worker, "samples": samples.result(),
                               "crashes": crashes.result(), "residuals": residuals, "upsets": upsets})
            wanted = self._leader.receive()

    def _upsets(self) -> dict[str, int]:
        log = self._machine.worker_log.read_text(errors="replace")
        return {"commands repeated": self._machine.refusals,
                **{name: log.count(words) for name, words in UPSETS.items()}}

    def _clock_s(self) -> float:
        return time.monotonic() - self._origin

    def _share_to_send(self, job: Arrival) -> str | None:
        machine = self._machine
        sites = {node["name"]: node["site"] for node in machine.nodes
                 if node["name"] in machine.workers.values()}
        site = self._day.sending_site(job.user, sorted(set(sites.values())))
        if site is None:
            return "home"
        senders = sorted(name for name in sites if sites[name] == site)
        return f"{senders.index(machine.worker)}/{len(senders)}" if machine.worker in senders else None

    def _upload(self, job: Arrival) -> None:
        time.sleep(max(0, job.at_s - self._clock_s()))
        succeeded = False
        with suppress(SystemExit):
            if share := self._share_to_send(job):
                send_rows(self._machine, job, share)
            succeeded = True
        with self._sending:
            self._leader.send([job.id, {"lost": not succeeded}])

    def _sample(self) -> list[tuple[float, float, float]]:
        """Seconds into the day, and the worker's GB of memory and of disk."""
        samples: list[tuple[float, float, float]] = []
        folder = Path(self._machine.worker_config["data_dir"])
        while not self._over.wait(SAMPLE_PERIOD_S if samples else 0):
            memory = 0.0
            with suppress(FileNotFoundError, ProcessLookupError):
                memory = gigabytes(f"/proc/{self._machine.worker_pid}/status", "RssAnon")
            samples.append((round(self._clock_s()), round(memory, 3), round(_disk_gb(folder), 3)))
        return samples

    def _pausing(self) -> AbstractContextManager[None]:
        phase_s = random.Random(f"{self._day.seed} {self._machine.worker}").uniform(0, PAUSE_PERIOD_S)
        first_s = (phase_s - self._clock_s()) % PAUSE_PERIOD_S
        return nullcontext() if self._day.calm else pausing(self._machine.worker_pid, first_s)

    def _disturb(self) -> list[str]:
        """Returns the jobs that were running when it killed the worker for them."""
        own = sorted(self._machine.workers.values()).index(self._machine.worker)
        hit = []
        for job in self._arrivals:
            if not job.crash or job.crash.victim != own:
                continue
            with self._pausing():
                if not self._wait_for_progress(job, job.crash.fraction):
                    continue
            self._machine.kill_worker()
            hit.append(job.id)
            time.sleep(job.crash.down_s)
            self._machine.restart_worker()
        with self._pausing():
            self._over.wait()
        return hit

    def _wait_for_progress(self, job: Arrival, fraction: float) -> bool:
        """False if the job ended first."""
        self._over.wait(job.at_s - self._clock_s())
        while not self._over.wait(POLL_PERIOD_S):
            with suppress(OSError, HTTPException):
                if self._machine.is_uploading(job.id):
                    continue
                status = self._machine.fetch_job(job.id)
                if status["state"] in ENDINGS:
                    break
                steps_done = status["step"] / max(1, status["steps"])
                by_time = self._day.burst or self._day.office
                if (status["time_fraction"] if by_time else steps_done) > fraction:
                    return True
        return False

    def _check(self, job: Arrival, share: str) -> Any:
        """None if the answer cannot be had, or is wrong in this share."""
        machine = self._machine
        with suppress(SystemExit), tempfile.TemporaryDirectory(dir=machine.folder) as folder:
            x_file = Path(folder, "x.npy")
            machine.ask("--via", machine.worker, "result", job.id, "-o", x_file)
            b_file = write_loads(Path(folder, "b.npy"), job.id, job.n, job.loads)
            return machine.ask("example", job.example, job.n, "--seed", job.seed, "--check", x_file,
                               "--rhs", b_file, "--share", share)
