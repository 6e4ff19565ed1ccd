"""Sending a job's rows, and a host that does nothing else."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from ..machine import Machine
from ..rendezvous import join
from .arrival import Arrival
from .schedule import Day


def send_rows(machine: Machine, job: Arrival, share: str) -> None:
    via = ["--via", machine.worker] if share == "home" else []
    machine.upload_and_stay(machine.folder / f"{job.id}.sent.npy", *via, "upload", "--id", job.id,
                            "--n", job.n, "--example", job.example, "--seed", job.seed, "--share", share,
                            "--user", job.user)


def birthplaces(machine: Machine, arrivals: list[Arrival]) -> dict[str, str]:
    """The host of each matrix, if one host sends it all. The leader and the other senders take turns."""
    hosts = [machine.leader, *machine.other_senders]
    matrices = [job.id for job in arrivals if not job.matrix_of]
    return {name: hosts[number % len(hosts)] for number, name in enumerate(matrices)}


def send_own_matrices(machine: Machine, day: Day) -> None:
    """Returns when the day is over, since its clients stay until their jobs are acknowledged."""
    arrivals = [job for job in day.arrivals(len(machine.workers)) if not job.matrix_of]
    hosts, sending = birthplaces(machine, arrivals), threading.Lock()
    leader = join(machine.leader, machine.host)
    leader.receive()
    origin = time.monotonic()

    def send(job: Arrival) -> None:
        time.sleep(max(0, origin + job.at_s - time.monotonic()))
        with suppress(SystemExit):  # then the commit fails too, and the job is reported as lost
            if day.sent_from == "one-host" and hosts[job.id] == machine.host:
                send_rows(machine, job, "0/1")
        with sending:
            leader.send(job.id)

    with ThreadPoolExecutor(len(arrivals)) as threads:
        list(threads.map(send, arrivals))
    leader.receive()
