"""Linux's counters of one machine, twice a second, for `where`."""

import json
import os
import time
from contextlib import suppress
from pathlib import Path

from .machine import Machine
from .usage import TICK_S

PERIOD_S = 0.5
RECORD = "counters.csv"
FACTS = "machine.json"
# All but the first and the last two only grow. `network_s` is the kernel's time, and that of any process but
# the worker, such as a tunnel.
COLUMNS = ("at_s", "worker_s", "network_s", "disk_s", "idle_s", "stolen_s", "received_mb", "sent_mb",
           "stored_mb", "state")
RUNNING, STOPPED, DEAD = range(3)


def _processor_s() -> list[float]:
    return [int(word) * TICK_S for word in Path("/proc/stat").read_text().split()[1:9]]


def _busiest_link_mb() -> tuple[float, float]:
    """Only one, since a tunnel's bytes also pass the link below it."""
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    link = max((link for link in links if link[0] != "lo"), key=lambda link: int(link[1]) + int(link[9]),
               default=links[0])
    return int(link[1]) / 1e6, int(link[9]) / 1e6


def stored_mb(folder: Path) -> float:
    """Of that folder alone, since others may fill and free the same disk."""
    blocks = 0
    for parent, _, files in os.walk(folder):
        for file in files:
            with suppress(FileNotFoundError):
                blocks += os.stat(Path(parent, file)).st_blocks
    return blocks * 512 / 1e6


def _probe_s() -> float:
    """The least time of a fixed piece of work, by which a slower machine shows."""
    def once() -> float:
        began_s = time.thread_time()
        sum(range(200_000))
        return time.thread_time() - began_s
    return min(once() for _ in range(20))


class _Worker:
    """Its time in user mode, through restarts. Without a worker, that of all processes."""

    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._seconds: dict[int, float] = {}

    def read(self, all_users_s: float) -> tuple[float, int]:
        if self._machine.host not in self._machine.workers:
            return all_users_s, RUNNING
        state = DEAD
        with suppress(FileNotFoundError, ProcessLookupError, ValueError):
            pid = self._machine.worker_pid
            words = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            self._seconds[pid] = int(words[11]) * TICK_S
            state = {"T": STOPPED, "Z": DEAD}.get(words[0], RUNNING)
        return sum(self._seconds.values()), state


def record(machine: Machine, folder: Path, length_s: float) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    name = machine.workers.get(machine.host)
    (folder / FACTS).write_text(json.dumps({"host": machine.host, "worker": name, "probe_s": _probe_s()}))
    data = Path(machine.worker_config["data_dir"]) if name else folder
    worker, end_s = _Worker(machine), time.time() + length_s
    with open(folder / RECORD, "w", buffering=1) as file:
        while time.time() < end_s:
            user, nice, system, idle, disk_wait, interrupts, soft, stolen = _processor_s()
            own_s, state = worker.read(user + nice)
            others_s = user + nice + system + interrupts + soft - own_s
            row = (time.time(), own_s, others_s, disk_wait, idle, stolen, *_busiest_link_mb(),
                   stored_mb(data), state)
            print(",".join(f"{round(value, 2):.12g}" for value in row), file=file)
            time.sleep(PERIOD_S)
