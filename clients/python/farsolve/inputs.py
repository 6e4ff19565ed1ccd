"""From whatever the user gives as A and b, to rows that can be uploaded."""

import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from typing import Any, TypeGuard

import numpy as np
from numpy.typing import ArrayLike

from . import hdf5
from .config import PathLike
from .errors import InvalidInput
from .files import open_file
from .rows import COMPLEX, REAL, Array, Rows, YieldedRows, as_array, rows_of_array
from .status import Status
from .steady import SteadyRows

Blocks = Callable[[], Iterable[ArrayLike]] | Iterator[ArrayLike]
Numbers = ArrayLike | PathLike  # datasets of h5py and the like count as ArrayLike
Matrix = Numbers | Blocks

MAX_RHS_ENTRIES = 1 << 26


@dataclass(frozen=True)
class System:
    a: Rows | None  # none if the cluster has it
    matrix_dtype: np.dtype[Any]
    b: Array
    b_source: Rows

    def check_unchanged(self) -> None:
        for rows in filter(None, (self.a, self.b_source)):
            rows.check_unchanged()

    @property
    def dtype(self) -> np.dtype[Any]:
        """Of x, and of b on its way. A real matrix stays real whatever its loads."""
        return COMPLEX if COMPLEX in (self.matrix_dtype, self.b.dtype) else REAL


def check_finite(name: str, block: Array, first_row: int = 0) -> None:
    finite = np.isfinite(block)
    if not finite.all():
        row, column = np.argwhere(~finite.reshape(len(block), -1))[0]
        raise InvalidInput(f"{name} has a NaN or an infinity at row {first_row + row}, column {column} "
                           "(counting from 0); every entry must be finite")


def _is_blocks(given: Matrix) -> TypeGuard[Blocks]:
    return callable(given) or isinstance(given, Iterator)


def _open(given: Any, name: str, open_files: ExitStack, square: bool = False, columns: int = 0) -> Rows:
    if isinstance(given, str | os.PathLike):
        return open_file(given, open_files, square, columns)
    return SteadyRows(_rows_of_object(given, name), name)


def _rows_of_object(given: Any, name: str) -> Rows:
    if hdf5.is_dataset(given):
        return hdf5.rows_of_dataset(given, name)
    if hasattr(given, "toarray"):
        raise InvalidInput(f"{name} is sparse, and farsolve solves dense systems")
    # Arrays of zarr, dask and the like, which may not fit in memory.
    if isinstance(getattr(given, "dtype", None), np.dtype) and not isinstance(given, np.ndarray | np.generic):
        return rows_of_array(given, name)
    array = as_array(given, name)
    return rows_of_array(np.atleast_1d(array) if name == "b" else np.atleast_2d(array), name)


def _read_rhs(given: Numbers, n: int | None) -> tuple[Array, Rows]:
    with ExitStack() as open_files:
        rows = _open(given, "b", open_files)
        if len(rows.shape) not in (1, 2):
            raise InvalidInput(f"b must be a vector or a matrix, and its shape is {rows.shape}")
        if n is not None and rows.shape[0] != n:
            raise InvalidInput(f"b has the wrong length: it has {rows.shape[0]} rows, and A has {n}")
        if np.prod(rows.shape) > MAX_RHS_ENTRIES:
            raise InvalidInput(f"b may have {MAX_RHS_ENTRIES} entries, and its shape is {rows.shape}")
        if 0 in rows.shape:
            return np.empty(rows.shape, rows.dtype), rows
        for _ in rows.read_through():
            pass
        b = next(rows.blocks(rows.shape[0]))
    check_finite("b", b)
    return b, rows


def open_system(a: Matrix, b: Numbers, open_files: ExitStack) -> System:
    """Finds what is wrong with the input before the job exists, short of reading all of A."""
    if _is_blocks(a):
        rhs, source = _read_rhs(b, None)
        blocks = SteadyRows(YieldedRows(a, (len(rhs), len(rhs))), "A")
        return System(blocks, blocks.dtype, rhs, source)
    matrix = _open(a, "A", open_files, square=True)
    if len(matrix.shape) != 2 or matrix.shape[0] != matrix.shape[1]:
        raise InvalidInput(f"A must be square, and its shape is {matrix.shape}")
    return System(matrix, matrix.dtype, *_read_rhs(b, matrix.shape[0]))


def on_stored_matrix(job: Status, b: Numbers) -> System:
    return System(None, np.dtype(job.matrix_dtype), *_read_rhs(b, job.n))


def on_own_rows(n: int, dtype: str, b: Numbers) -> System:
    return System(None, np.dtype(dtype), *_read_rhs(b, n))


def open_share(given: Matrix, n: int, rows: range, open_files: ExitStack) -> Rows:
    shape = (len(rows), n)
    share = (SteadyRows(YieldedRows(given, shape), "A") if _is_blocks(given)
             else _open(given, "A", open_files, columns=n))
    if share.shape != shape:
        raise InvalidInput(f"A[{rows.start}:{rows.stop}] must have the shape {shape}, and has {share.shape}")
    return share
