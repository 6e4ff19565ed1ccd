"""Matrix Market's array format: text, a column after the other. scipy.io.mmread would hold it all at once."""

import errno
import os
from collections.abc import Callable, Iterable, Iterator
from typing import IO, Any

import numpy as np

from .errors import InvalidInput, is_from_signal_handler
from .mapped import mapped_rows
from .rows import COMPLEX, REAL, Array, Rows

BANNER = b"%%matrixmarket"
TEXT_BYTES = 4 << 20  # parsed at a time
FOR_FLOAT = bytes.maketrans(b"dD_", b"ee?")  # Fortran's exponents are numbers, and Python's 1_000 is not
MIRRORS: dict[str, Callable[[Array], Array]] = {
    "symmetric": np.positive, "skew-symmetric": np.negative, "hermitian": np.conjugate}


def _numbers(text: IO[bytes], name: str) -> Iterator[Array]:
    while chunk := (text.read(TEXT_BYTES) + text.readline()).strip():
        # np.fromstring only warns of what is not a number, and no thread can catch a warning by itself.
        try:
            numbers = np.fromiter(map(float, chunk.translate(FOR_FLOAT).split()), REAL)
        except ValueError as problem:
            if is_from_signal_handler(problem):
                raise
            raise InvalidInput(f"{name} has something that is not a number") from None
        yield numbers


def _columns(text: IO[bytes], name: str, heights: Iterable[int], dtype: np.dtype[Any]) -> Iterator[Array]:
    chunks = _numbers(text, name)
    held = np.empty(0)
    for height in heights:
        count = height * dtype.itemsize // REAL.itemsize
        while len(held) < count:
            if (chunk := next(chunks, None)) is None:
                raise InvalidInput(f"{name} has fewer numbers than its size line says")
            held = np.concatenate([held, chunk])
        yield held[:count].view(dtype)
        held = held[count:]
    if len(held) or next(chunks, None) is not None:
        raise InvalidInput(f"{name} has more numbers than its size line says")
    text.seek(-1, os.SEEK_END)
    if not text.read(1).isspace():
        raise InvalidInput(f"{name} may be truncated: it ends inside a number; if it is whole, add a newline")


def _reserve(spool: IO[bytes], size: int, name: str) -> None:
    """A write to a map that finds no room kills the process."""
    try:
        if size > 0 and hasattr(os, "posix_fallocate"):
            os.posix_fallocate(spool.fileno(), 0, size)
    except OSError as problem:
        if is_from_signal_handler(problem):
            raise
        if problem.errno != errno.EOPNOTSUPP:
            raise InvalidInput(f"{name} needs {size / 1e9:.2f} GB of scratch space: {problem.strerror}; "
                               "set TMPDIR to a folder with room") from None


def read_matrix_market(text: IO[bytes], name: str, spool: IO[bytes]) -> Rows:
    """Converts the text into `spool`, a temporary file."""
    _, _, layout, field, symmetry = text.readline().decode().lower().split()
    if layout != "array":
        raise InvalidInput(f"{name} is a sparse matrix; farsolve reads Matrix Market's array format")
    size_line = next((line for line in text if line.strip() and not line.startswith(b"%")), b"")
    rows, columns = map(int, size_line.split())
    if symmetry != "general" and (symmetry not in MIRRORS or rows != columns):
        raise InvalidInput(f"{name} cannot be a {symmetry} matrix of {rows} x {columns}")
    dtype = COMPLEX if field == "complex" else REAL

    below = rows - (symmetry == "skew-symmetric")  # which leaves out its diagonal of zeros
    heights = [rows] * columns if symmetry == "general" else range(below, below - columns, -1)
    if (rows - 1) * columns > os.fstat(text.fileno()).st_size:  # so a few bytes cannot reserve a whole disk
        raise InvalidInput(f"{name} has fewer numbers than its size line says")
    _reserve(spool, rows * columns * dtype.itemsize, name)
    matrix = np.memmap(spool, dtype, "w+", shape=(rows, columns), order="F")
    for index, column in enumerate(_columns(text, name, heights, dtype)):
        if symmetry != "general":
            # Adding zero turns -0 into 0, so that the job is the same as from a file with all the entries.
            matrix[index, rows - len(column):] = MIRRORS[symmetry](column) + 0
        matrix[rows - len(column):, index] = column
    return mapped_rows(spool, name, (rows, columns), dtype, "F")
