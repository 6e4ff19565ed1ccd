"""Where the library gets the rows of A or b: from a file, from our memory, or by asking us."""

import ctypes
import itertools
import math
import os
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from .arrays import COMPLEX, REAL, Array, as_array, is_single, travels_as, unmasked
from .errors import InvalidInput, Unavailable

RowBlocks = Callable[[], Iterable[ArrayLike]] | Iterator[ArrayLike]
PathLike = str | os.PathLike[str]

SLAB_BYTES = 32 << 20


class Source:
    """clients/c/calls/inputs.hpp says what a description holds."""

    description: dict[str, Any]
    shape: tuple[int, ...] | None = None  # if it is known here
    dtype: np.dtype[Any] = REAL  # in which it travels
    failed = False  # to give some rows
    is_computed = False  # it lies nowhere, so no second reading need show that it held still

    def serve(self, first_row: int, rows: int, cols: int, address: int, afresh: bool,
              listed: list[int] | None = None) -> None:
        # The library's memory is never made an array, which a traceback could keep for too long.
        self.failed = True
        read = self._read_afresh if afresh else self.blocks
        for block in self.listed_blocks(listed) if listed else read(first_row, rows, cols):
            entries = np.ascontiguousarray(block, self.dtype)
            rows -= len(entries)
            assert rows >= 0 and entries.size == len(entries) * cols
            ctypes.memmove(address, entries.ctypes.data, entries.nbytes)
            address += entries.nbytes
            del block, entries  # their slab goes before the next is read
        assert rows == 0
        self.failed = False

    def blocks(self, first_row: int, rows: int, cols: int) -> Iterator[Array]:
        """Just those rows, in blocks of any layout and dtype."""
        raise NotImplementedError

    def listed_blocks(self, rows: list[int]) -> Iterator[Array]:
        """The same for any rows, if it says that it takes lists."""
        raise NotImplementedError

    def _read_afresh(self, first_row: int, rows: int, cols: int) -> Iterator[Array]:
        return self.blocks(first_row, rows, cols)

    def _describe(self, name: str, dtype: np.dtype[Any], shape: Iterable[int] | None, **more: object) -> None:
        self.dtype = travels_as(dtype, name)
        self.description = {"dtype": self.dtype.name, "float32": is_single(dtype),
                            "computed": self.is_computed, **more}
        if shape is not None:
            self.shape = self.description["shape"] = tuple(map(int, shape))


class File(Source):
    def __init__(self, name: PathLike) -> None:
        if 0 in (path := os.fsencode(name)):
            raise InvalidInput(f"{name!r} is not the name of a file")
        self.description = {"path": list(path)}


class InMemory(Source):
    """The library's threads read it by themselves, if it has floats of 32 or 64 bits."""

    def __init__(self, array: Array, name: str) -> None:
        self._array = array = array.view()  # whose shape nobody else can change
        self._describe(name, array.dtype, array.shape)
        steps, rests = np.divmod(array.strides, array.itemsize)
        if array.dtype in (REAL, COMPLEX, "<f4", "<c8") and array.flags.aligned and not rests.any():
            self.description |= {"address": array.ctypes.data, "strides": steps.tolist()}

    def blocks(self, first_row: int, rows: int, cols: int) -> Iterator[Array]:
        yield self._array[first_row:first_row + rows]


def _rounding_by_netcdf(variable: Any) -> float:
    """netCDF4 unpacks its variables, and the library sees no file. This is what it would find in one."""
    if not hasattr(variable, "ncattrs") or not variable.shape:
        return 0
    if variable.dtype.kind in "iu" and {"scale_factor", "add_offset"}.intersection(variable.ncattrs()):
        return min(0.5, math.sqrt(variable.shape[0]) / 256**variable.dtype.itemsize)
    kept, mode = getattr(variable, "quantization", lambda: None)() or (math.inf, "")
    return 2.0**-kept if mode == "BitRound" else 5 * 10.0**-kept


