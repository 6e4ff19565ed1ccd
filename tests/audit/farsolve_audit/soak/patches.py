"""Makes patches that keep a regular matrix regular, and applies them with numpy."""

from pathlib import Path

import numpy as np

from farsolve_lab.system import Array


def write(place: Path, base: Array, n: int, draw: np.random.Generator) -> Array:
    """Returns the patched matrix, of order n. R and C differ where they cross."""
    old = len(base)

    def indices(counts: list[int]) -> Array:
        return draw.permutation(np.r_[draw.choice(old, draw.choice(counts), replace=False), old:n])

    def changed(lines: Array) -> Array:
        factors = draw.uniform(1.1, 1.5, (len(lines), 1)) + 1e-4 * draw.standard_normal(lines.shape)
        return np.asarray(lines * factors)

    a = (np.abs(base).max() * (np.eye(n) + 1e-4 * draw.standard_normal((n, n)))).astype(base.dtype)
    a[:old, :old] = base
    sides = indices([1, 3, 12, old // 4]), indices([0, 0, 2, 12])
    rows, cols = sides if draw.random() < 0.5 else sides[::-1]
    if len(rows):
        a[rows] = changed(a[rows])
        np.save(place / "I.npy", rows)
        np.save(place / "R.npy", a[rows])
    if len(cols):
        a[:, cols] = changed(a[:, cols].T).T
        np.save(place / "J.npy", cols)
        np.save(place / "C.npy", a[:, cols])
    return np.asarray(a)


def options(place: Path) -> list[object]:
    sides = [("--rows", place / "I.npy", place / "R.npy"), ("--cols", place / "J.npy", place / "C.npy")]
    return [word for side in sides if side[1].exists() for word in side]
