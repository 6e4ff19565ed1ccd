"""Twelve mixed jobs at once: factorisations an hour, and the time of the slowest."""

import dataclasses
import statistics
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from farsolve_lab import Cluster, Json, System

from . import peers
from .case import TIMEOUT_S, Case
from .measurement import PHASES
from .table import Table

# Orders in eighths of the largest. The clients take the jobs in turn.
MIX = [("dam", 8), ("random", 2), ("dam", 4), ("random", 6), ("dam", 2), ("random", 4),
       ("dam", 6), ("random", 3), ("dam", 3), ("random", 8), ("dam", 2), ("random", 2)]
WAYS: dict[str, list[str]] = {
    "farsolve": [], "one-at-a-time": ["max_running_jobs=1"], "one-a-site": ["one_site_up_to_n=1000000"]}


@dataclass(frozen=True)
class Outcome:
    example: str
    n: int
    began_s: float  # into the burst
    ended_s: float
    details: dict[str, str]


def _orders(case: Case) -> list[int]:
    return [case.n * eighths // 8 for _, eighths in MIX]


def _details(job: Json) -> dict[str, str]:
    return {"user": job["user"], "workers": str(job["workers"]),
            **{phase: f"{job['seconds'][phase]:.1f}" for phase in ("queued", *PHASES)},
            "attempts": " ".join(f"{each['method']} {each['precision']}" for each in job["attempts"]),
            "recoveries": str(len(job["recoveries"]))}


def _play(case: Case, cluster: Cluster, systems: Sequence[System], clients: int) -> list[Outcome]:
    origin = time.monotonic()

    def run(command: str, *words: object, **options: object) -> Json:
        running = cluster.start(command, *words, json=True, timeout=TIMEOUT_S, **options)
        job: Json = running.wait(TIMEOUT_S).checked().json
        return job

    def fetch(number: int, began_s: float) -> Outcome:
        run("wait", f"job{number}")
        job = run("result", f"job{number}", "-o", systems[number].x)
        return Outcome(MIX[number][0], job["n"], began_s, time.monotonic() - origin, _details(job))

    def upload_in_turn(client: int) -> list[Future[Outcome]]:
        answers = []
        for number in range(client, len(systems), clients):
            began_s = time.monotonic() - origin
            run("submit", systems[number].a, systems[number].b, id=f"job{number}", user=f"user{client + 1}",
                method=case.method, precision=case.precision, panel_width=case.panel_width)
            answers.append(waiters.submit(fetch, number, began_s))
        return answers

    with ThreadPoolExecutor(len(systems)) as waiters, ThreadPoolExecutor(clients) as uploaders:
        by_client = uploaders.map(upload_in_turn, range(clients))
        return [answer.result() for answers in by_client for answer in answers]


def _farsolve(case: Case, clients: int, systems: Sequence[System]) -> list[Outcome]:
    with case.cluster() as cluster:
        outcomes = _play(case, cluster, systems, clients)
    for system in systems:
        system.check()
        system.x.unlink()
    return outcomes


def _hpl(case: Case, xhpl: Path, _: Sequence[System]) -> list[Outcome]:
    """The largest first, each in the first site that is free. Only HPL's own times count."""
    peers.install_mpi()
    waiting = iter(sorted(_orders(case), reverse=True))
    size = case.workers // case.sites

    def serve(site: int) -> list[Outcome]:
        outcomes, clock_s = [], 0.0
        for n in waiting:
            seconds = peers.hpl_on(case, cluster, xhpl, n, range(site * size, (site + 1) * size))
            clock_s += seconds
            details = {"workers": str(size), "solve": f"{seconds:.1f}"}
            outcomes.append(Outcome("random", n, 0, clock_s, details))
        return outcomes

    with case.cluster(wan_only=True) as cluster, ThreadPoolExecutor(case.sites) as sites:
        return [outcome for outcomes in sites.map(serve, range(case.sites)) for outcome in outcomes]


def _summary(outcomes: Sequence[Outcome]) -> dict[str, str]:
    whole_s = max(outcome.ended_s for outcome in outcomes)
    times = [outcome.ended_s - outcome.began_s for outcome in outcomes]
    return {"all done after": f"{whole_s:.1f}",
            "factorisations an hour": f"{3600 * len(times) / whole_s:.0f}",
            "median job": f"{statistics.median(times):.1f}", "slowest job": f"{max(times):.1f}"}


def benchmark(case: Case, repeats: int, clients: int, ways: Sequence[str], xhpl: Path | None,
              matrices: Path | None) -> list[Table]:
    contenders: dict[str, Callable[[Sequence[System]], list[Outcome]]] = {}
    for name in ways:
        other = dataclasses.replace(case, settings=[*case.settings, *WAYS[name]])
        contenders[name] = partial(_farsolve, other, clients)
    if xhpl:
        contenders["hpl"] = partial(_hpl, case, xhpl)

    totals = Table(f"{len(MIX)} jobs from {clients} clients, in seconds, uploads counted. The largest is "
                   f"{dataclasses.replace(case, example='dam')}.")
    jobs = Table("Each job, in seconds.")
    home = dataclasses.replace(case, scratch=matrices or case.scratch)
    for run in range(1, repeats + 1):
        with ExitStack() as folders, ThreadPoolExecutor() as generators:
            places = [folders.enter_context(home.folder()) for _ in MIX if ways]
            seeds = range(run * len(MIX), (run + 1) * len(MIX))
            examples = [example for example, _ in MIX]
            systems = list(generators.map(System.example, places, examples, _orders(case), seeds))
            for name, contender in contenders.items():
                label, outcomes = {"run": str(run), "by": name}, contender(systems)
                for each in sorted(outcomes, key=lambda outcome: outcome.ended_s):
                    jobs.add(label | {"example": each.example, "n": str(each.n),
                                      "began": f"{each.began_s:.1f}",
                                      "took": f"{each.ended_s - each.began_s:.1f}"} | each.details)
                totals.add(label | _summary(outcomes))
    return [totals, jobs]
