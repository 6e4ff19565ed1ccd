"""Starts a local cluster, records its users while nodes fail, heals it, and reads everything back."""

import random
import shutil
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from farsolve_lab import Cluster

from . import disks, ordinary_faults, special_faults, systems
from .client import Client, User, World
from .held_stories import HELD_STORIES, step
from .matrix_stories import MATRIX_STORIES, PIN
from .means import Skipped
from .profiles import BASES, HELD_MATRICES, MODELS, PROFILES, SMALL_MATRICES, UPLOADS, Profile
from .record import ENDED, Record
from .source_stories import MODEL_STORIES, PATCH_STORIES
from .special_faults import SpecialFaults
from .stories import SPECIAL, Actor
from .systems import OWN_LOAD

GROUPS: dict[str, tuple[str, ...]] = {"ordinary": ordinary_faults.KINDS, **special_faults.GROUPS}
FAULTS = ("calm", *(kind for kinds in GROUPS.values() for kind in kinds))


@dataclass(frozen=True)
class Plan:
    profile: str
    seed: int
    seconds: float
    only: Sequence[str] | None = None     # faults, and groups of them
    stories: Sequence[str] | None = None  # of SPECIAL, or "none"
    once: bool = False
    ignore_syncs: bool = False
    patience_s: float = 420

    def faults(self) -> list[str]:
        return [kind for name in self.only or PROFILES[self.profile].faults
                for kind in GROUPS.get(name, [name])]

    def mistakes(self) -> list[str]:
        return ([name for name in self.faults() if name not in FAULTS]
                + [name for name in self.stories or [] if name not in (*SPECIAL, "none")])


def _users(lab: Cluster, profile: Profile) -> dict[str, User]:
    small = SMALL_MATRICES.split()
    users = [
        User("admin", lab, small),
        User("big", lab.add_user("big"), profile.big.split(), profile.keep[0],
             (0, 0, 0, 0, 1, 3, 12, profile.many[0])),
        User("mid", lab.add_user("mid"), profile.mid.split(), profile.keep[1],
             (0, 0, 0, 0, 0, 1, 3, 12, profile.many[1])),
        User("small", lab.add_user("small"), small),
        User("guest", lab.add_user("guest"), small),
        User("keeper", lab.add_user("keeper"), ["dam:660:1", *small[:6]], 10),
        User("reader", lab.add_user("reader"), small),
        User("patcher", lab.add_user("patcher"), BASES.split(), 12),
        User("modeller", lab.add_user("modeller"), MODELS.split(), 30),
        User("holder", lab.add_user("holder"), HELD_MATRICES.split(), 6),
        User("coder", lab.add_user("coder"), [*small[:6], "dam:660:1", "random:660:1"], 60,
             (0, 0, 3, 20))]  # C cannot tell one column from a vector
    for name in ("modeller", "holder", "reader"):
        lab.ask("user", "set", name, models=True)
    return {user.name: user for user in users}


def _actors(world: World, plan: Plan) -> list[Actor]:
    uploads = world.profile.uploads
    roles: list[tuple[str, dict[str, float], float]] = [
        ("big", uploads, 1), ("big", dict(load_case=1, read=3), 2),
        ("mid", uploads, 2), ("mid", dict(load_case=1, read=2), 2),
        ("small", UPLOADS | dict(load_case=4, freeze=1, senders=1, cancel=3, race=2), 0.5),
        ("small", dict(solve=1, submit=1, repeat=1), 1.5), ("small", dict(read=10, share=1, token=2), 0.4),
        ("guest", dict(intrude=6, read=1), 1), ("big", uploads, 3)]
    if plan.profile == "light":
        roles = [("big", dict(solve=1, submit=1), 3), ("small", dict(solve=1, submit=1, read=2), 2)]
    elif plan.profile != "default":
        roles.append(("mid", uploads, 1))
    if special := [story for story in plan.stories or SPECIAL if story != "none"]:
        roles.append(("coder", {story: 4 if story == "mixed_units" else 1 for story in special}, 0.5))
    roles += [("keeper", MATRIX_STORIES, 1), ("keeper", dict(load_case=1, read=3), 2),
              ("reader", dict(borrow_again=1, read=1), 4),
              ("patcher", PATCH_STORIES, 1), ("modeller", MODEL_STORIES, 1),
              ("holder", HELD_STORIES, 1), ("patcher", dict(step_again=1), 5)]
    return [Actor(world, world.users[user], f"{plan.seed} {number}", stories, rest_s)
            for number, (user, stories, rest_s) in enumerate(roles)]


def _inject(faults: SpecialFaults, plan: Plan) -> None:
    record, kinds = faults.record, plan.faults()
    while True:
        for kind in kinds if plan.once else faults.random.sample(kinds, len(kinds)):
            if faults.rest(1, 5):
                return
            faults.note = dict(kind="fault", name=kind, t0=record.now(), nodes=[])
            try:
                getattr(faults, kind)()
            except Skipped as reason:
                faults.note["skipped"] = str(reason)
            faults.note.setdefault("t1", record.now())
            record.add(**faults.note)
            faults.heal()
        if plan.once:
            faults.rest(10, 10)
            faults.world.over.set()


