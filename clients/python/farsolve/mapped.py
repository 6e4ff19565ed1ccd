"""Numbers that lie one after the other in a file."""

import math
import os
from typing import IO, Any, Literal

import numpy as np

from .errors import InvalidInput
from .rows import Array, ReadRows, Rows, Shape, ViewedRows, travels_as

Order = Literal["C", "F"]

# By columns, any few rows touch a page of each. This many use most of the pages that they touch.
ROWS_MAPPED_BY_COLUMNS = 2048
# And this many make each read from a column long enough.
ROWS_READ_BY_COLUMNS = 256


def mapped_rows(data: IO[bytes], name: str, shape: Shape, dtype: np.dtype[Any], order: Order) -> Rows:
    """Each part is mapped afresh, so that the pages of those before it leave the process.

    Only for a file of our own: one that shrinks under a map kills the process."""
    def view(first: int, end: int) -> Array:
        return np.asarray(np.memmap(data, dtype, "r", 0, shape, order)[first:end])

    return ViewedRows(shape, travels_as(dtype, name), view, ROWS_MAPPED_BY_COLUMNS if order == "F" else 1)


def stored_rows(data: IO[bytes], name: str, shape: Shape, dtype: np.dtype[Any], order: Order,
                offset: int) -> Rows:
    needed, present = math.prod(shape) * dtype.itemsize, data.seek(0, 2) - offset
    if present < needed:
        raise InvalidInput(f"{name} is truncated: the shape {shape} needs {needed} bytes, not {present}")
    columns = math.prod(shape[1:])

    def read_run(first_entry: int, run: Array) -> None:
        rest, at = run.data, offset + first_entry * dtype.itemsize
        while rest:
            if not (count := os.preadv(data.fileno(), [rest], at)):
                raise InvalidInput(f"{name} is truncated at byte {at}")
            rest, at = rest[count:], at + count

    def read(first: int, end: int) -> Array:
        slab = np.empty((end - first, *shape[1:]), dtype, order)
        slab_bytes = slab.reshape(-1, order=order).view(np.uint8)
        if order == "C":
            read_run(first * columns, slab_bytes)
        else:
            for column, run in enumerate(slab_bytes.reshape(columns, -1)):
                read_run(column * shape[0] + first, run)
        return slab

    if order == "C":
        return ViewedRows(shape, travels_as(dtype, name), read)
    return ReadRows(shape, travels_as(dtype, name), read, ROWS_READ_BY_COLUMNS)
