"""The ways to send a job, and a host that does nothing else."""

import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from ..machine import Machine
from ..npy import write_loads
from ..rendezvous import join
from .arrival import Arrival
from .schedule import Day


def send_rows(machine: Machine, job: Arrival, share: str) -> None:
    via = ["--via", machine.worker] if share == "home" else []
    machine.upload_and_stay(machine.folder / f"{job.id}.sent.npy", *via, "upload", "--id", job.id,
                            "--n", job.n, "--example", job.example, "--seed", job.seed, "--share", share,
                            "--user", job.user)


def solve(machine: Machine, job: Arrival, *matrix: object, only_submit: bool = False) -> None:
    with tempfile.TemporaryDirectory(dir=machine.folder) as folder:
        command = ["submit"] if only_submit else ["solve", "-o", f"{folder}/x.npy"]
        machine.ask(*command, write_loads(Path(folder, "b.npy"), job.id, job.n, job.loads),
                    "--id", job.id, "--user", job.user, *matrix)


def keep_option(job: Arrival) -> list[str]:
    return ["--keep", f"{job.keep_s}s"] if job.keep_s else []


def solve_whole(machine: Machine, job: Arrival, only_submit: bool = False) -> None:
    solve(machine, job, "--example", job.example, "--n", job.n, "--seed", job.seed, *keep_option(job),
          only_submit=only_submit)


def birthplaces(machine: Machine, day: Day) -> dict[Arrival, str]:
    """The host of each matrix, if one host sends it all. The leader and the other senders take turns."""
    hosts = [machine.leader, *machine.other_senders]
    matrices = [job for job in day.arrivals(len(machine.workers)) if not job.matrix_of]
    return {job: hosts[k % len(hosts)] for k, job in enumerate(matrices) if day.sent_from == "one-host"}


def send_own_matrices(machine: Machine, day: Day) -> None:
    """Tells the leader whenever one has its answer, or has been given up."""
    own = [job for job, host in birthplaces(machine, day).items() if host == machine.host]
    leader, sending = join(machine.leader, machine.host), threading.Lock()
    leader.receive()
    origin = time.monotonic()

    def send(job: Arrival) -> None:
        time.sleep(max(0, origin + job.at_s - time.monotonic()))
        succeeded = False
        with suppress(SystemExit):
            solve_whole(machine, job)
            succeeded = True
        with sending:
            leader.send([job.id, succeeded])

    with ThreadPoolExecutor(1 + len(own)) as threads:
        list(threads.map(send, own))
    leader.receive()
