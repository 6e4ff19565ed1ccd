"""How a system is cut into parts. Equal systems have equal parts, whichever client cuts them."""

import hashlib
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from .errors import InvalidInput
from .inputs import check_finite
from .rows import Array, Rows, travels_as

MAX_PART_BYTES = 16 << 20
PIECE_HEADER_BYTES = 88


@dataclass(frozen=True)
class Part:
    kind: str  # matrix or rhs, as in the API's paths
    index: int
    entries: Array
    dtype: np.dtype[Any]
    first_row: int = 0
    is_piece: bool = False  # it is only some of that part's rows

    @property
    def size(self) -> int:
        return self.entries.size * self.dtype.itemsize

    def read(self) -> memoryview:
        """The bytes that travel. No copy is made of entries that lie so already."""
        entries = np.ascontiguousarray(self.entries, self.dtype)
        if self.kind == "matrix":
            check_finite("A", entries, self.first_row)
        return entries.reshape(-1).view(np.uint8).data

    def piece_record(self) -> bytes:
        """See docs/layouts.md."""
        rows, n = self.entries.shape
        rest = struct.pack("<7q", self.first_row, rows, 0, n, n, n, 0) + self.read()
        return hashlib.sha256(rest).digest() + rest


def matrix_parts(rows: Rows, rows_per_part: int, first_row: int = 0) -> Iterator[Part]:
    for index, block in enumerate(rows.blocks(rows_per_part, first_row), first_row // rows_per_part):
        start = index * rows_per_part
        is_piece = len(block) < min(rows_per_part, rows.shape[1] - start)
        yield Part("matrix", index, block, rows.dtype, max(start, first_row), is_piece)


def rhs_parts(b: Array, dtype: np.dtype[Any], part_bytes: int) -> Iterator[Part]:
    entries, each = b.reshape(-1), part_bytes // dtype.itemsize
    for index, first in enumerate(range(0, len(entries), each)):
        yield Part("rhs", index, entries[first:first + each], dtype)


def share_of_rows(n: int, index: int, count: int, dtype: DTypeLike = "float64") -> range:
    """An even share of the rows for machine `index` of `count`, from 0. It is made of whole parts."""
    if n < 1 or not 0 <= index < count:
        raise InvalidInput(f"there is no share {index} of {count} for n = {n}; they count from 0")
    row_bytes = n * travels_as(np.dtype(dtype), "A").itemsize
    height = max(1, min(MAX_PART_BYTES // row_bytes, n // 32, 64))
    parts = -(-n // height)
    return range(min(n, parts * index // count * height), min(n, parts * (index + 1) // count * height))


def rows_of_piece(header: bytes) -> range:
    first_row, rows = struct.unpack_from("<2q", header, 32)
    return range(first_row, first_row + rows)
