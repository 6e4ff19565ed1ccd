"""Files, named as on the command line: A.npy, model.h5:/group/A, A.bin:order=F,dtype=float32."""

import math
import os
import tempfile
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import IO

import numpy as np

from . import hdf5, matrix_market
from .config import PathLike
from .errors import InvalidInput
from .mapped import Order, mapped_rows
from .rows import Rows, Shape

KnownShape = tuple[int | None, int | None]  # as much as a raw file may take for granted

RAW_OPTIONS = {"order", "dtype", "shape", "offset"}


@dataclass(frozen=True)
class _FileName:
    path: Path
    dataset: str | None
    options: dict[str, str]

    @staticmethod
    def parse(text: str) -> "_FileName":
        """A path that exists as it is written wins."""
        ends = [len(text), *(index for index in reversed(range(len(text))) if text[index] == ":")]
        end = next((end for end in ends if os.path.isfile(text[:end])), None)
        if end is None:
            raise InvalidInput(f"cannot read {text}: there is no such file")
        words = [word for word in text[end + 1:].split(",") if word]
        datasets = [word for word in words if "=" not in word]
        options = dict(word.split("=", 1) for word in words if "=" in word)
        if len(datasets) > 1 or options.keys() - RAW_OPTIONS or options.get("order", "C") not in ("C", "F"):
            raise InvalidInput(f"{text}: the colon takes a dataset, order=C|F, dtype=, shape= and offset=")
        return _FileName(Path(text[:end]), datasets[0] if datasets else None, options)

    def allow(self, *options: str, dataset: bool = False) -> None:
        if self.options.keys() - options or (self.dataset and not dataset):
            raise InvalidInput(f"{self.path} describes itself: leave out what follows the colon")


def open_file(given: PathLike, open_files: ExitStack, known: KnownShape, square: bool) -> Rows:
    """The format is told by the file's first bytes."""
    name = _FileName.parse(os.fspath(given))
    try:
        data = open_files.enter_context(name.path.open("rb"))
        start = data.read(16)
        data.seek(0)
        if start.startswith(np.lib.format.MAGIC_PREFIX):
            name.allow()
            return _npy(data, name)
        if start.lower().startswith(matrix_market.BANNER):
            name.allow()
            spool = open_files.enter_context(tempfile.TemporaryFile())
            return matrix_market.read_matrix_market(data, str(name.path), spool)
        if hdf5.has_signature(name.path):
            name.allow("order", dataset=True)
            dataset = hdf5.find_dataset(name.path, name.dataset, square)
            return hdf5.rows_of_dataset(dataset, str(given), name.options.get("order"))
        if start.startswith(b"MATLAB 5.0"):
            raise InvalidInput(f"{name.path} is in MATLAB's older format; save it with -v7.3")
        return _raw(data, name, known, square)
    except InvalidInput:
        raise
    except (OSError, ValueError, TypeError) as problem:
        raise InvalidInput(f"cannot read {given}: {problem}") from problem


def _npy(data: IO[bytes], name: _FileName) -> Rows:
    major, _ = np.lib.format.read_magic(data)  # type: ignore[no-untyped-call]
    read_header = np.lib.format.read_array_header_1_0 if major == 1 else np.lib.format.read_array_header_2_0
    shape, by_columns, dtype = read_header(data)  # type: ignore[no-untyped-call]
    return mapped_rows(data, str(name.path), shape, dtype, "F" if by_columns else "C", data.tell())


def _raw(data: IO[bytes], name: _FileName, known: KnownShape, square: bool) -> Rows:
    if name.dataset or "order" not in name.options:
        raise InvalidInput(f"{name.path} is in no known format. For raw numbers, write {name.path}:order=C "
                           f"(row after row) or {name.path}:order=F (column after column)")
    order: Order = "F" if name.options["order"] == "F" else "C"
    dtype = np.dtype(name.options.get("dtype", "float64"))
    offset = int(name.options.get("offset", 0))
    size = name.path.stat().st_size - offset
    if "shape" in name.options:
        shape = tuple(int(extent) for extent in name.options["shape"].split("x"))
    else:
        shape = _likely_shape(size // dtype.itemsize, known, square)
        if math.prod(shape) * dtype.itemsize != size:
            raise InvalidInput(f"the {size} bytes of {name.path} fit no shape; check its dtype= and offset=")
    return mapped_rows(data, str(name.path), shape, dtype, order, offset)


def _likely_shape(count: int, known: KnownShape, square: bool) -> Shape:
    rows, columns = known
    if square:
        return math.isqrt(count), math.isqrt(count)
    if columns:
        return count // columns, columns
    return (rows, count // rows) if rows and count > rows else (count,)
