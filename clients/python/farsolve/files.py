"""Files, named as on the command line: A.npy, model.h5:/group/A, A.bin:dtype=float64,order=F."""

import math
import os
import stat
import tempfile
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import IO

import numpy as np

from . import hdf5, matrix_market
from .config import PathLike
from .errors import InvalidInput, is_from_signal_handler
from .mapped import Order, stored_rows
from .rows import Rows, Shape, travels_as
from .steady import FileWatch, SteadyRows

RAW_OPTIONS = {"order", "dtype", "shape", "offset"}
MARKER_BYTES = 4
JULIA_BANNERS = (b"Julia data file", b"HDF5-based Julia")


def _is_file(path: str) -> bool:
    """os.path.isfile would swallow an alarm's TimeoutError."""
    try:
        return stat.S_ISREG(os.stat(path).st_mode)
    except (OSError, ValueError) as problem:
        if is_from_signal_handler(problem):
            raise
        return False


def _temporary_file() -> IO[bytes]:
    """Where tempfile.TemporaryFile() would make it. That, and gettempdir(), would swallow an alarm too."""
    named = [os.environ[key] for key in ("TMPDIR", "TEMP", "TMP") if os.environ.get(key)]
    problems = []
    for folder in [tempfile.tempdir] if tempfile.tempdir else [*named, "/tmp", "/var/tmp", os.curdir]:
        try:
            descriptor, path = tempfile.mkstemp(dir=folder)
        except OSError as problem:
            if is_from_signal_handler(problem):
                raise
            problems.append(problem)
        else:
            os.unlink(path)
            return open(descriptor, "w+b")
    raise problems[0]


@dataclass(frozen=True)
class _FileName:
    path: Path
    dataset: str | None
    options: dict[str, str]

    @staticmethod
    def parse(text: str) -> "_FileName":
        """A path that exists as it is written wins."""
        ends = [len(text), *(index for index in reversed(range(len(text))) if text[index] == ":")]
        end = next((end for end in ends if _is_file(text[:end])), None)
        if end is None:
            raise InvalidInput(f"cannot read {text}: there is no such file")
        words = [word for word in text[end + 1:].split(",") if word]
        datasets = [word for word in words if "=" not in word]
        options = dict(word.split("=", 1) for word in words if "=" in word)
        if len(datasets) > 1 or options.keys() - RAW_OPTIONS or options.get("order", "C") not in ("C", "F"):
            raise InvalidInput(f"{text}: the colon takes a dataset, order=C|F, dtype=, shape= and offset=")
        return _FileName(Path(text[:end]), datasets[0] if datasets else None, options)

    @property
    def is_raw(self) -> bool:
        return bool(self.options.keys() - {"order"}) and not self.dataset


def open_file(given: PathLike, open_files: ExitStack, square: bool, columns: int = 0) -> Rows:
    """`square` or `columns` say what to look for, if the file has several arrays or states no shape."""
    name = _FileName.parse(os.fspath(given))
    try:
        data = open_files.enter_context(name.path.open("rb"))
        watch = FileWatch(data, name.path)
        with watch.reading():
            rows = (_raw(data, name, square, columns) if name.is_raw
                    else _by_first_bytes(data, name, open_files, square, columns))
        return SteadyRows(rows, str(name.path), watch)
    except InvalidInput:
        raise
    except (OSError, ValueError, TypeError) as problem:
        if is_from_signal_handler(problem):
            raise
        raise InvalidInput(f"cannot read {given}: {problem}") from problem


def _by_first_bytes(data: IO[bytes], name: _FileName, open_files: ExitStack, square: bool,
                    columns: int) -> Rows:
    start = data.read(16)
    data.seek(0)
    if start.lower().startswith((np.lib.format.MAGIC_PREFIX.lower(), matrix_market.BANNER)):
        if name.dataset or name.options:
            raise InvalidInput(f"{name.path} describes itself: leave out what follows the colon")
        if start.startswith(np.lib.format.MAGIC_PREFIX):
            return _npy(data, name)
        spool = open_files.enter_context(_temporary_file())
        return matrix_market.read_matrix_market(data, str(name.path), spool)
    if hdf5.has_signature(name.path):
        if start.startswith(JULIA_BANNERS) and "order" not in name.options:
            raise InvalidInput(f"{name.path} was written by Julia; add order=F to its name")
        wanted = hdf5.Wanted(square, columns, name.options.get("order"))
        dataset = hdf5.open_dataset(name.path, name.dataset, wanted, open_files)
        return hdf5.rows_of_dataset(dataset, f"{name.path}:{dataset.name}", name.options.get("order"))
    if start.startswith(b"MATLAB 5.0"):
        raise InvalidInput(f"{name.path} is in MATLAB's older format; save it with -v7.3")
    raise InvalidInput(f"{name.path} is not .npy, HDF5 or Matrix Market; if it holds raw numbers, say how, "
                       f"as in {name.path}:dtype=float64,order=F")


def _npy(data: IO[bytes], name: _FileName) -> Rows:
    major, _ = np.lib.format.read_magic(data)  # type: ignore[no-untyped-call]
    read_header = np.lib.format.read_array_header_1_0 if major == 1 else np.lib.format.read_array_header_2_0
    shape, by_columns, dtype = read_header(data)  # type: ignore[no-untyped-call]
    return stored_rows(data, str(name.path), shape, dtype, "F" if by_columns else "C", data.tell())


def _is_one_fortran_record(data: IO[bytes], size: int) -> bool:
    """Fortran's unformatted sequential files have each record's length before and after it."""
    before, after = (os.pread(data.fileno(), MARKER_BYTES, at) for at in (0, max(0, size - MARKER_BYTES)))
    return before == after and 0 < int.from_bytes(before, "little") == size - 2 * MARKER_BYTES


def _raw(data: IO[bytes], name: _FileName, square: bool, columns: int) -> Rows:
    if "dtype" not in name.options:
        raise InvalidInput(f"{name.path} needs its dtype, as in {name.path}:dtype=float64,order=F")
    dtype, size = np.dtype(name.options["dtype"]), name.path.stat().st_size
    travels_as(dtype, str(name.path))  # refuses what is no number, and so may have no size
    marker = MARKER_BYTES if "offset" not in name.options and _is_one_fortran_record(data, size) else 0
    offset = int(name.options.get("offset", marker))
    size = max(0, size - offset - marker)

    count = size // dtype.itemsize
    shape: Shape = (math.isqrt(count),) * 2 if square else (count,)
    if columns:
        shape = (count // columns, columns)
    if "shape" in name.options:
        shape = tuple(int(extent) for extent in name.options["shape"].split("x"))
    if math.prod(shape) * dtype.itemsize != size:
        raise InvalidInput(f"the {size} bytes of {name.path} are not {shape} of {dtype}; "
                           "check its dtype=, shape=ROWSxCOLUMNS and offset=")
    if "order" not in name.options and max(shape) < math.prod(shape):
        raise InvalidInput(f"{name.path} needs order=C (row after row) or order=F (column after column)")
    order: Order = "F" if name.options.get("order") == "F" else "C"
    return stored_rows(data, str(name.path), shape, dtype, order, offset)
