"""Times SciPy's LU, whoever supplies its LAPACK. Prints the seconds as JSON, and leaves x in the folder."""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

import numpy as np
from farsolve_lab import System
from farsolve_lab.system import Array
from scipy.linalg import get_lapack_funcs

SOLVES = 5
TILE = 250
ENTRIES_TO_TIME = 2_000_000  # a small system is factored again and again


def by_columns(rows: Array) -> Array:
    """In place, since a copy may not fit, and by tiles."""
    def mirror(top: int) -> None:
        for left in range(top, len(rows), TILE):
            upper, lower = rows[top:top + TILE, left:left + TILE], rows[left:left + TILE, top:top + TILE]
            upper[:], lower[:] = lower.T.copy(), upper.T.copy()

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(mirror, range(0, len(rows), TILE)))
    return rows.T


def main(system: System) -> None:
    whole, b = by_columns(np.load(system.a)), np.load(system.b)
    getrf, getrs = get_lapack_funcs(["getrf", "getrs"], [whole])
    factor_s, solve_s = [], []
    for still_to_come in reversed(range(1 + ENTRIES_TO_TIME // whole.size)):
        a = whole.copy("F") if still_to_come else whole
        began_s = time.perf_counter()
        lu, pivots, _ = getrf(a, overwrite_a=True)
        factor_s.append(time.perf_counter() - began_s)
        for _ in range(SOLVES):
            began_s = time.perf_counter()
            x, _ = getrs(lu, pivots, b)
            solve_s.append(time.perf_counter() - began_s)
    np.save(system.x, x)
    print(json.dumps({"getrf": median(factor_s), "getrs": median(solve_s)}))


if __name__ == "__main__":
    main(System(Path(sys.argv[1])))
