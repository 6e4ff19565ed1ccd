"""A matrix that a function of the user's computes, a block at a time."""

from __future__ import annotations  # or help() would spell out every alias

import itertools
from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from .arrays import Array, as_array, is_single, travels_as
from .errors import InvalidInput
from .sources import SLAB_BYTES, Source

KEPT_BYTES = 16 << 20  # a matrix up to this size is computed only once, whatever has to be sent again


class Blocks:
    """An n x n matrix that is never held whole. `f(rows, cols)` returns A[numpy.ix_(rows, cols)].

    Both are arrays of indices from 0. f runs in the calling thread. If the cluster needs some entries again,
    it must give the same bits. With a `dtype` in single precision, the verdict counts that rounding."""

    def __init__(self, f: Callable[[Array, Array], ArrayLike], n: int, dtype: DTypeLike = "float64") -> None:
        if not callable(f):
            raise InvalidInput(f"f must be a function of (rows, cols), and its type is {type(f).__name__}")
        if isinstance(n, bool) or not isinstance(n, int | np.integer) or n < 1:
            raise InvalidInput(f"n must be a whole number from 1 on, and is {n!r}")
        try:
            self.dtype = np.dtype(dtype)
        except TypeError:
            raise InvalidInput(f"{dtype!r} is not a dtype") from None
        travels_as(self.dtype, "A")
        self.f, self.n = f, int(n)


class Computed(Source):
    """Some consecutive rows of Blocks, which the library may ask for in any order."""

    is_computed = True

    def __init__(self, matrix: Blocks, rows: range) -> None:
        self._matrix, self._rows = matrix, rows
        self._describe("A", matrix.dtype, (len(rows), matrix.n), cheap_rows=True, takes_lists=True)
        # The library names an upload after its first row, and reads again what it has to send again.
        self._kept: dict[int, Array] = {}
        self._keeps_all = len(rows) * matrix.n * self.dtype.itemsize <= KEPT_BYTES

    def blocks(self, first_row: int, rows: int, cols: int) -> Iterator[Array]:
        return self.listed_blocks(list(range(first_row, first_row + rows)))

    def listed_blocks(self, rows: list[int]) -> Iterator[Array]:
        for are_kept, some in itertools.groupby(rows, self._kept.__contains__):
            if are_kept:
                yield np.array([self._kept[row] for row in some])
            else:
                yield from self._in_slabs(list(some), keeps=self._keeps_all or rows == [0])

    def _in_slabs(self, rows: list[int], keeps: bool) -> Iterator[Array]:
        # None is square, so that the transpose of a block has the wrong shape.
        n = self._matrix.n
        height = max(1, min(SLAB_BYTES // (n * self.dtype.itemsize), -(-n // 2)))
        for first in range(0, len(rows), height):
            some = rows[first:first + height]
            block = self._compute(np.array(some) + self._rows.start)
            if keeps:
                self._kept.update(zip(some, block.copy()))  # f may use its memory again
            yield block
            del block  # before the next is computed

    def _compute(self, rows: Array) -> Array:
        n, stated = self._matrix.n, self._matrix.dtype
        are_consecutive = (np.diff(rows) == 1).all()
        name = f"f's block of rows {rows[0]}{' to ' if are_consecutive else ', ..., '}{rows[-1]}"
        block = as_array(self._matrix.f(rows.copy(), np.arange(n)), name)
        if block.shape != (len(rows), n):
            raise InvalidInput(f"{name} has the shape {block.shape}, and must have {(len(rows), n)}: "
                               "a row for each of `rows`, and a column for each of `cols`")
        if (block.dtype.kind == "c" and stated.kind != "c") or is_single(block.dtype) > is_single(stated):
            raise InvalidInput(f"{name} is {block.dtype}, and Blocks was told {stated}; state f's own dtype")
        if not (finite := np.isfinite(block)).all():
            i, j = np.unravel_index(finite.argmin(), finite.shape)
            raise InvalidInput(f"A must be finite, and f gives {block[i, j]} at row {rows[i]}, column {j}")
        return block
