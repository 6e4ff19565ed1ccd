"""NumPy's files, on machines that lack numpy."""

import mmap
import random
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

MAGIC = b"\x93NUMPY\x01\x00"
HEADER_SIZE = 118


def write_npy(file: Path, dtype: str, shape: tuple[int, ...], numbers: bytes) -> Path:
    header = repr({"descr": dtype, "fortran_order": False, "shape": shape})
    with open(file, "wb") as out:
        out.write(MAGIC + HEADER_SIZE.to_bytes(2, "little") + f"{header:<{HEADER_SIZE - 1}}\n".encode())
        out.write(numbers)
    return file


def write_loads(file: Path, name: str, n: int, count: int) -> Path:
    """The same for a name on every machine: random signs, and sizes from 0.5 to 2."""
    dice = random.Random(name)
    with open(write_npy(file, "<f8", (n, count), b""), "ab") as out:
        for _ in range(count):
            numbers = bytearray(dice.randbytes(8 * n))
            numbers[6::8] = numbers[6::8].translate(bytes(byte | 0xE0 for byte in range(256)))
            numbers[7::8] = numbers[7::8].translate(bytes(byte & 0x80 | 0x3F for byte in range(256)))
            out.write(numbers)
    return file


@contextmanager
def mapped(file: Path) -> Iterator[Any]:
    """The entries of an array of float64, row after row, to read and to change."""
    with open(file, "r+b") as stream, mmap.mmap(stream.fileno(), 0) as memory:
        start = memory.find(b"\n", len(MAGIC) + 2) + 1
        assert b"'<f8'" in memory[:start] and b"False" in memory[:start]
        with memoryview(memory) as whole, whole[start:] as body, body.cast("d") as entries:
            yield entries
