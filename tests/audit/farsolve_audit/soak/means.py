"""What faults are made of. Disks are destroyed only within the promises: those of a minority of the workers
and of the voters since repair last finished."""

import os
import random
import signal
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from farsolve_lab import Json

from .client import Client, World

Trap = tuple[str, float, list[str], Callable[[Json], None]]


class Skipped(Exception):
    """The cluster is not in a state in which this fault would be covered."""


class Means:
    def __init__(self, world: World, seed: int) -> None:
        self.world, self.lab, self.record, self.random = world, world.lab, world.record, random.Random(seed)
        self.nodes = {node.name: node for node in self.lab.nodes()}
        self.workers, self.voters, self.sites = list(world.workers), self.lab.voters(), self.lab.sites()
        self.admin = Client(world, world.users["admin"], seed)
        self.note: Json = {}                  # the record's entry for the fault under way
        self.down: set[str] = set()
        self.hurt: set[str] = set()           # whose losses may not have been repaired yet
        self.hurt_at: float | None = 0
        self.excused: dict[str, int] = {}     # may end by themselves; with their logs' lengths by then
        self.excused_logs: list[tuple[str, int, int]] = []
        self._traps: list[Trap] = []
        self._seen: set[tuple[str, str]] = set()
        self.record.on_moment = self._on_moment

    def chance(self, p: float) -> bool:
        return self.random.random() < p

    def rest(self, least: float, most: float) -> bool:
        return self.world.over.wait(self.random.uniform(least, most))

    def within(self, seconds: float, condition: Callable[[], object]) -> bool:
        end = time.monotonic() + seconds
        while not (met := bool(condition())) and time.monotonic() < end:
            time.sleep(1)
        return met

    @contextmanager
    def hushed(self) -> Iterator[None]:
        self.world.hushed = True
        try:
            yield
        finally:
            self.world.hushed = False

    # Nodes

    def survey(self) -> dict[str, int]:
        """Notes the nodes that have ended by themselves, and returns the others' process ids."""
        nodes = self.lab.nodes()
        for node in (node for node in nodes if node.state == "down" and node.name not in self.down):
            self.down.add(node.name)
            if node.name not in self.excused:
                log = Path(node.log).read_text(errors="replace").splitlines()[-12:]
                self.record.add(kind="crash", t0=self.record.now(), node=node.name, log=log)
        return {node.name: node.pid for node in nodes if node.pid}

    def excuse(self, nodes: Iterable[str]) -> None:
        """A node may refuse to run on a broken disk or file, until the next healing."""
        self.excused |= {name: os.path.getsize(self.nodes[name].log) for name in nodes}

    def strike(self, verb: str, nodes: Iterable[str]) -> None:
        self.survey()
        if struck := [name for name in nodes if verb != "pause" or name not in self.down]:
            self.lab.local(verb, *struck)
        self.down |= set(struck) if verb != "pause" else set()
        self.note["nodes"] += struck

    def wake(self, nodes: Iterable[str]) -> None:
        self.survey()
        for name in set(nodes) - self.down:
            self.lab.resume(name)

    def restart(self, nodes: list[str], **environment: object) -> None:
        self.survey()
        self.lab.restart(*nodes, environment=environment)
        self.down -= set(nodes)

    def heal(self) -> None:
        self.survey()
        self.lab.heal()
        self.excused_logs += [(name, start, os.path.getsize(self.nodes[name].log))
                              for name, start in self.excused.items()]
        self.excused.clear()
        for name in self.random.sample(sorted(self.down), len(self.down)):
            self.lab.restart(name)
        self.down.clear()
        self.hurt_at = self.record.now() if self.hurt_at is None else self.hurt_at

    def some(self, workers: int, voters: int) -> list[str]:
        return self.random.sample(self.workers, workers) + self.random.sample(self.voters, voters)

    def at(self, site: str, names: Iterable[str]) -> list[str]:
        return [name for name in names if self.nodes[name].site == site]

    # The operator's view

    def cluster(self, avoid: Iterable[str] = ()) -> Json:
        via = self.random.choice(sorted(set(self.world.workers) - self.down - set(avoid)) or self.workers[:1])
        with suppress(ValueError):
            return self.lab.run("cluster", json=True, timeout=5, via=via).json
        return {}

    def counted(self, avoid: Iterable[str] = ()) -> set[str]:
        """The nodes that are shown as live members."""
        return {node["name"] for node in self.cluster(avoid).get("nodes", [])
                if node["live"] and node.get("state") != "joining" and not node.get("joining")}

    def tolerance(self, view: Json) -> int:
        figures = view.get("protection") or {}
        self.record.add(kind="protection", t0=self.record.now(), figures=figures)
        return figures["tolerance"] if figures.get("complete") and not figures["unreadable"] else 0

    def serves(self, avoid: Iterable[str] = ()) -> bool:
        view = self.cluster(avoid)
        return bool(view.get("quorum")) and not view.get("recovering")

    def settle(self) -> None:
        """After a fault that may have made the voters start anew. That must take no operator."""
        self.heal()
        began = self.record.now()
        time.sleep(5)
        serves = self.within(90, lambda: all(self.serves() for _ in range(6)))
        self.record.add(kind="settled", t0=began, t1=self.record.now(), serves=serves)

    def repaired(self) -> bool:
        view = self.cluster()
        return (self.tolerance(view) >= (len(self.workers) - 1) // 2
                and all(node["live"] for node in view["nodes"])
                and all(self.lab.run("may-stop", voter, timeout=5).code == 0 for voter in self.voters[:2]))

    def _notice_repair(self) -> bool:
        waited = self.hurt_at is not None and self.record.now() > self.hurt_at + 10
        if self.hurt and waited and self.repaired() and self.repaired():
            self.hurt.clear()
        return not self.hurt

    def require_repair(self) -> None:
        with self.hushed():
            if not self.within(90, lambda: self._notice_repair() or self.world.over.is_set()) or self.hurt:
                raise Skipped("the earlier losses have not been repaired")

    # Losses

    def victims(self, spare: str | None = None, voters: int | None = None) -> list[str]:
        """A largest minority. It includes all whose losses may not have been repaired yet."""
        self.within(self.random.choice([0, 25, 25]), self._notice_repair)
        if len(self.hurt & set(self.workers)) > 7 or len(self.hurt & set(self.voters)) > 3:
            self.require_repair()
        sites = self.random.sample(self.sites, 4) if self.chance(0.5) else None  # Whole sites, or anywhere.

        def rank(name: str) -> tuple[bool, bool, int, float]:
            site = self.nodes[name].site
            return (name not in self.hurt, site == spare, sites.index(site) if sites else 0,
                    self.random.random())

        count = self.random.choice([0, 3]) if voters is None else voters
        return sorted(self.workers, key=rank)[:7] + sorted(self.voters, key=rank)[:count]

    def unhurt_site(self) -> str:
        return min(self.sites, key=lambda site: (len(self.at(site, self.hurt)), self.random.random()))

    def destroyed(self, nodes: Iterable[str]) -> None:
        self.hurt, self.hurt_at = self.hurt | set(nodes), None

    def destroy(self, nodes: list[str]) -> None:
        self.strike("wipe", nodes)
        self.destroyed(nodes)

    # Aiming

    def _on_moment(self, moment: str, entry: Json) -> bool:
        """Called by a client's thread. Only the first acknowledgement or x of a job counts."""
        first = (moment, entry["job"]) not in self._seen and ("x", entry["job"]) not in self._seen
        self._seen.add((moment, entry["job"]))
        with suppress(IndexError):
            wanted, since, users, spring = self._traps[0]
            if first and moment == wanted and entry["t0"] >= since and entry["user"] in users:
                self._traps.pop()
                spring(entry)
                return True
        return False

    def aim(self, moment: str, nodes: list[str], since: float = 0) -> None:
        """Freezes the nodes at the next such moment, mostly one of a large job."""
        pids, sprung = self.survey(), threading.Event()

        def spring(entry: Json) -> None:
            for name in nodes:
                with suppress(KeyError, ProcessLookupError):
                    os.kill(pids[name], signal.SIGSTOP)
            self.note |= dict(aimed_at=entry["job"], t0=self.record.now())
            sprung.set()

        self.world.wanted = moment
        large = self.random.choice([["big"], ["big"], ["big", "mid"]])
        for users, seconds in ((large, 30), (["big", "mid", "small"], 8)):
            self._traps[:] = [(moment, since, users, spring)]
            if self.world.over.is_set() or sprung.wait(seconds):
                break
        self._traps.clear()
        self.world.wanted = None
        sprung.wait(0.2)
