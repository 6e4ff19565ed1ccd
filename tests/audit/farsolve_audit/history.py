"""The record of a run, as JSON lines: requests and replies in one file, faults in another."""

import json
import math
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .data import Recipe

Json = dict[str, Any]
HISTORY = "history.jsonl"
FAULTS = "faults.jsonl"
ANSWERS = "answers"
ENDED = ("solved", "failed", "cancelled")
EVERY_WORKER = "*"
_ORIGIN_S = time.time() - time.monotonic()


def steady_time() -> float:
    """Unix time without the jumps of the machine's clock, which are no time that a command has taken."""
    return _ORIGIN_S + time.monotonic()


@dataclass
class Call:
    """One run of the command line. Without a reply it has no exit, and may take effect at any time."""

    verb: str
    id: str = ""
    start: float = 0
    number: int = 0
    via: str = ""
    timeout_s: float = 60
    final: bool = False  # made after all faults had healed
    recipe: Recipe | None = None
    digest: str = ""
    matrix_of: str = ""
    options: list[str] = field(default_factory=list)
    account: str = ""  # if it is not the history's own

    end: float = math.inf
    thawed: float = 0  # when the audit let the command go on, if it had frozen it
    exit: int | None = None
    job: Json = field(default_factory=dict)
    listing: dict[str, str] = field(default_factory=dict)  # id → state
    answer: str = ""  # the name of the output file's copy, if the command left one
    token_id: str = ""  # of the token that it made
    error: str = ""
    malformed: str = ""  # what standard output lacked

    @property
    def state(self) -> str:
        return str(self.job.get("state", ""))

    @property
    def submits(self) -> bool:
        return self.verb in ("submit", "solve")

    def __str__(self) -> str:
        via = f" via {self.via}" if self.via else ""
        via += f" as {self.account}" if self.account else ""
        return f"#{self.number} {self.verb} {self.id}{via} (exit {self.exit}, {self.state or self.error})"


@dataclass
class Fault:
    """It was in full effect from `start` until `end`, in Unix time."""

    kind: str
    start: float
    end: float
    targets: list[str] = field(default_factory=list)
    without_quorum: list[str] = field(default_factory=list)  # workers that could not reach three sites


class Lines:
    """Appends from many threads. Each line is flushed, so a killed recorder leaves a usable file."""

    def __init__(self, file: Path) -> None:
        self._file = file
        self._lock = threading.Lock()

    def append(self, line: Json) -> None:
        kept = {key: value for key, value in line.items() if value not in ("", None, [], {})}
        with self._lock, self._file.open("a") as stream:
            stream.write(json.dumps(kept, separators=(",", ":")) + "\n")


def _read(file: Path) -> Iterator[Json]:
    return (json.loads(line) for line in file.read_text().splitlines()) if file.exists() else iter(())


def read_calls(folder: Path) -> list[Call]:
    """Joins each request's line with its reply's, which has the same number."""
    joined: dict[int, Json] = {}
    for line in _read(folder / HISTORY):
        if "recipe" in line:
            line["recipe"] = Recipe(**line["recipe"])
        joined.setdefault(line["number"], {}).update(line)
    return [Call(**fields) for fields in joined.values()]


def read_faults(file: Path) -> list[Fault]:
    return [Fault(**line) for line in _read(file)]
