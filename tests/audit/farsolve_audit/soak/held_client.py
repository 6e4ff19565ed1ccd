"""farsolve.lu_solve, with the command's exit codes.

The handle is saved between calls, so that only the solve's own request can notice what has changed since.
"""

import argparse
import os
import pickle
import sys
import warnings
from pathlib import Path

import numpy as np

import farsolve

from .python_client import code_of


def main() -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("words", nargs="+")
    for name in ("--matrix-of", "--via", "-o"):
        parser.add_argument(name)
    parser.add_argument("--handle", type=Path)
    parser.add_argument("--timeout", type=float)
    for name in ("--transpose", "--conjugate", "--json"):
        parser.add_argument(name, action="store_true")
    given = parser.parse_intermixed_args()
    warnings.simplefilter("ignore")
    print("{}")
    try:
        if not given.handle.exists():
            lu = farsolve.Client(via=given.via).lu_attach(given.matrix_of, timeout=10)
            draft = given.handle.with_suffix(f".{os.getpid()}")
            draft.write_bytes(pickle.dumps(lu))
            draft.replace(given.handle)
        lu, b = pickle.loads(given.handle.read_bytes()), np.load(given.words[-1])
        np.save(given.o, lu.solve(b, given.transpose + given.conjugate, timeout=given.timeout))
    except Exception as error:
        return code_of(error)
    return 0


if __name__ == "__main__":
    sys.exit(main())
