"""What the cases in this folder share. A case runs from the project's root, as root, after scripts/build.

It exits 1 if the bug shows, 0 if the promise holds, and 2 if the situation could not be set up, which
proves nothing.
"""

import contextlib
import os
import sys
import tempfile
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
ROOT = Path.cwd()
sys.path[:0] = [str(ROOT / "lab/python"), str(ROOT / "clients/python/src"), str(ROOT / "clients/python")]
os.environ.setdefault("OPENBLAS_NUM_THREADS", "2")

from farsolve_lab import Cluster, System, farsolve, program, wait_until  # noqa: E402, F401

_scratch = tempfile.TemporaryDirectory(prefix="case")
SCRATCH = Path(_scratch.name)
_broken: list[str] = []


def promise(holds: object, what: str) -> None:
    """Says what was seen, and whether that keeps the promise."""
    print("ok    " if holds else "BROKEN", what, flush=True)
    if not holds:
        _broken.append(what)


def given(holds: object, what: str) -> None:
    """A step of the set-up. If it fails, the case says nothing about the bug."""
    if not holds:
        raise RuntimeError(f"not set up: {what}")


@contextlib.contextmanager
def cluster(settings: dict | None = None, **options: object):
    with Cluster(Path(tempfile.mkdtemp(dir=SCRATCH)) / "cluster") as lab:
        yield lab.up(settings, **options)


def main(case) -> None:
    try:
        case()
    except Exception as error:
        traceback.print_exc()
        if not _broken:
            print(f"no verdict: {error}".splitlines()[0])
            sys.exit(2)
    print("; ".join(_broken) or "all hold")
    sys.exit(1 if _broken else 0)
