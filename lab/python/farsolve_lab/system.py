"""A linear system on disk, and a check of its answer that shares no code with the solver."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .command import farsolve

Array = NDArray[Any]
EPSILON = 2.0**-52
SLAB_BYTES = 32 << 20
MOST_RESIDUAL = 0.01
CHEAP_TERMS = 1 << 20  # so many products take no time in extended precision


@dataclass(frozen=True)
class Errors:
    """The worst backward errors over the right-hand sides."""

    normwise: float       # ‖b − Ax‖∞ / (‖A‖∞‖x‖∞ + ‖b‖∞)
    componentwise: float  # max |b − Ax|ᵢ / (|A||x| + |b|)ᵢ
    bound: float          # 100·n·ε
    guarded: float        # componentwise, without the rows that are rounding noise beside x
    residual: float       # ‖b − Ax‖ / ‖b‖ with each row divided by its largest entry, in the worse norm

    @property
    def passed(self) -> bool:
        """The whole gate of promise 2. In mixed units, the normwise bound alone passes nonsense."""
        return self.normwise <= self.bound and self.guarded <= self.bound and self.residual <= MOST_RESIDUAL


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


def _worse_share(r: Array, c: Array) -> float:
    """‖r‖ / ‖c‖ in the ∞-norm or the 2-norm."""
    return float(np.max([_worst_ratio(r.max(axis=0), c.max(axis=0)),
                         _worst_ratio((r * r).sum(axis=0), (c * c).sum(axis=0)) ** 0.5]))


def measure_errors(slabs: Iterable[tuple[slice, Array]], b: Array, x: Array, real: type[Any]) -> Errors:
    """Sums the products in `real`. If they leave its range, the errors are NaN."""
    n = len(b)
    b, x = (np.asarray(each, np.result_type(each, real)).reshape(n, -1) for each in (b, x))
    residual, terms = np.empty(b.shape, np.longdouble), np.empty(b.shape, np.longdouble)
    row_sums, largest, column_sizes = (np.zeros((n, 1), np.longdouble) for _ in range(3))
    with np.errstate(all="ignore"):
        sizes = np.abs(x)
        for rows, stored in slabs:
            slab = np.asarray(stored, np.result_type(stored, real))
            magnitudes = np.abs(slab)
            residual[rows] = np.abs(b[rows] - slab @ x)
            terms[rows] = magnitudes @ sizes + np.abs(b[rows])
            row_sums[rows, 0] = magnitudes.sum(axis=1)
            largest[rows] = row_largest = magnitudes.max(axis=1, keepdims=True)
            magnitudes /= row_largest
            column_sizes[:, 0] = np.maximum(column_sizes[:, 0], magnitudes.max(axis=0))
        if not (np.isfinite(terms).all() and np.isfinite(row_sums).all()):
            residual[:] = np.nan
        norms = row_sums.max() * sizes.max(axis=0) + np.abs(b).max(axis=0)
        r, c = residual / largest, np.abs(b) / largest
        # Beside the scaled unknowns, or one in small units would excuse every row. The service's scales are
        # powers of two, which may put its limits of ε and 1000·n·ε up to four times higher.
        noise = 4 * EPSILON * (column_sizes * sizes).max(axis=0)
        excused = (r <= noise) & (terms / largest <= 1000 * n * noise)
        return Errors(_worst_ratio(residual.max(axis=0), norms), _worst_ratio(residual, terms),
                      100 * n * EPSILON, _worst_ratio(np.where(excused, 0, residual), terms),
                      _worse_share(r, c))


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
        if len(b) * b.size > CHEAP_TERMS:
            errors = measure_errors(_slabs(self.a, len(b)), b, x, np.float64)
            if errors.passed:
                return errors
        return measure_errors(_slabs(self.a, len(b)), b, x, np.longdouble)

    def check(self, answer: Path | None = None) -> Errors:
        """Raises unless the answer keeps promise 2."""
        errors = self.errors(answer)
        if not errors.passed:
            raise AssertionError(f"wrong answer for {self.folder}: {errors}")
        return errors
