"""The ways to send a job, and a host that does nothing else."""

import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

from ..machine import Machine
from ..npy import write_loads
from ..rendezvous import join
from .arrival import Arrival
from .schedule import Day

NO_SUCH_MATRIX, MOST_RESENDS = 5, 3
KEPT_FOR_LOAD_CASE = "60s"

Outcome = dict[str, Any]


def send_rows(machine: Machine, job: Arrival, share: str) -> None:
    via = ["--via", machine.worker] if share == "home" else []
    machine.upload_and_stay(machine.folder / f"{job.id}.sent.npy", *via, "upload", "--id", job.id,
                            "--n", job.n, "--example", job.example, "--seed", job.seed, "--share", share,
                            "--user", job.user)


def birthplaces(machine: Machine, day: Day) -> dict[Arrival, str]:
    """The host of each job, if one host sends it all. The leader stays outside the offices, if it can."""
    jobs = day.arrivals(len(machine.workers))
    if day.office:
        offices = machine.other_senders or [machine.leader]
        return {job: offices[job.office % len(offices)] for job in jobs}
    hosts = [machine.leader, *machine.other_senders]
    matrices = [job for job in jobs if not job.matrix_of and day.sent_from == "one-host"]
    return {job: hosts[k % len(hosts)] for k, job in enumerate(matrices)}


class Sender:
    """Does as a user would. Each job has a thread."""

    def __init__(self, machine: Machine, day: Day, clock_s: Callable[[], float]) -> None:
        self._machine, self._day, self._clock_s = machine, day, clock_s
        self._jobs = {job.id: job for job in day.arrivals(len(machine.workers))}
        self.submitted = {name: threading.Event() for name in self._jobs}

    def play(self, job: Arrival) -> Outcome:
        """Returns once it has its answer, or has been given up."""
        time.sleep(max(0, job.at_s - self._clock_s()))
        outcome: Outcome = {"lost": True, "resends": 0}
        with suppress(SystemExit):
            self._solve_on_stored_matrix(job, outcome) if job.matrix_of else self.send_whole(job, "solve")
            outcome["lost"] = False
        self.submitted[job.id].set()
        return outcome | {"ended_s": self._clock_s()}

    def send_whole(self, job: Arrival, verb: str, *options: str) -> None:
        self._send(job, verb, "--example", job.example, "--n", job.n, "--seed", job.seed,
                   "--coding", "coded" if job.by_columns else self._day.coding,
                   *["--by-columns"] * job.by_columns, *options)

    def _send(self, job: Arrival, verb: str, *matrix: object) -> None:
        with tempfile.TemporaryDirectory(dir=self._machine.folder) as folder:
            words = (verb, write_loads(Path(folder, "b.npy"), job.id, job.n, job.loads), "--id", job.id,
                     "--user", job.user, *matrix, *["--transpose"] * job.by_columns,
                     *["-o", f"{folder}/x.npy"] * (verb == "solve"))
            if job.restart_after_s:
                self._machine.interrupt(job.restart_after_s, *words)
            self._machine.ask(*words)

    def _solve_on_stored_matrix(self, job: Arrival, outcome: Outcome) -> None:
        """If the cache has lost it, its user sends it again."""
        base = self._jobs[str(job.matrix_of)]
        self.submitted[base.id].wait()
        while True:
            try:
                return self._send(job, "solve", "--matrix-of", base.id)
            except SystemExit as refusal:
                if refusal.code != NO_SUCH_MATRIX or outcome["resends"] == MOST_RESENDS:
                    raise
            outcome["resends"] += 1
            base = replace(base, id=f"{job.id}-base{outcome['resends']}", restart_after_s=None)
            self.send_whole(base, "solve", "--keep", KEPT_FOR_LOAD_CASE)


def send_own_jobs(machine: Machine, day: Day) -> None:
    """Tells the leader how each has ended."""
    own = [job for job, host in birthplaces(machine, day).items() if host == machine.host]
    leader, telling = join(machine.leader, machine.host), threading.Lock()
    leader.receive()
    origin = time.monotonic()
    sender = Sender(machine, day, lambda: time.monotonic() - origin)

    def send(job: Arrival) -> None:
        outcome = sender.play(job)
        with telling:
            leader.send([job.id, outcome])

    with ThreadPoolExecutor(1 + len(own)) as threads:
        list(threads.map(send, own))
    leader.receive()