class Sliced(Source):
    """Anything with a shape, a dtype and slices. It is asked for a slab at a time, as it may have chunks."""

    def __init__(self, array: Any, name: str) -> None:
        self._array, self._name, self._shape = array, name, tuple(array.shape)
        is_flat = getattr(array, "chunks", ()) is None and hasattr(array, "read_direct")  # h5py says so
        self._describe(name, array.dtype, self._shape, cheap_rows=is_flat,
                       access="in_order" if name == "A" and not is_flat else "any_order")
        self.description |= {"rows_at_once": self._least_height(), "rounding": _rounding_by_netcdf(array)}
        self._slab: Array = np.empty(0)
        self._slab_start = 0

    def blocks(self, first_row: int, rows: int, cols: int) -> Iterator[Array]:
        end = first_row + rows
        while first_row < end:
            # No row is served twice from one reading, so that a change shows.
            if first_row != self._slab_start or not len(self._slab):
                self._slab = np.empty(0)
                self._slab = self._slice(first_row, max(rows, self._least_height()))
            block, self._slab = self._slab[:end - first_row], self._slab[end - first_row:]
            self._slab_start = first_row = first_row + len(block)
            yield block
            del block

    def _read_afresh(self, first_row: int, rows: int, cols: int) -> Iterator[Array]:
        yield self._slice(first_row, rows)

    def _least_height(self) -> int:
        in_order = self.description["access"] == "in_order"
        row_bytes = self.dtype.itemsize * math.prod(self._shape[1:])
        return max(1, SLAB_BYTES // row_bytes) if in_order and row_bytes else 1

    def _slice(self, first: int, rows: int) -> Array:
        end = min(self._shape[0], first + rows)
        slab = unmasked(self._array[first:end], self._name)
        if slab.shape != (end - first, *self._shape[1:]) or (slab.dtype.kind == "c" != self.dtype.kind):
            raise InvalidInput(f"{self._name} says that it is {self._shape} of {self._array.dtype}, "
                               f"and {self._name}[{first}:{end}] is {slab.shape} of {slab.dtype}")
        return slab


class Yielded(Source):
    """Rows that arrive in blocks of any heights. Only the first block tells their kind of numbers.

    Without a shape, they make a square that fits b. The library asks for all rows in turn, from the first."""

    is_computed = True

    def __init__(self, given: RowBlocks, shape: tuple[int, int] | None) -> None:
        self._given = given
        blocks = iter(given() if callable(given) else given)
        first = [as_array(block, "a block of A") for block in itertools.islice(blocks, 1)]
        self._describe("A", first[0].dtype if first else REAL, shape,
                       access="in_order" if callable(given) else "once")
        self.width = np.atleast_2d(first[0]).shape[-1] if first else 0
        self._blocks: Iterator[ArrayLike] = itertools.chain(iter(first), blocks)
        self._rest: Array = np.empty(0)  # of the latest block
        self._done = 0

    def blocks(self, first_row: int, rows: int, cols: int) -> Iterator[Array]:
        if first_row < self._done:
            if not callable(self._given):
                raise Unavailable("the cluster needs some rows again, and an iterator gives them only once")
            self._blocks, self._rest, self._done = iter(self._given()), np.empty(0), 0
        assert first_row == self._done
        end, needed = first_row + rows, self.shape[0] if self.shape else cols
        while self._done < end:
            if not len(self._rest) and not self._take_block(needed, cols):
                raise InvalidInput(f"the blocks of A end after {self._done} rows, and {needed} are needed")
            block, self._rest = self._rest[:end - self._done], self._rest[end - self._done:]
            self._done += len(block)
            yield block
        while end == needed and self._take_block(needed, cols):
            pass

    def _take_block(self, needed: int, cols: int) -> bool:
        for given in self._blocks:
            self._rest = block = np.atleast_2d(as_array(given, "a block of A"))
            which = f"the block at row {self._done}"
            if block.shape[1:] != (cols,):
                raise InvalidInput(f"{which} has the shape {block.shape}; n is {cols}")
            if self._done + len(block) > needed:
                raise InvalidInput(f"the blocks of A have more than {needed} rows")
            if block.dtype.kind == "c" and self.dtype != COMPLEX:
                raise InvalidInput(f"{which} is complex, so the first must be complex too")
            if is_single(block.dtype) and not self.description["float32"]:
                raise InvalidInput(f"{which} is in single precision, and the first is not; give all in one "
                                   "dtype, and if that is wider, state entry_error")
            return True
        return False
