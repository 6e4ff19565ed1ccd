"""`farsolve solve` by way of the Python package, with the command's options and exit codes."""

import argparse
import sys
import time
import warnings
from collections.abc import Iterator
from typing import Any

import numpy as np

import farsolve

CRASHED = 70
CODES = {farsolve.JobFailed: 1, farsolve.InvalidInput: 2, farsolve.Unavailable: 3, farsolve.IdTaken: 4,
         farsolve.NoSuchJob: 5, farsolve.NotAllowed: 5}


def code_of(error: Exception) -> int:
    print(repr(error), file=sys.stderr)
    return next((code for kind, code in CODES.items() if isinstance(error, kind)), CRASHED)


def half_of(file: str) -> Iterator[Any]:
    """A model whose assembly hangs, until the process is killed."""
    a = np.load(file)
    yield a[:len(a) // 2]
    print("half of the rows are out", file=sys.stderr, flush=True)
    time.sleep(600)


def main() -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("words", nargs="+")
    for name in ("--id", "--matrix-of", "--via", "-o", "--timeout", "--method", "--precision"):
        parser.add_argument(name)
    parser.add_argument("--panel-width", type=int)
    for name in ("--transpose", "--conjugate", "--json", "--break-off"):
        parser.add_argument(name, action="store_true")
    given = parser.parse_intermixed_args()
    options: dict[str, Any] = dict(
        id=given.id, method=given.method or "auto", precision=given.precision or "auto",
        transpose=given.transpose, conjugate=given.conjugate, panel_width=given.panel_width,
        timeout=float(given.timeout))
    warnings.simplefilter("ignore")
    print("{}")
    try:
        client, b = farsolve.Client(via=given.via), np.load(given.words[-1])
        a: Any = (lambda: half_of(given.words[1])) if given.break_off else given.words[1]
        np.save(given.o, client.attach(given.matrix_of).solve(b, **options) if given.matrix_of
                else client.solve(a, b, **options))
    except Exception as error:
        return code_of(error)
    return 0


if __name__ == "__main__":
    sys.exit(main())
