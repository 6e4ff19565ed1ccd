"""A matrix or a vector that is read a few rows at a time, wherever it lies."""

import itertools
import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from .errors import InvalidInput, Unavailable

Array = NDArray[Any]
Shape = tuple[int, ...]

SLAB_BYTES = 64 << 20
REAL = np.dtype("<f8")
COMPLEX = np.dtype("<c16")


def travels_as(dtype: np.dtype[Any], name: str) -> np.dtype[Any]:
    if dtype.kind not in "biufc":
        raise InvalidInput(f"{name} must be a dense array of numbers, and its dtype is {dtype}")
    return COMPLEX if dtype.kind == "c" else REAL


def as_array(given: ArrayLike, name: str) -> Array:
    if isinstance(given, np.ma.MaskedArray):
        raise InvalidInput(f"{name} is a masked array; fill it first")
    return _unmasked(given, name)


def _unmasked(given: ArrayLike, name: str) -> Array:
    """numpy drops a mask without a word. netCDF's slices come with one even if it hides nothing."""
    try:
        array = np.asanyarray(given)
    except ValueError as problem:
        raise InvalidInput(f"{name} is not an array: {problem}") from None
    travels_as(array.dtype, name)
    if _hides_entries(array, 0) or _hides_entries(given, array.ndim):
        raise InvalidInput(f"{name} has masked entries; fill them first")
    return np.asarray(array)


def _hides_entries(given: object, depth: int) -> bool:
    if isinstance(given, np.ma.MaskedArray):
        return bool(np.any(given.mask))
    if depth == 0 or not isinstance(given, Sequence) or isinstance(given, memoryview):
        return False
    if depth == 1 and not any(issubclass(kind, np.ma.MaskedArray) for kind in set(map(type, given))):
        return False  # without a call for each number
    return any(_hides_entries(each, depth - 1) for each in given)


def cuts(rows: int, height: int, first_row: int) -> list[int]:
    """Where rows that begin at `first_row` of a matrix are cut, from 0 to `rows`."""
    return sorted({0, *range(-first_row % height, rows, height), rows})


class Rows(ABC):
    shape: Shape
    dtype: np.dtype[Any]  # in which it travels
    rereadable = True

    @abstractmethod
    def blocks(self, height: int, first_row: int = 0) -> Iterator[Array]:
        """All rows in order, cut at the multiples of `height` when they are numbered from `first_row`.

        Blocks have any layout and dtype, and stay as they are.
        """

    def read_through(self) -> Iterator[Array]:
        """Makes a first pass, if later ones are compared with it, and yields its blocks."""
        return iter(())

    def check_unchanged(self) -> None:
        """Raises InvalidInput if its file has been written or replaced since it was opened."""


class ViewedRows(Rows):
    """`view(first, end)` shows those rows without reading them, so the threads that send them do that too."""

    def __init__(self, shape: Shape, dtype: np.dtype[Any], view: Callable[[int, int], Array],
                 least_rows: int = 1) -> None:
        self.shape = shape
        self.dtype = dtype
        self._view = view
        self._least_rows = least_rows

    def blocks(self, height: int, first_row: int = 0) -> Iterator[Array]:
        slab_rows = max(1, self._least_rows // height) * height
        for first, end in itertools.pairwise(cuts(self.shape[0], slab_rows, first_row)):
            slab = self._view(first, end)
            yield from (slab[i:j] for i, j in itertools.pairwise(cuts(len(slab), height, first_row + first)))


class ReadRows(ViewedRows):
    """`read(first, end)` is asked for a slab at a time, since it may have to unpack whole chunks."""

    def __init__(self, shape: Shape, dtype: np.dtype[Any], read: Callable[[int, int], Array],
                 least_rows: int = 1) -> None:
        fitting = SLAB_BYTES // max(1, dtype.itemsize * math.prod(shape[1:]))
        super().__init__(shape, dtype, read, max(least_rows, fitting))

    def blocks(self, height: int, first_row: int = 0) -> Iterator[Array]:
        # Copies, or each part that waits for a slow worker would keep its whole slab in memory.
        return (block.copy("K") for block in super().blocks(height, first_row))


def rows_of_array(array: Any, name: str) -> Rows:
    """Of anything with a shape, a dtype and slices."""
    kind = ViewedRows if isinstance(array, np.ndarray) else ReadRows
    dtype = travels_as(array.dtype, name)
    shape = tuple(array.shape)

    def rows(first: int, end: int) -> Array:
        slab = _unmasked(array[first:end], name)
        if slab.shape != (end - first, *shape[1:]) or (slab.dtype.kind == "c" and dtype != COMPLEX):
            raise InvalidInput(f"{name} says that it is {shape} of {array.dtype}, "
                               f"and {name}[{first}:{end}] is {slab.shape} of {slab.dtype}")
        return slab

    return kind(shape, dtype, rows)


class YieldedRows(Rows):
    """Rows that arrive in blocks of any heights. Only the first block tells whether they are complex."""

    def __init__(self, given: Callable[[], Iterable[ArrayLike]] | Iterator[ArrayLike], shape: Shape) -> None:
        self.shape = shape
        self._start = given if callable(given) else None
        self.rereadable = callable(given)
        blocks = iter(given() if callable(given) else given)
        first = [as_array(block, "a block of A") for block in itertools.islice(blocks, 1)]
        self.dtype = travels_as(first[0].dtype, "A") if first else REAL
        self._begun: Iterator[ArrayLike] | None = itertools.chain(iter(first), blocks)

    def blocks(self, height: int, first_row: int = 0) -> Iterator[Array]:
        rows, columns = self.shape
        done = filled = 0
        for given in self._once_more():
            rest = self._checked(given, done)
            while len(rest):
                if filled == 0:
                    # A copy, since the function may fill one buffer again and again.
                    block = np.empty((min(height - (first_row + done) % height, rows - done), columns),
                                     self.dtype)
                count = min(len(block) - filled, len(rest))
                block[filled:filled + count] = rest[:count]
                rest, done, filled = rest[count:], done + count, (filled + count) % len(block)
                if filled == 0:
                    yield block
        if done < rows:
            raise InvalidInput(f"the blocks of A end after {done} rows, and {rows} are needed")

    def _once_more(self) -> Iterable[ArrayLike]:
        begun, self._begun = self._begun, None
        if begun:
            return begun
        if not self._start:
            raise Unavailable("the cluster needs some rows again, and an iterator gives them only once")
        return self._start()

    def _checked(self, given: ArrayLike, first_row: int) -> Array:
        rows, columns = self.shape
        block = np.atleast_2d(as_array(given, "a block of A"))
        if block.shape[1:] != (columns,):
            raise InvalidInput(f"the block at row {first_row} has the shape {block.shape}; n is {columns}")
        if first_row + len(block) > rows:
            raise InvalidInput(f"the blocks of A have more than {rows} rows")
        if block.dtype.kind == "c" and self.dtype != COMPLEX:
            raise InvalidInput(f"the block at row {first_row} is complex, so the first must be complex too")
        return block
