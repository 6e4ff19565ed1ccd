"""Input that changes while it is read is refused."""

import math
import os
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import IO

import numpy as np

from .errors import InvalidInput, is_from_signal_handler
from .rows import Array, Rows, YieldedRows

FIRST_PASS_BYTES = 4 << 20  # at a time


def _stamp(status: os.stat_result) -> tuple[int, ...]:
    return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


class FileWatch:
    """Tells if an open file has been written since, or if its name means another file."""

    def __init__(self, data: IO[bytes], path: Path) -> None:
        self._path = path.absolute()
        self._stamp = _stamp(os.fstat(data.fileno()))

    def is_of_another_version(self, other: "FileWatch") -> bool:
        """Of the same file."""
        return self._stamp[:2] == other._stamp[:2] and self._stamp != other._stamp

    def check(self) -> None:
        try:
            if _stamp(self._path.stat()) == self._stamp:
                return
        except OSError as problem:
            if is_from_signal_handler(problem):
                raise
        raise InvalidInput(f"{self._path} changed while it was read; repeat this once nothing writes to it")

    @contextmanager
    def reading(self) -> Iterator[None]:
        """A change explains any other failure."""
        try:
            yield
        except Exception:
            self.check()
            raise
        self.check()


class SteadyRows(Rows):
    """Each row must be what it was when it was first read, and their file, if any, what it was when opened.

    A file's times miss some writes, such as those through a memory map. After read_through(), any rows that
    can be read at all were in the matrix together."""

    def __init__(self, rows: Rows, name: str, file: FileWatch | None = None) -> None:
        self.shape, self.dtype, self.rereadable = rows.shape, rows.dtype, rows.rereadable
        self._rows = rows
        self._name = name
        self._file = file
        self._checksums: list[int] = []

    def blocks(self, height: int, first_row: int = 0) -> Iterator[Array]:
        blocks, done = self._rows.blocks(height, first_row), 0
        while (block := self._next(blocks)) is not None:
            for index, row in enumerate(block.reshape(len(block), -1), done):
                self._compare(index, zlib.crc32(row.data), first_row)
            done += len(block)
            yield block

    def read_through(self) -> Iterator[Array]:
        if isinstance(self._rows, YieldedRows):  # computing them may take hours, and they lie nowhere
            return
        height = max(1, FIRST_PASS_BYTES // (self.dtype.itemsize * math.prod(self.shape[1:])))
        yield from self.blocks(height)

    def check_unchanged(self) -> None:
        if self._file:
            self._file.check()

    def _next(self, blocks: Iterator[Array]) -> Array | None:
        """A view is copied, so that what is sent is what was compared."""
        with self._file.reading() if self._file else nullcontext():
            block = next(blocks, None)
            return None if block is None else np.require(block, self.dtype, ["C", "O"])

    def _compare(self, row: int, checksum: int, first_row: int) -> None:
        if row == len(self._checksums):
            self._checksums.append(checksum)
        if self._checksums[row] != checksum:
            raise InvalidInput(f"{self._name} changed while it was read: "
                               f"row {first_row + row} had other numbers when read again")
