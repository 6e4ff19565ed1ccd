"""Small jobs and load cases: one at a time, and then from many uneven users at once."""

import itertools
import statistics
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from farsolve_lab import Cluster, System
from farsolve_lab.processes import process_group, processor_seconds

from .case import Case
from .table import Table
from .upkeep import raft_commits

TINY = 100
ORDERS = (50, 600)  # of the small jobs, which are spread evenly over the logarithm
HOT = (("dam", 1200), ("dam", 6000), ("random", 300), ("random", 3000))  # the busiest first
LOAD_CASE_SHARE = 0.5


@dataclass(frozen=True)
class Outcome:
    kind: str
    system: System
    began_s: float
    ended_s: float


def _uneven(count: int) -> list[float]:
    weights = [1 / rank for rank in range(1, count + 1)]
    return [weight / sum(weights) for weight in weights]


class Crowd:
    def __init__(self, cluster: Cluster, folder: Path, users: int, seed: int) -> None:
        self.cluster, self.folder, self.seed = cluster, folder, seed
        self.numbers = itertools.count()
        self.lenders = [f"{example}-{n}" for example, n in (*HOT, ("random", TINY))]
        with ThreadPoolExecutor() as pool:
            lent = pool.map(self._lend, self.lenders)
            self.users = list(pool.map(cluster.add_user, (f"user{number}" for number in range(users))))
            self.matrices = dict(zip(self.lenders, lent))

    def _lend(self, name: str) -> System:
        example, n = name.split("-")
        system = System.example(self.folder / name, example, int(n), self.seed)
        self.cluster.solve(system, id=name)
        self.cluster.ask("share", name, "everyone")
        return system

    def _solve(self, user: Cluster, kind: str, system: System, *words: object) -> Outcome:
        began_s = time.monotonic()
        user.ask("solve", *words, system.b, "-o", system.x)
        return Outcome(kind, system, began_s, time.monotonic())

    def job(self, user: Cluster, n: int, random: np.random.Generator) -> Outcome:
        system = System.of(self.folder / str(next(self.numbers)), random.standard_normal((n, n)),
                           random.standard_normal(n))
        return self._solve(user, "small jobs", system, system.a)

    def load_case(self, user: Cluster, lender: str, random: np.random.Generator) -> Outcome:
        system = System(self.folder / str(next(self.numbers)))
        system.folder.mkdir()
        system.a.symlink_to(self.matrices[lender].a)
        np.save(system.b, random.standard_normal((int(lender.split("-")[1]), random.integers(1, 4))))
        return self._solve(user, f"load cases on {lender}", system, "--matrix-of", f"admin/{lender}")

    def client(self, number: int, until_s: float) -> list[Outcome]:
        """Each job is that of a random user, and the next follows at once."""
        random = np.random.default_rng([self.seed, number])
        outcomes = []
        while time.monotonic() < until_s:
            user = self.users[random.choice(len(self.users), p=_uneven(len(self.users)))]
            if random.random() < LOAD_CASE_SHARE:
                lender = self.lenders[random.choice(len(HOT), p=_uneven(len(HOT)))]
                outcomes.append(self.load_case(user, lender, random))
            else:
                outcomes.append(self.job(user, int(np.exp(random.uniform(*np.log(ORDERS)))), random))
        return outcomes

    def rush(self, clients: int, seconds: float, kills: bool) -> list[Outcome]:
        until_s = time.monotonic() + seconds
        with ThreadPoolExecutor(clients) as pool:
            running = [pool.submit(self.client, next(self.numbers), until_s) for _ in range(clients)]
            if kills:
                coordinator = self.cluster.request("GET", "/v1/overview/cluster").json["coordinator"]
                time.sleep(max(0.0, until_s - seconds * 2 / 3 - time.monotonic()))
                self.cluster.kill(coordinator)
            return [outcome for client in running for outcome in client.result()]


def _times(outcomes: Sequence[Outcome]) -> dict[str, str]:
    times = [outcome.ended_s - outcome.began_s for outcome in outcomes]
    whole_s = max(each.ended_s for each in outcomes) - min(each.began_s for each in outcomes)
    return {"jobs": str(len(times)), "a minute": f"{60 * len(times) / whole_s:.0f}",
            "median": f"{statistics.median(times):.2f}", "p99": f"{np.percentile(times, 99):.2f}",
            "slowest": f"{max(times):.2f}"}


def _costs(cluster: Cluster) -> dict[str, float]:
    def seconds(role: str) -> float:
        return processor_seconds(process.pid for node in cluster.nodes(role) if node.pid
                                 for process in process_group(node.pid))

    return {"commits a job": raft_commits(cluster), "workers' CPU a job": seconds("worker"),
            "voters' CPU a job": seconds("voter")}


def benchmark(case: Case, users: int, clients: int, seconds: float, alone: int, kill: bool) -> list[Table]:
    table = Table(f"By the clients' clocks, in seconds, with every answer checked. {clients} clients of "
                  f"{users} users, {case.workers} workers in {case.sites} sites, {case.rtt_ms} ms.")
    with case.folder() as folder, case.cluster() as cluster:
        crowd = Crowd(cluster, folder, users, case.seed)
        random = np.random.default_rng(case.seed)
        user, tiny = crowd.users[0], crowd.lenders[-1]
        loads: dict[str, Callable[[], list[Outcome]]] = {
            "a tiny job": lambda: [crowd.job(user, TINY, random) for _ in range(alone)],
            "a tiny load case": lambda: [crowd.load_case(user, tiny, random) for _ in range(alone)],
            "the crowd": lambda: crowd.rush(clients, seconds, kill)}
        for name, load in loads.items():
            before = _costs(cluster)
            if not (outcomes := load()):
                continue
            costs = {what: f"{(total - before[what]) / len(outcomes):.2f}"
                     for what, total in _costs(cluster).items()}
            for outcome in outcomes:
                outcome.system.check()
            table.add({"load": name} | _times(outcomes) | ({} if kill else costs))
            kinds = sorted({outcome.kind for outcome in outcomes})
            for kind in kinds if len(kinds) > 1 else []:
                table.add({"load": f"its {kind}"} | _times([each for each in outcomes if each.kind == kind]))
    return [table]
