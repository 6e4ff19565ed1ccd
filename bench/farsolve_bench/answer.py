"""What a user of `farsolve solve` waits for, with one matrix under several settings."""

import dataclasses
import time
from collections.abc import Sequence

import numpy as np
from farsolve_lab import Cluster, Running, System
from farsolve_lab.system import Array
from farsolve_lab.command import flags
from farsolve_lab.processes import processor_seconds

from .case import JOB, TIMEOUT_S, Case
from .table import Table

METHODS = ("auto", "low-rank", "dense")
PHASES = ("upload", "solve", "load", "factor", "refine")


class Answers:
    """Checks all the answers to one matrix together, since reading it takes as long as a job."""

    def __init__(self, system: System) -> None:
        self._together = System(system.folder / "together")
        self._together.folder.mkdir()
        self._together.a.symlink_to(system.a)
        self._b: list[Array] = []
        self._x: list[Array] = []

    def add(self, solved: System) -> None:
        self._b.append(np.load(solved.b))
        self._x.append(np.load(solved.x))
        solved.x.unlink()

    def check(self) -> float:
        np.save(self._together.b, np.column_stack(self._b))
        np.save(self._together.x, np.column_stack(self._x))
        return self._together.check().guarded


def _varied(case: Case, variant: str) -> Case:
    if variant in METHODS:
        return dataclasses.replace(case, method=variant)
    changes = dict(change.split("=", 1) for change in variant.split(","))
    workers = int(changes.pop("workers", case.workers))
    return dataclasses.replace(case, workers=workers,
                               settings=[*case.settings, *map("=".join, changes.items())])


def _solve(cluster: Cluster, site: str | None, *words: object) -> float:
    command = [cluster.program, "solve", *words, "--timeout", TIMEOUT_S]
    began = time.monotonic()
    placed = cluster.inside(site, command) if site else list(map(str, command))
    client = Running(*placed, config=cluster.config)
    client.wait(TIMEOUT_S).checked()
    return time.monotonic() - began


def _load_cases(cluster: Cluster, site: str | None, system: System, count: int, answers: Answers) -> str:
    loads, job_id = System(system.folder / "loads"), f"{JOB}-{count}"
    loads.folder.mkdir(exist_ok=True)
    np.save(loads.b, np.random.default_rng(count).standard_normal((len(np.load(system.b)), count)))
    client_s = _solve(cluster, site, "--matrix-of", JOB, loads.b, "-o", loads.x, "--id", job_id)
    answers.add(loads)
    return f"{client_s:.1f} ({cluster.status(job_id)['seconds']['solve']:.1f})"


def _measure(case: Case, system: System, site: str | None, load_cases: Sequence[int], only_answer: bool,
             answers: Answers) -> dict[str, str]:
    with case.cluster() as cluster:
        workers = [node.pid for node in cluster.nodes("worker") if node.pid]
        idle_s = processor_seconds(workers)
        options = flags(id=JOB, method=case.method, precision=case.precision, panel_width=case.panel_width)
        client_s = _solve(cluster, site, system.a, system.b, "-o", system.x, *options)
        used_s = processor_seconds(workers) - idle_s
        answers.add(system)
        job = cluster.watch(JOB, lambda job: only_answer or job.get("acknowledged", True), TIMEOUT_S, 0.5)
        seconds, last = job["seconds"], job["attempts"][-1]
        row = {"client": f"{client_s:.1f}", **{phase: f"{seconds[phase]:.2f}" for phase in PHASES},
               "acknowledged": f"{seconds['acknowledged']:.1f}" if seconds.get("acknowledged") else "-",
               "workers' CPU": f"{used_s:.0f}",
               "attempts": "+".join(attempt["method"] for attempt in job["attempts"]),
               "rounds": str(last.get("skeleton_rounds", 0)), "passes": str(last.get("passes", "-"))}
        for count in load_cases:
            row[f"{count} more"] = _load_cases(cluster, site, system, count, answers)
    return row


def benchmark(case: Case, repeats: int, variants: Sequence[str], site: str | None, load_cases: Sequence[int],
              only_answer: bool) -> list[Table]:
    times = Table(f"Seconds: {case}, the client {f'in {site}' if site else 'outside the sites'}. "
                  "Load cases follow the acknowledgement; their solves are in brackets.")
    errors = Table("The worst componentwise backward error, by numpy.")
    for repeat in range(1, repeats + 1):
        with case.system(seed=repeat) as system:
            answers = Answers(system)
            for variant in variants:
                row = _measure(_varied(case, variant), system, site, load_cases, only_answer, answers)
                times.add({"run": str(repeat), "variant": variant} | row)
            errors.add({"run": str(repeat), "error": f"{answers.check():.1e}"})
    return [times, errors]
