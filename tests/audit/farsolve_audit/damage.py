"""Harm done to a local node from outside: to its files, its memory and its configuration."""

import os
import random
import re
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np

from farsolve_lab import Cluster, Node

LARGE_MAPPING_BYTES = 1 << 20
PAGE_BYTES = 4096


def _flip(descriptor: int, offset: int, bit: int) -> None:
    if byte := os.pread(descriptor, 1, offset):
        os.pwrite(descriptor, bytes([byte[0] ^ 1 << bit]), offset)


def corrupt_files(node: Node, draw: random.Random, pattern: str = "*", flips_per_file: int = 8) -> int:
    """Flips bits in each of a worker's files that matches, and returns the number of files."""
    damaged = 0
    for file in sorted(Path(node.data_dir).rglob(pattern)):
        with suppress(FileNotFoundError, IsADirectoryError), file.open("r+b") as stream:
            size = os.fstat(stream.fileno()).st_size
            for _ in range(flips_per_file if size else 0):
                _flip(stream.fileno(), draw.randrange(size), draw.randrange(8))
            damaged += size > 0
    return damaged


def _large_mappings(node: Node) -> Iterator[range]:
    """The addresses of a process's large, writable, anonymous mappings."""
    for line in Path(f"/proc/{node.pid}/maps").read_text().splitlines():
        span, permissions, _, _, inode, *_ = line.split()
        first, last = (int(address, 16) for address in span.split("-"))
        if permissions == "rw-p" and inode == "0" and last - first >= LARGE_MAPPING_BYTES:
            yield range(first, last)


def _resident_pages(node: Node) -> Iterator[int]:
    with open(f"/proc/{node.pid}/pagemap", "rb", buffering=0) as pagemap:
        for span in _large_mappings(node):
            entries = os.pread(pagemap.fileno(), len(span) // PAGE_BYTES * 8, span.start // PAGE_BYTES * 8)
            present = np.flatnonzero(np.frombuffer(entries, np.int64) < 0)
            yield from (span.start + int(page) * PAGE_BYTES for page in present)


def corrupt_memory(node: Node, draw: random.Random) -> int:
    """Flips a high bit in each page that is full of FP64 entries, and returns how many."""
    flipped = 0
    with open(f"/proc/{node.pid}/mem", "r+b", buffering=0) as memory:
        for page in _resident_pages(node):
            exponents = np.frombuffer(os.pread(memory.fileno(), PAGE_BYTES, page), np.int64) >> 52 & 0x7FF
            if np.all(abs(exponents - 1023) < 100):
                _flip(memory.fileno(), page + 8 * draw.randrange(PAGE_BYTES // 8) + 6, draw.randrange(8))
                flipped += 1
    return flipped


def stored_bytes(nodes: list[Node]) -> dict[Path, bytes]:
    contents = {}
    for file in (file for node in nodes for file in Path(node.data_dir).rglob("*.segment")):
        with suppress(FileNotFoundError):
            contents[file] = file.read_bytes()
    return contents


def corrupt_copies_in_memory(nodes: list[Node], originals: list[bytes], draw: random.Random) -> int:
    """Flips high bits in each page that is mostly made of these bytes, and returns how many pages."""
    words = np.unique(np.concatenate([np.frombuffer(original[first:][:(len(original) - first) // 8 * 8], "u8")
                                      for original in originals if len(original) > 8 for first in (0, 4)]))
    flipped = 0
    for node in nodes:
        with open(f"/proc/{node.pid}/mem", "r+b", buffering=0) as memory:
            for page in _resident_pages(node):
                found = np.frombuffer(os.pread(memory.fileno(), PAGE_BYTES, page), "u8")
                places = np.flatnonzero(words[np.searchsorted(words, found) % len(words)] == found)
                if len(np.unique(found[places])) > 0.9 * len(found):
                    # A zero is among any bytes, and may be a null pointer that lies beside them.
                    for place in draw.sample(places[found[places] != 0].tolist(), 16):
                        _flip(memory.fileno(), page + 8 * place + 3, 6)
                    flipped += 1
    return flipped


@contextmanager
def disk_limit(cluster: Cluster, names: list[str], disk_mb: int) -> Iterator[None]:
    """Restarts workers with so small a disk, and afterwards with the one they had."""
    files = [Path(cluster.node(name).config) for name in names]
    originals = {file: file.read_text() for file in files}
    for file, text in originals.items():
        file.write_text(re.sub(r"(?m)^disk_mb = .*$", f"disk_mb = {disk_mb}", text))
    cluster.restart(*names)
    yield
    for file, text in originals.items():
        file.write_text(text)
    cluster.restart(*names)


def _copy_once_still(disk: Path, copy: Path) -> None:
    """A node that was just paused may still finish a call that deletes or renames a file."""
    try:
        shutil.copytree(disk, copy)
    except shutil.Error:
        shutil.rmtree(copy)
        shutil.copytree(disk, copy)


class Backup:
    """A copy of some nodes' disks as they were at one instant."""

    def __init__(self, cluster: Cluster, names: list[str]) -> None:
        self._cluster, self._names = cluster, names
        self._disks = [Path(cluster.node(name).data_dir) for name in names]
        cluster.pause(*names)
        for disk in self._disks:
            _copy_once_still(disk, disk.with_suffix(".backup"))
        cluster.resume(*names)

    def roll_back(self) -> None:
        """Leaves the nodes down."""
        self._cluster.kill(*self._names)
        for disk in self._disks:
            shutil.rmtree(disk)
            disk.with_suffix(".backup").rename(disk)

    def discard(self) -> None:
        for disk in self._disks:
            shutil.rmtree(disk.with_suffix(".backup"))
