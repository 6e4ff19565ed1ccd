"""The users, and the choices and commands that their stories are made of."""

import random
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Any, TypeVar

from farsolve_lab import Cluster, Json

from . import systems
from .profiles import Profile
from .record import ENDED, SENDS, Call, Record
from .systems import OWN_LOAD, System

T = TypeVar("T")


@dataclass
class User:
    """A user's jobs, shared by all of their clients."""

    name: str
    lab: Cluster
    matrices: list[str]
    keep: int = 0  # So many uploaded matrices stay, to spare the disk. 0 is all.
    columns: tuple[int, ...] = (0, 0, 0, 1, 3, 20)
    stored: deque[str] = field(default_factory=deque)
    jobs: dict[str, System] = field(default_factory=dict)  # those that were accepted
    gone: set[str] = field(default_factory=set)            # those whose matrix is gone


@dataclass
class World:
    lab: Cluster
    record: Record
    profile: Profile
    users: dict[str, User]
    workers: list[str]  # those that every user's client.toml names
    over: threading.Event = field(default_factory=threading.Event)
    revoked: list[tuple[Cluster, float]] = field(default_factory=list)
    wanted: str | None = None  # the moment that a fault waits for
    hushed: bool = False       # no story begins


class Client:
    def __init__(self, world: World, user: User, seed: object = 0) -> None:
        self.world, self.record, self.user = world, world.record, user
        self.random, self.patience_s = random.Random(str(seed)), world.profile.patience_s

    # Choices

    def chance(self, p: float) -> bool:
        return self.random.random() < p

    def busy(self, things: Iterable[T]) -> T:
        """The first few are chosen far more often than the rest."""
        listed = list(things)
        return self.random.choices(listed, [1 / rank for rank in range(1, len(listed) + 1)])[0]

    def known(self, user: User | None = None) -> tuple[str, System]:
        jobs = list((user or self.user).jobs.copy().items())
        return self.busy(jobs if self.chance(0.4) else reversed(jobs)) if jobs else ("", [])

    def fresh(self, matrix: bool = True) -> str:
        job = f"{self.user.name}/j{next(self.record.numbers)}x"  # no id begins with another
        if matrix and self.user.keep:
            while len(self.user.stored) >= self.user.keep and not self.world.over.is_set():
                self.retire(self.user.stored.popleft())
            self.user.stored.append(job)
        return job

    def system(self, matrix: str | None = None) -> System:
        matrix = matrix or self.busy(self.user.matrices)
        if self.chance(0.2):
            return [matrix, OWN_LOAD, ""]
        forms = ["", "", "", "T", "H" if systems.family(matrix)["dtype"] != "float64" else ""]
        load = self.random.randrange(1, 10**9), self.random.choice(self.user.columns)
        return [matrix, f"{load[0]}:{load[1]}:{self.random.choice('rrrrrc')}", self.random.choice(forms)]

    def rival(self, system: System) -> System:
        """Other data of the same shape: mostly another matrix of that order."""
        def shape(matrix: str) -> tuple[int, str]:
            return systems.order(matrix), systems.family(matrix)["dtype"]

        alike = [other for other in self.user.matrices if other != system[0]
                 and shape(other) == shape(system[0])]
        if alike and self.chance(0.8):
            return [self.random.choice(alike), *system[1:]]
        return [system[0], f"{self.random.randrange(1, 10**9)}:{system[1].split(':', 1)[1]}", system[2]]

    def base_for(self, system: System) -> str | None:
        """At times, a job that has this system's matrix."""
        bases = [job for job, other in self.user.jobs.copy().items()
                 if other[0] == system[0] and job not in self.user.gone]
        return self.random.choice(bases[-3:]) if bases and self.chance(0.5) else None

    def options(self) -> list[str]:
        weights = self.world.profile.options
        return self.random.choices(list(weights), list(weights.values()))[0].split()

    # Commands

    def start(self, op: str, job: str | None = None, system: System | None = None, *words: object,
              pinned: float = 0.4, lab: Cluster | None = None, **more: Any) -> Call:
        more.setdefault("via", self.random.choice(self.world.workers) if self.chance(pinned) else None)
        more.setdefault("timeout", self.patience_s if op in (*SENDS, "upload", "wait") else 10)
        return Call(self.record, lab or self.user.lab, self.user.name, op, job, system, *words, **more)

    def ask(self, *words: Any, **more: Any) -> Json:
        return self.note(self.start(*words, **more).wait())

    def note(self, entry: Json) -> Json:
        if entry["code"] == 0 and entry["op"] in SENDS:
            self.user.jobs[entry["job"]] = entry["system"]
        if entry["code"] == 0 and entry["op"] == "delete" and self.chance(0.8):
            self.user.jobs.pop(entry["job"], None)
        return entry

    def insist(self, *words: Any, **more: Any) -> Json:
        """Exit 3 says that it is safe to repeat."""
        for attempt in range(6):
            entry = self.ask(*words, pinned=0 if attempt else 0.3, **more)
            if entry["code"] != 3 or self.world.over.wait(1):
                break
        return entry

    def watch(self, job: str, until: Callable[[Json, int], object], seconds: float) -> bool:
        end = time.monotonic() + seconds
        while time.monotonic() < end and not self.world.over.wait(0.25):
            entry = self.ask("status", job, timeout=5)
            if until(entry.get("doc") or {}, entry["code"]):
                return True
        return False

    def follow(self, job: str) -> None:
        if self.watch(job, lambda doc, code: doc.get("state") in ENDED or code == 5, self.patience_s):
            self.insist("result", job)

    def try_load_case(self, base: str, system: System, *words: str) -> Json:
        return self.ask("submit", self.fresh(matrix=False), self.system(system[0]), *words, base=base,
                        timeout=30)

    def retire(self, job: str) -> None:
        if job in self.user.jobs:
            while self.insist("wait", job)["code"] == 3 and not self.world.over.is_set():
                pass
            if self.insist("result", job)["code"] == 3:
                return  # It stays for the last reads.
        self.insist("delete", job)
        self.user.jobs.pop(job, None)

    def hand_over(self, job: str, system: System, layout: str) -> tuple[Call, Callable[[], Json]]:
        """Has the C library flush the matrix. The function lets it commit, and returns its entry."""
        flag = self.record.folder / f"tmp/commit{next(self.record.numbers)}"
        call = self.start("solve", job, system, "--layout", layout, "--commit-after", flag, library="c",
                          pinned=0, timeout=2 * self.patience_s)
        call.until_it_says("flushed")

        def commit() -> Json:
            flag.touch()
            return self.note(call.wait())

        return call, commit
