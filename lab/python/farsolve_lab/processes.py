"""What the kernel says about processes."""

import re
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Process:
    pid: int
    stopped: bool


def process_group(leader: int) -> list[Process]:
    """The living members of a process group."""
    members = []
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            state, _, group = (folder / "stat").read_text().rpartition(")")[2].split()[:3]
            if int(group) == leader and state != "Z":
                members.append(Process(int(folder.name), stopped=state == "T"))
    return members


def peak_resident_bytes(pid: int | None) -> int:
    """Zero for a process that has ended."""
    with suppress(OSError):
        if found := re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text()):
            return int(found[1]) * 1024
    return 0
