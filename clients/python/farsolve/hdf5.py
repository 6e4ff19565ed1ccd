"""Datasets of HDF5 files, which include MATLAB's v7.3 files."""

import sys
from pathlib import Path
from typing import Any

import numpy as np

from .errors import InvalidInput
from .rows import COMPLEX, Array, ReadRows, Rows, travels_as

SIGNATURE = b"\x89HDF\r\n\x1a\n"


def is_dataset(given: object) -> bool:
    """Whoever holds one has imported h5py, which others need not even install."""
    return "h5py" in sys.modules and isinstance(given, sys.modules["h5py"].Dataset)


def has_signature(file: Path) -> bool:
    """It may follow a block of the user's, whose size is a power of two from 512."""
    size = file.stat().st_size
    with file.open("rb") as data:
        for offset in [0, *(1 << power for power in range(9, size.bit_length()))]:
            data.seek(offset)
            if data.read(len(SIGNATURE)) == SIGNATURE:
                return True
    return False


def _is_pair(dtype: np.dtype[Any]) -> bool:
    """As MATLAB and others keep complex numbers. h5py knows its own, ("r", "i")."""
    return tuple(name.lower() for name in dtype.names or ()) in (("real", "imag"), ("re", "im"))


def _numbers(slab: Array) -> Array:
    if not _is_pair(slab.dtype):
        return slab
    numbers = np.empty_like(slab, COMPLEX)
    numbers.real, numbers.imag = (slab[name] for name in slab.dtype.names or ())
    return numbers


def rows_of_dataset(dataset: Any, name: str, order: str | None = None) -> Rows:
    """MATLAB's and Octave's variables lie by columns, so HDF5 shows them transposed."""
    if "MATLAB_empty" in dataset.attrs or dataset.shape is None:
        raise InvalidInput(f"{name} is empty")
    dtype = COMPLEX if _is_pair(dataset.dtype) else travels_as(dataset.dtype, name)
    by_columns = "MATLAB_class" in dataset.attrs or "OCTAVE_NEW_FORMAT" in dataset.parent.attrs
    if order == "C" or not (order or by_columns):
        return ReadRows(dataset.shape, dtype, lambda first, end: _numbers(dataset[first:end]))
    return ReadRows(dataset.shape[::-1], dtype, lambda first, end: _numbers(dataset[..., first:end]).T)


def find_dataset(file: Path, name: str | None, square: bool) -> Any:
    """Without a name, the only one that can be meant. The file stays open as long as the dataset is held."""
    try:
        import h5py
    except ImportError:
        raise InvalidInput(f"reading {file} needs h5py: install farsolve[hdf5]") from None
    root = h5py.File(file, "r")
    if name and is_dataset(root.get(name)):
        return root[name]

    names: list[str] = []
    root.visit(names.append)
    datasets = [root[found] for found in names if is_dataset(root[found]) and not found.startswith("#")]
    listing = ", ".join(f"{dataset.name} {dataset.shape}" for dataset in datasets[:20]) or "nothing"
    if name:
        raise InvalidInput(f"{file} has no dataset {name}; it has {listing}")
    candidates = [dataset for dataset in datasets if len(datasets) == 1 or _can_be_meant(dataset, square)]
    if len(candidates) != 1:
        raise InvalidInput(f"name the dataset, as in {file}:NAME; the file has {listing}")
    return candidates[0]


def _can_be_meant(dataset: Any, square: bool) -> bool:
    is_text = dataset.attrs.get("MATLAB_class") == b"char"
    holds_numbers = (dataset.dtype.kind in "biufc" or _is_pair(dataset.dtype)) and not is_text
    is_square = dataset.ndim == 2 and dataset.shape[0] == dataset.shape[1]
    return holds_numbers and dataset.ndim in (1, 2) and dataset.size > 1 and is_square == square
