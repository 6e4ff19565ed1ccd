"""Faults and stragglers, as things to do at given times into a job."""

import itertools
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial

from farsolve_lab import Cluster
from farsolve_machines.pauses import PAUSE_PERIOD_S, PAUSE_S

Events = Iterator[tuple[float, Callable[[], object]]]  # in order of their seconds into the job


@dataclass
class Scene:
    cluster: Cluster
    start_s: float
    chance: random.Random
    cleanup: ExitStack


def crash(scene: Scene) -> Events:
    yield scene.start_s, partial(scene.cluster.kill, scene.chance.choice(scene.cluster.workers()))


def crash_coordinator(scene: Scene) -> Events:
    yield scene.start_s, partial(scene.cluster.kill, scene.cluster.ask("cluster")["coordinator"])


def cut_site(scene: Scene) -> Events:
    yield scene.start_s, partial(scene.cluster.cut, scene.chance.choice(scene.cluster.sites()))


def wipe_minority(scene: Scene) -> Events:
    workers = scene.cluster.workers()
    yield scene.start_s, partial(scene.cluster.wipe, *scene.chance.sample(workers, (len(workers) - 1) // 2))


def _pauses(cluster: Cluster, phases: dict[str, float]) -> Events:
    """Each period's pauses. A pause that ends in the next period is ended there."""
    changes = sorted([(phase, True, name) for name, phase in phases.items()]
                     + [((phase + PAUSE_S) % PAUSE_PERIOD_S, False, name) for name, phase in phases.items()])
    for period_start in itertools.count(0, PAUSE_PERIOD_S):
        for phase, pausing, name in changes:
            yield period_start + phase, partial(cluster.pause if pausing else cluster.resume, name)


def pause_one(scene: Scene) -> Events:
    worker = scene.chance.choice(scene.cluster.workers())
    return _pauses(scene.cluster, {worker: scene.start_s % PAUSE_PERIOD_S})


def pause_all(scene: Scene) -> Events:
    phases = {worker: scene.chance.uniform(0, PAUSE_PERIOD_S) for worker in scene.cluster.workers()}
    return _pauses(scene.cluster, phases)


def slow_site(scene: Scene) -> Events:
    """Halves a site's speed by giving each of its workers' cores a rival that never rests."""
    if not scene.cluster.info()["worker_cores"]:
        raise SystemExit("slow-site needs --pin")
    workers = scene.cluster.nodes("worker", scene.chance.choice(scene.cluster.sites()))
    cores = {core for worker in workers if worker.pid for core in os.sched_getaffinity(worker.pid)}

    def start_rivals() -> None:
        for core in cores:
            command = ["setpriv", "--pdeathsig", "KILL", "taskset", "-c", str(core), "sha256sum", "/dev/zero"]
            rival = scene.cleanup.enter_context(subprocess.Popen(command, start_new_session=True))
            scene.cleanup.callback(rival.kill)

    yield scene.start_s, start_rivals


@dataclass(frozen=True)
class Kind:
    events: Callable[[Scene], Events]
    straggles_from: float | None = None  # a fraction of the healthy time; a fault falls where it is asked to


KINDS = {
    "crash": Kind(crash),
    "crash-coordinator": Kind(crash_coordinator),
    "cut-site": Kind(cut_site),
    "wipe-minority": Kind(wipe_minority),
    "pause-one": Kind(pause_one, 0.1),
    "pause-all": Kind(pause_all, 0),
    "slow-site": Kind(slow_site, 0.1),
}


@dataclass(frozen=True)
class Disturbance:
    kind: Kind
    start_s: float
    seed: int

    def play(self, cluster: Cluster, origin: float, over: threading.Event) -> float | None:
        """Acts until `over`, with times counted from `origin`. Returns when it first acted, if it did."""
        first = None
        with ExitStack() as cleanup:
            scene = Scene(cluster, self.start_s, random.Random(self.seed), cleanup)
            for at_s, act in self.kind.events(scene):
                if over.wait(origin + at_s - time.monotonic()):
                    break
                first = first or time.monotonic()
                act()
            over.wait()
        return first
