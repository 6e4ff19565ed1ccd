"""What the kernel says about processes."""

import os
import re
import signal
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from .waiting import wait_until


@dataclass(frozen=True)
class Process:
    pid: int
    stopped: bool


def children_of(pid: int) -> list[int]:
    children: list[int] = []
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):  # it has ended since it was listed
            children += map(int, (thread / "children").read_text().split())
    return children


def process_group(leader: int) -> list[Process]:
    """The living members of a process group."""
    members = []
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            state, _, group = (folder / "stat").read_text().rpartition(")")[2].split()[:3]
            if int(group) == leader and state != "Z":
                members.append(Process(int(folder.name), stopped=state == "T"))
    return members


def strike(pid: int, number: signal.Signals) -> None:
    """After SIGSTOP, waits for the stop: the other threads run on until the one that got it has a core."""
    def has_stopped(thread: Path) -> bool:
        with suppress(OSError):
            return (thread / "stat").read_text().rpartition(")")[2].split()[0] in "TZX"
        return True

    os.kill(pid, number)
    if number == signal.SIGSTOP:
        with suppress(FileNotFoundError, ProcessLookupError):
            wait_until(lambda: all(map(has_stopped, Path(f"/proc/{pid}/task").iterdir())),
                       f"process {pid} to stop", every_s=0.001)


def peak_resident_bytes(pid: int | None) -> int:
    """Zero for a process that has ended."""
    with suppress(OSError):
        if found := re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text()):
            return int(found[1]) * 1024
    return 0


def processor_seconds(pids: Iterable[int], with_ended_children: bool = False) -> float:
    """Their sum so far, with the threads that have ended."""
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    end = 15 if with_ended_children else 13
    return sum(int(ticks) for each in fields for ticks in each[11:end]) / os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class Usage:
    cpu_s: float
    threads: int
    resident_bytes: int  # its own, without the program's and the libraries' shared pages


def usage(pid: int, thread: str | None = None) -> Usage:
    """With `thread`, only the time of the threads of that name is counted."""
    folder = Path(f"/proc/{pid}")
    status = dict(line.split(":", 1) for line in (folder / "status").read_text().splitlines())
    nanoseconds = 0
    for task in folder.glob("task/*"):
        with suppress(OSError):
            if thread in (None, (task / "comm").read_text().strip()):
                nanoseconds += int((task / "schedstat").read_text().split()[0])
    return Usage(nanoseconds / 1e9, int(status["Threads"]), int(status["RssAnon"].split()[0]) * 1024)


def connections(pid: int) -> int:
    """All of its sockets, the few that only listen among them."""
    count = 0
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            count += str(descriptor.readlink()).startswith("socket:")
    return count
