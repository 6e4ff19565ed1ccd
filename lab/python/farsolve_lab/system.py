"""A linear system on disk, and a check of its answer that shares no code with the solver."""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .command import farsolve

Array = NDArray[Any]
EPSILON = 2.0**-52
SLAB_BYTES = 32 << 20


@dataclass(frozen=True)
class Errors:
    """The worst backward errors over the right-hand sides."""

    normwise: float       # ‖b − Ax‖∞ / (‖A‖∞‖x‖∞ + ‖b‖∞)
    componentwise: float  # max |b − Ax|ᵢ / (|A||x| + |b|)ᵢ
    bound: float          # 100·n·ε


def _slabs(file: Path, n: int) -> Iterator[tuple[slice, Array]]:
    """Each slab is mapped afresh, so that memory stays bounded whatever the file's size."""
    height = max(1, SLAB_BYTES // (8 * n))
    for first in range(0, n, height):
        rows = slice(first, first + height)
        yield rows, np.load(file, mmap_mode="r")[rows]


def _worst_ratio(residual: Array, scale: Array) -> float:
    """An exact zero residual is no error even at scale zero. NaN stays NaN."""
    with np.errstate(divide="ignore", invalid="ignore"):
        return float(np.max(np.where(residual == 0, 0.0, residual / scale)))


@dataclass(frozen=True)
class System:
    """A folder with A.npy and b.npy, where x.npy goes too."""

    folder: Path

    @staticmethod
    def example(folder: Path, name: str, n: int, seed: int | None = None) -> "System":
        farsolve("example", name, n, folder, seed=seed).checked()
        return System(folder)

    @staticmethod
    def of(folder: Path, a: Array, b: Array) -> "System":
        folder.mkdir(parents=True, exist_ok=True)
        system = System(folder)
        np.save(system.a, a)
        np.save(system.b, b)
        return system

    @property
    def a(self) -> Path:
        return self.folder / "A.npy"

    @property
    def b(self) -> Path:
        return self.folder / "b.npy"

    @property
    def x(self) -> Path:
        return self.folder / "x.npy"

    def errors(self, answer: Path | None = None) -> Errors:
        b, x = np.load(self.b), np.load(answer or self.x)
        if x.shape != b.shape:
            raise AssertionError(f"x has shape {x.shape}, but b has {b.shape}")
        n = len(b)
        b, x = b.reshape(n, -1), x.reshape(n, -1)
        residual, scale, row_sums = np.empty(b.shape), np.empty(b.shape), np.empty(n)
        for rows, slab in _slabs(self.a, n):
            magnitudes = np.abs(slab)
            residual[rows] = np.abs(b[rows] - slab @ x)
            scale[rows] = magnitudes @ np.abs(x) + np.abs(b[rows])
            row_sums[rows] = magnitudes.sum(axis=1)
        norms = row_sums.max() * np.abs(x).max(axis=0) + np.abs(b).max(axis=0)
        return Errors(_worst_ratio(residual.max(axis=0), norms), _worst_ratio(residual, scale),
                      100 * n * EPSILON)

    def check(self, answer: Path | None = None) -> Errors:
        """Raises unless the answer keeps promise 2."""
        errors = self.errors(answer)
        if not errors.normwise <= errors.bound:
            raise AssertionError(f"wrong answer for {self.folder}: {errors}")
        return errors
