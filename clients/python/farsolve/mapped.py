"""Numbers that lie one after the other in a file."""

import math
from typing import IO, Any, Literal

import numpy as np

from .errors import InvalidInput
from .rows import Array, Rows, Shape, SlicedRows, travels_as

Order = Literal["C", "F"]

# By columns, a slab touches a page of each. This many rows use most of the pages that are read.
LEAST_SLAB_ROWS_BY_COLUMNS = 2048


def mapped_rows(data: IO[bytes], name: str, shape: Shape, dtype: np.dtype[Any], order: Order,
                offset: int = 0) -> Rows:
    """Each slab is mapped afresh, so that the pages of those before it leave the process."""
    needed, present = math.prod(shape) * dtype.itemsize, data.seek(0, 2) - offset
    if present < needed:
        raise InvalidInput(f"{name} is truncated: the shape {shape} needs {needed} bytes, not {present}")

    def read(first: int, end: int) -> Array:
        return np.asarray(np.memmap(data, dtype, "r", offset, shape, order)[first:end])

    return SlicedRows(shape, travels_as(dtype, name), read, LEAST_SLAB_ROWS_BY_COLUMNS if order == "F" else 1)
