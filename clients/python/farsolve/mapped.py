"""Numbers that lie one after the other in a file."""

import math
from typing import IO, Any, Literal

import numpy as np

from .errors import InvalidInput
from .rows import Array, Rows, Shape, ViewedRows, travels_as

Order = Literal["C", "F"]

# By columns, any few rows touch a page of each. This many use most of the pages that they touch.
ROWS_MAPPED_BY_COLUMNS = 2048


def mapped_rows(data: IO[bytes], name: str, shape: Shape, dtype: np.dtype[Any], order: Order,
                offset: int = 0) -> Rows:
    """Each part is mapped afresh, so that the pages of those before it leave the process."""
    needed, present = math.prod(shape) * dtype.itemsize, data.seek(0, 2) - offset
    if present < needed:
        raise InvalidInput(f"{name} is truncated: the shape {shape} needs {needed} bytes, not {present}")

    def view(first: int, end: int) -> Array:
        return np.asarray(np.memmap(data, dtype, "r", offset, shape, order)[first:end])

    return ViewedRows(shape, travels_as(dtype, name), view, ROWS_MAPPED_BY_COLUMNS if order == "F" else 1)
