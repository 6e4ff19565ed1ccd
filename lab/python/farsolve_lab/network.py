"""Reaching the ports that only a local cluster's own sites can reach."""

import ctypes
import os
from collections.abc import Iterator
from contextlib import contextmanager
from typing import IO

_LIBC = ctypes.CDLL(None, use_errno=True)


def _enter(namespace: IO[str]) -> None:
    if _LIBC.setns(namespace.fileno(), 0) != 0:
        raise OSError(ctypes.get_errno(), f"cannot enter {namespace.name}")


@contextmanager
def inside_network_of(pid: int) -> Iterator[None]:
    """Sockets that this thread makes meanwhile belong to that process's network for good."""
    with open("/proc/thread-self/ns/net") as ours, open(f"/proc/{pid}/ns/net") as theirs:
        if os.path.sameopenfile(ours.fileno(), theirs.fileno()):
            yield
            return
        _enter(theirs)
        try:
            yield
        finally:
            _enter(ours)
