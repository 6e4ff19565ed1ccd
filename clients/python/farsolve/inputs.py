"""From whatever the user gives as A and b, to a source of rows."""

import os
from collections.abc import Iterator
from contextlib import ExitStack
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from . import hdf5
from .arrays import Array, as_array
from .blocks import Blocks, Computed
from .errors import InvalidInput
from .sources import InMemory, PathLike, RowBlocks, Sliced, Source, Yielded

Numbers = ArrayLike | PathLike  # datasets of h5py and the like count as ArrayLike
Matrix = Numbers | Blocks | RowBlocks
Lines = tuple[Numbers, Numbers]  # of a patch: their indices, and their entries


def _open(given: Any, name: str, open_files: ExitStack) -> Source:
    if isinstance(given, str | os.PathLike):
        return hdf5.open_path(given, open_files)
    if hdf5.is_dataset(given):
        return hdf5.open_dataset(given, name, open_files)
    if hasattr(given, "toarray"):
        if name != "b":
            raise InvalidInput(f"{name} is sparse, and farsolve solves dense systems")
        given = as_array(given, name)
    if hasattr(given, "iloc"):  # pandas may take the bounds of a slice for labels
        given = as_array(given, name)
    # Arrays of zarr, dask and the like, which may not fit in memory.
    has_slices = isinstance(getattr(given, "dtype", None), np.dtype) and hasattr(given, "__getitem__")
    if has_slices and not isinstance(given, np.ndarray | np.generic):
        return Sliced(given, name)
    array = as_array(given, name)
    return InMemory(np.atleast_2d(array) if name == "A" else np.atleast_1d(array), name)


def open_columns(given: Numbers, name: str, open_files: ExitStack) -> Source:
    source = _open(given, name, open_files)
    if source.shape is not None and len(source.shape) not in (1, 2):
        raise InvalidInput(f"{name} must be a vector or a matrix, and its shape is {source.shape}")
    return source


def open_loads(b: Numbers | None, scales: Numbers | None, open_files: ExitStack) -> dict[str, Source]:
    given = {name: numbers for name, numbers in (("b", b), ("scales", scales)) if numbers is not None}
    return {name: open_columns(numbers, name, open_files) for name, numbers in given.items()}


def open_loads_of_known_shape(b: ArrayLike, open_files: ExitStack, name: str = "b") -> Source:
    if not hdf5.is_dataset(b) or hdf5.means_what_it_shows(b):
        return open_columns(b if hasattr(b, "ncattrs") else _with_a_side(b, name), name, open_files)
    source = open_columns(b, name, open_files)
    source.shape, source.dtype = hdf5.shape_and_dtype(b)
    return source


def _with_a_side(given: ArrayLike, name: str) -> Array:
    if not (loads := as_array(given, name)).ndim:
        raise InvalidInput(f"{name} must be a vector or a matrix, and its shape is ()")
    return loads


def open_patch(rows: Lines | None, cols: Lines | None, open_files: ExitStack) -> dict[str, Source]:
    sources: dict[str, Source] = {}
    for word, names, lines in (("rows", "IR", rows), ("cols", "JC", cols)):
        if lines is None:
            continue
        if not isinstance(lines, tuple | list) or len(lines) != 2:
            raise InvalidInput(f"{word} must be a pair ({names[0]}, {names[1]}): indices, and entries")
        if not isinstance(lines[0], str | os.PathLike) and as_array(lines[0], names[0]).dtype == bool:
            raise InvalidInput(f"{names[0]} is a mask; give its indices, from numpy.flatnonzero")
        pair = {name: open_columns(given, name, open_files) for name, given in zip(names, lines)}
        if not all(0 in (source.shape or ()) for source in pair.values()):
            sources |= pair
    return sources


def _as_block(given: Any) -> Any:
    if hdf5.is_dataset(given) and not hdf5.means_what_it_shows(given):
        raise InvalidInput(f"the block {given.name} of A may mean other numbers than h5py shows; "
                           "if it does not, yield it as an array")
    return given


def open_matrix(given: Matrix, open_files: ExitStack, share: tuple[int, int] | None = None,
                first_row: int = 0) -> Source:
    """All of A, or a share of that shape. Only Blocks are all of A even then, and need its first row."""
    if isinstance(given, Blocks):
        rows, n = share or (given.n, given.n)
        if n != given.n:
            raise InvalidInput(f"n is {n}, and these Blocks have n = {given.n}")
        return Computed(given, range(first_row, first_row + rows))
    if hasattr(given, "matvec") and not hasattr(given, "__array__"):
        raise InvalidInput("A is a linear operator, and farsolve needs its entries; give an array, or Blocks")
    if callable(given) and not hasattr(given, "__array__"):
        make = given
        return Yielded(lambda: map(_as_block, make()), share)
    if isinstance(given, Iterator):
        return Yielded(map(_as_block, given), share)
    source = _open(given, "A", open_files)
    if (shape := source.shape) is None:
        return source
    if share and shape != share:
        raise InvalidInput(f"these rows of A must have the shape {share}, and have {shape}")
    if not share and (len(shape) != 2 or shape[0] != shape[1]):
        raise InvalidInput(f"A must be square, and its shape is {shape}")
    return source
