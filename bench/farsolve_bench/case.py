"""What a benchmark solves, and on what."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from farsolve_lab import Cluster, System


@dataclass(frozen=True)
class Case:
    n: int
    example: str
    precision: str
    panel_width: int | None
    sites: int
    workers: int
    rtt_ms: str
    mbit: float
    settings: list[str]
    pin: bool
    memory_cap_mb: int | None
    scratch: Path | None

    @property
    def matrix_bytes(self) -> int:
        return 8 * self.n**2

    @property
    def flops(self) -> float:
        return 2 / 3 * self.n**3

    def __str__(self) -> str:
        parts = [f"`{self.example}`", f"n = {self.n:,}", f"precision {self.precision}",
                 f"{self.workers} {'pinned ' * self.pin}workers in {self.sites} sites", f"{self.rtt_ms} ms",
                 f"{self.mbit:g} Mbit/s a pair", *self.settings]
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
            yield System.example(folder, self.example, self.n, seed)

    @contextmanager
    def cluster(self, wan_only: bool = False, program: Path | None = None) -> Iterator[Cluster]:
        """A fresh cluster. Meanwhile this process and its clients keep off the workers' cores."""
        cores = os.sched_getaffinity(0)
        with self.folder() as folder, Cluster(folder, program) as cluster:
            try:
                cluster.up(dict(setting.split("=", 1) for setting in self.settings), sites=self.sites,
                           workers=self.workers, rtt_ms=self.rtt_ms, mbit=self.mbit, pin=self.pin,
                           memory_cap_mb=self.memory_cap_mb, wan_only=wan_only)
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
