"""What a benchmark solves, and on what."""

import argparse
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, fields
from pathlib import Path

from farsolve_lab import Cluster, System

ROOT = Path(__file__).parents[2]
JOB = "bench"
TIMEOUT_S = 3600


@dataclass(frozen=True)
class Case:
    sites: int
    workers: int
    rtt_ms: str
    mbit: float
    settings: list[str]
    pin: bool
    memory_cap_mb: int | None
    scratch: Path | None
    client_mbit: float | None = None
    n: int = 8000
    example: str = "random"
    method: str | None = None  # an older program knows no --method
    precision: str = "auto"
    panel_width: int | None = None
    seed: int = 0  # added to each run's number

    @staticmethod
    def of(options: argparse.Namespace) -> "Case":
        names = {field.name for field in fields(Case)}
        return Case(**{name: value for name, value in vars(options).items() if name in names})

    @property
    def matrix_bytes(self) -> int:
        return 8 * self.n**2

    @property
    def flops(self) -> float:
        return 2 / 3 * self.n**3

    def __str__(self) -> str:
        parts = [f"`{self.example}`", f"n = {self.n:,}", f"method {self.method or 'auto'}",
                 f"precision {self.precision}",
                 f"{self.workers} {'pinned ' * self.pin}workers in {self.sites} sites", f"{self.rtt_ms} ms",
                 f"{self.mbit:g} Mbit/s a pair", *self.settings]
        if self.client_mbit:
            parts.append(f"{self.client_mbit:g} Mbit/s from the client")
        if self.memory_cap_mb:
            parts.append(f"at most {self.memory_cap_mb} MB a worker")
        return ", ".join(parts)

    @contextmanager
    def folder(self) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="farsolve-bench-", dir=self.scratch) as name:
            yield Path(name)

    @contextmanager
    def system(self, seed: int) -> Iterator[System]:
        with self.folder() as folder:
            yield System.example(folder, self.example, self.n, self.seed + seed)

    @contextmanager
    def cluster(self, wan_only: bool = False, program: Path | None = None) -> Iterator[Cluster]:
        """A fresh cluster. Meanwhile this process and its clients keep off the workers' cores."""
        cores = os.sched_getaffinity(0)
        with self.folder() as folder, Cluster(folder, program) as cluster:
            try:
                cluster.up(dict(setting.split("=", 1) for setting in self.settings), sites=self.sites,
                           workers=self.workers, rtt_ms=self.rtt_ms, mbit=self.mbit, pin=self.pin,
                           memory_cap_mb=self.memory_cap_mb, client_mbit=self.client_mbit, wan_only=wan_only)
                info = cluster.info()
                if info["not_emulated"]:
                    raise SystemExit(f"The figures would mislead. Not emulated: {info['not_emulated']}")
                os.sched_setaffinity(0, info["spare_cores"])
                yield cluster
            except Exception as problem:
                problem.add_note(cluster.log_tails())
                raise
            finally:
                os.sched_setaffinity(0, cores)
