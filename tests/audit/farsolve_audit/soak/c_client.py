"""`farsolve solve` by way of the C library, with the command's exit codes. The matrix travels in pieces.

Two handles stand for two processes. Each hands over its blocks and flushes, and then one commits.
"""

import argparse
import os
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import c_library as c
import numpy as np

CRASHED = 70
CODES = {c.FAILED: 1, c.SINGULAR: 1, c.INVALID: 2, c.UNAVAILABLE: 3, c.INCOMPLETE: 3, c.CONFLICT: 4,
         c.NOT_FOUND: 5}
LAYOUTS = ("halves", "columns", "tiles", "rows")


def blocks(layout: str, n: int) -> Iterator[tuple[slice, slice]]:
    height, width = {"halves": (n, (n + 1) // 2), "columns": (n, 100), "tiles": (48, 80),
                     "rows": (50, n)}[layout]
    for col in range(0, n, width):
        for row in range(0, n, height):
            yield slice(row, row + height), slice(col, col + width)


def solve(given: argparse.Namespace) -> None:
    a, b = np.load(given.words[1], mmap_mode="r"), np.load(given.words[2])
    jobs = [c.Job(given.id, len(a), c.COMPLEX if np.iscomplexobj(a) else c.REAL) for _ in range(2)]
    jobs[1].set("run", jobs[0].get("run"))
    for number, (rows, cols) in enumerate(blocks(given.layout, len(a))):
        jobs[number % 2].put(rows.start, cols.start, a[rows, cols])
    for job in jobs:
        job.flush()
    print("flushed", file=sys.stderr, flush=True)
    while given.commit_after and not given.commit_after.exists():
        time.sleep(0.05)
    if given.transpose:
        jobs[0].set("transpose", "C" if given.conjugate else "T")
    np.save(given.o, jobs[0].solve(b, complex if np.iscomplexobj(a) or np.iscomplexobj(b) else float))


def main() -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("words", nargs=3)
    for name in ("--id", "-o", "--timeout"):
        parser.add_argument(name)
    parser.add_argument("--layout", choices=LAYOUTS)
    parser.add_argument("--commit-after", type=Path, help="waits for this file")
    for name in ("--transpose", "--conjugate", "--json"):
        parser.add_argument(name, action="store_true")
    given = parser.parse_intermixed_args()
    print("{}", flush=True)
    signal.alarm(int(float(given.timeout)))  # ends the process, as a batch system would
    try:
        solve(given)
    except c.Refusal as refusal:
        print(refusal, file=sys.stderr, flush=True)
        return CODES.get(int(str(refusal).split(":")[0]), CRASHED)
    except Exception as error:
        print(repr(error), file=sys.stderr, flush=True)
        return CRASHED
    return 0


if __name__ == "__main__":
    os._exit(main())
