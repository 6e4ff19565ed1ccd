"""Checks each x with numpy."""

from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from farsolve_lab import Json
from farsolve_lab.system import Array

from . import systems
from .evidence import NEVER, Alarms, Run
from .record import HELD

EPSILON = 2.0**-52
# Normwise, componentwise, and the scaled residual.
Errors = tuple[float, float, float]
Pair = tuple[tuple[str, ...], str]   # a system, and the file of an x
_measured: dict[Pair, Errors] = {}


def answers(run: Run) -> dict[tuple[tuple[tuple[str, ...], ...], str], Json]:
    """Each x with the system that its caller sent, or for a plain read those that the id accepted."""
    found: dict[tuple[tuple[tuple[str, ...], ...], str], Json] = {}
    for job in run.jobs.values():
        for c in (c for c in job.calls if "x_file" in c):
            candidates = [tuple(c["system"])] if c["op"] == "solve" else sorted(job.systems)
            found.setdefault((tuple(candidates), c["x_file"]), c)
    steps = (c for c in run.calls if c["op"] == HELD and "x_file" in c)
    return {((tuple(c["system"]),), c["x_file"]): c for c in steps} | found


def _worst(top: Array, bottom: Array) -> float:
    with np.errstate(divide="ignore", invalid="ignore"):
        return float(np.where(top == 0, 0, top / bottom).max())


class _Equations:
    def __init__(self, folder: Path, matrix: str, form: str) -> None:
        a = np.load(systems.matrix_file(folder, matrix))
        self._mixed_units = "-units:" in matrix
        a = a.astype(np.longdouble) if self._mixed_units else a
        self._a = a.conj().T if form == "H" else a.T if form else a
        self._size = np.abs(self._a)
        self._rows, self._norm = self._size.max(axis=1, keepdims=True), self._size.sum(axis=1).max()

    def errors(self, b: Array, x: Array) -> Errors:
        if x.shape != b.shape or not np.isfinite(x).all():
            return NEVER, NEVER, NEVER
        a, rows, n = self._a, self._rows, len(b)
        b, x = b.reshape(n, -1), x.reshape(n, -1)
        in_parts = np.iscomplexobj(x) and not np.iscomplexobj(a)  # spares a complex copy of A
        r = np.abs(b - (a @ x.real.copy() + 1j * (a @ x.imag.copy()) if in_parts else a @ x))
        terms, largest = self._size @ np.abs(x) + np.abs(b), np.abs(x).max(axis=0)
        noise = (terms <= 2000 * n * EPSILON * rows * largest) & (r <= 2 * EPSILON * rows * largest)  # X16
        residual = _worst((r / rows).max(axis=0), (np.abs(b) / rows).max(axis=0))
        return (_worst(r.max(axis=0), self._norm * largest + np.abs(b).max(axis=0)),
                _worst(np.where(noise & self._mixed_units, 0, r), terms), residual)


def _measure(folder: Path, pairs: Iterable[Pair]) -> None:
    by_matrix = defaultdict(list)
    for system, file in set(pairs) - set(_measured):
        by_matrix[system[0], system[2]].append((system, file))
    for (matrix, form), alike in by_matrix.items():
        equations = _Equations(folder, matrix, form)
        for system, file in alike:
            b, x = systems.load_of(folder, system), np.load(folder / file)
            _measured[system, file] = equations.errors(b, x)


def _honest(c: Json, componentwise: float, bound: float) -> Alarms:
    if doc := c.get("doc"):
        understated = componentwise > 10 * doc["componentwise_error"] + 100 * EPSILON
        if understated or not max(doc["backward_error"], doc["componentwise_error"]) <= bound:
            yield "R7", f"the reported errors are not true: it is {componentwise:.2g}", [c]
        if (doc["forward_error_estimate"] or 0) > 1e-6 and not doc["warning"]:
            yield "R7", "no warning", [c]


def right(run: Run) -> Alarms:
    found = answers(run)
    _measure(run.folder, ((system, file) for candidates, file in found for system in candidates))
    for (candidates, file), c in found.items():
        if not candidates:
            yield "R4", "an id that was never committed has an x", [c]
            continue
        errors, system = min((_measured[s, file], s) for s in candidates)
        normwise, componentwise, residual = errors
        bound = 100 * systems.order(system[0]) * EPSILON
        for promise, error, limit in (("R1", normwise, bound), ("R2", componentwise, bound),
                                      ("R3", residual, 0.01)):
            if not error <= limit:
                what = f"x for {system} has an error of {error:.2g}, over {limit:.2g}"
                yield promise if componentwise < 1e-6 or normwise <= bound else "R4", what, [c]
                break
        else:
            yield from _honest(c, componentwise, bound)
