"""An example model, solved once or swept over frequencies, and an independent check of every answer."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import repeat
from pathlib import Path
from typing import Any

from .faults import disturbed
from .machine import Machine
from .rendezvous import Leader, Line, join

ROOT = Path(__file__).parents[2]
COMPILE = ["cc", "-static", "-s", "-O3", "-ffp-contract=off", "-fno-math-errno", "-fno-trapping-math",
           "-Isrc", "-Iclients/model", "-Iclients/c"]


@dataclass(frozen=True)
class ModelRun:
    id: str
    model: str
    n: int
    mesh: str
    seed: int
    frequencies: int  # with none, it is one job
    highest_hz: float
    pause_all: bool
    crash_after_s: float | None

    def parameters(self) -> list[float]:
        count = max(1, self.frequencies)
        return [self.highest_hz * (number + 1) / count for number in range(count)]

    def build(self, main: str, program: Path) -> Path:
        sources = [f"examples/models/{self.model}.c", main]
        subprocess.run([*COMPILE, *sources, "-lm", "-o", str(program.resolve())], cwd=ROOT, check=True)
        return program


class Part:
    """What every machine does."""

    def __init__(self, machine: Machine, run: ModelRun) -> None:
        self.machine, self.run, self.folder = machine, run, machine.folder / run.id
        machine.ask("example", run.mesh, run.n, self.folder, "--seed", run.seed, "--model")
        self.mesh = self.folder / "mesh.bin"
        self.checker = run.build("bench/models/residual.c", self.folder / "residual")

    def disturbed(self) -> ExitStack:
        return disturbed(self.machine, self.run.id, self.run.pause_all, self.run.crash_after_s)

    def check(self, job_ids: list[str], hosts: list[str]) -> list[tuple[int, int, float]]:
        """For each share that falls to this machine: the job's number, its rows, and their error."""
        x_file, found = self.folder / "checked.npy", []
        shares = max(1, len(hosts) // len(job_ids))
        for task in range(len(job_ids) * shares):
            number, share = divmod(task, shares)
            if hosts[task % len(hosts)] != self.machine.host:
                continue
            self.machine.ask("--via", self.machine.worker, "result", job_ids[number], "-o", x_file)
            words = self.checker, self.mesh, self.run.parameters()[number], x_file, share, shares
            rows, error = subprocess.check_output(list(map(str, words))).split()
            found.append((number, int(rows), float(error)))
        return found

    def solve_as_client(self, program: Path) -> list[Any]:
        """Returns the jobs, in the order of their parameters."""
        run, model = self.run, ("--model", program, "--data", self.mesh)
        if not run.frequencies:
            return [self.machine.ask("solve", *model, "--parameter", run.highest_hz, "--id", run.id,
                                     "-o", self.folder / "x.npy")]
        listing = self.folder / "frequencies.txt"
        listing.write_text("".join(f"{hz:.17e}\n" for hz in run.parameters()))
        group = self.machine.ask("sweep", *model, "--parameters", listing, "--group", run.id,
                                 "-o", self.folder / "x")
        return sorted(group["jobs"], key=lambda job: job["model"]["parameter"])


def play(machine: Machine, run: ModelRun) -> dict[str, Any] | None:
    """On every machine. The leader is the client, and returns the record."""
    part = Part(machine, run)
    if machine.host != machine.leader:
        leader = join(machine.leader, machine.host)
        leader.receive()
        with part.disturbed():
            job_ids, checkers = leader.receive()
        leader.send(part.check(job_ids, checkers))
        return None

    program = run.build("clients/model/main.c", part.folder / run.model)
    participants = Leader(machine.host, len(set(machine.workers) - {machine.host}))
    participants.announce("begin")
    with part.disturbed():
        began_s = time.monotonic()
        jobs = part.solve_as_client(program)
        record = {"total_s": time.monotonic() - began_s, "jobs": jobs}
    print(f"{run.id}: {record['total_s']:.1f} s from the client's start", flush=True)
    (machine.folder / f"{run.id}.json").write_text(json.dumps(record))
    job_ids = [job["id"] for job in jobs]
    checkers = machine.with_live_workers([machine.host, *participants.hosts()])
    with ThreadPoolExecutor(1 + len(participants.lines())) as threads:
        answers = threads.map(Line.ask, participants.lines(), repeat([job_ids, checkers]))
        shares = part.check(job_ids, checkers) + [share for answer in answers for share in answer or []]
    error = max(error for _, _, error in shares)
    is_whole = sum(rows for _, rows, _ in shares) == run.n * len(run.parameters())
    verified = is_whole and error <= 100 * run.n * sys.float_info.epsilon
    return record | {"check": {"verified": verified, "componentwise_error": error}}