def _read_back(world: World, faults: SpecialFaults, seconds: float) -> None:
    """After healing: every job must end, and every x be read through three workers."""
    record, end = world.record, time.monotonic() + seconds
    record.add(kind="healed", t0=record.now())
    clients = {name: Client(world, user) for name, user in world.users.items()}

    def read(job: str) -> None:
        client = clients[job.split("/")[0]]
        while True:
            entry = client.ask("status", job, pinned=0)
            doc = entry.get("doc") or {}
            waits = entry["code"] == 3 or doc.get("acknowledged") and doc["state"] not in ENDED
            if not waits or time.monotonic() > end:
                break
            faults.serves()
            time.sleep(3)
        client.ask("status", job, pinned=0, last=True)
        for via in random.Random(job).sample(world.workers, 3) if doc.get("state") == "solved" else []:
            if all(client.ask("result", job, via=via, timeout=20, last=last)["code"] == 3
                   for last in (False, False, True)):
                break

    def add_load_case(job: str, matrix: str) -> None:
        owner = clients[job.split("/")[0]]
        owner.ask("solve", owner.fresh(matrix=False), owner.system(matrix), base=job, pinned=0, last=True)
        if owner.user.name == "holder":
            step(owner, job, matrix, last=True)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(read, sorted({entry["job"] for entry in record.entries if entry.get("job")})))
        for client in clients.values():
            client.ask("list", pinned=0, last=True)
    with ThreadPoolExecutor(6) as pool:
        fresh, system = clients["small"], ["dam:300:1", OWN_LOAD, ""]
        list(pool.map(lambda via: fresh.ask("solve", fresh.fresh(), system, via=via, last=True),
                      world.workers))
        kept = {job for name in ("keeper", "patcher", "modeller", "holder")
                for job in world.users[name].jobs}
        pins = {entry["job"]: entry["system"] for entry in record.entries
                if entry.get("job") in kept and PIN[1] in entry["words"]
                and systems.nature(entry["system"]) != "faulty"}
        deleted = {entry["job"] for entry in record.entries if entry.get("op") == "delete"}
        list(pool.map(lambda job: add_load_case(job, pins[job][0]), set(pins) - deleted))
    lost = any(entry.get("last") and entry["op"] == "result" and entry["code"] for entry in record.entries)
    whole = faults.within(0 if lost else min(180, seconds), faults.repaired)
    faults.survey()
    record.add(kind="end", t0=record.now(), whole=whole, cluster=faults.cluster())


def _note_last_words(faults: SpecialFaults) -> None:
    """A crash's last words are plain text. So are gRPC's warnings."""
    for name, node in faults.nodes.items():
        log = bytearray(Path(node.log).read_bytes())
        for _, start, end in (each for each in faults.excused_logs if each[0] == name):
            log[start:end] = b"{" * (end - start - 1) + b"\n" * (end > start)
        lines = log.decode(errors="replace").splitlines()
        if words := [line for line in lines if line and not line.startswith(("{", "WARNING: "))]:
            faults.record.add(kind="last_words", node=name, log=words[:12])


def _play(world: World, parts: list[Callable[[], None]], seconds: float) -> bool:
    went_wrong = threading.Event()

    def play(part: Callable[[], None]) -> None:
        try:
            part()
        except Exception:
            traceback.print_exc()
            went_wrong.set()
            world.over.set()

    threads = [threading.Thread(target=play, args=[part], daemon=True) for part in parts]
    for thread in threads:
        thread.start()
    world.over.wait(seconds)
    world.over.set()
    for thread in threads:
        thread.join()
    return not went_wrong.is_set()


def soak(folder: Path, plan: Plan) -> bool:
    """False if the run itself went wrong."""
    folder.mkdir(parents=True)
    profile, record, file_system = PROFILES[plan.profile], Record(folder), None
    record.add(kind="start", **vars(plan), settings=profile.settings, unix_time=time.time())
    if "power_cut" in plan.faults():
        disks.own_mounts()
        file_system = disks.FileSystem(folder / "disks.ext4", folder / "cluster/data")
    try:
        with Cluster(folder / "cluster") as lab:
            lab.up(profile.settings)
            if plan.ignore_syncs:
                planted = dict(LD_PRELOAD=disks.bad_disk_library(folder), IGNORE_SYNCS=1)
                lab.restart(*lab.workers(), environment=planted)
                time.sleep(15)
            world = World(lab, record, profile, _users(lab, profile), lab.workers())
            faults = SpecialFaults(world, plan.seed)
            faults.file_system = file_system
            parts = [lambda: _inject(faults, plan), *(actor.run for actor in _actors(world, plan))]
            went_well = _play(world, parts, plan.seconds)
            faults.settle()
            _read_back(world, faults, plan.patience_s)
            _note_last_words(faults)
    finally:
        if file_system:
            file_system.remove()
        shutil.rmtree(folder / "cluster/data", ignore_errors=True)
    return went_well
