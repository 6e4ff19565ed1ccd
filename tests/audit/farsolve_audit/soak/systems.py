"""Systems are named, so that a record needs no copy of them: [matrix, load, form].

matrix is "FAMILY:N:SEED" of `farsolve example`, or of a family in OWN. load is "SEED:COLUMNS:r|c", where
seed 0 is the family's own b and 0 columns is a vector. form is "" for Ax = b, "T" for the transpose and
"H" for the conjugate transpose. A model is "model-DEED:N:PARAMETER", and a patched matrix
"patched:N:SEED:BASE".
"""

import functools
import threading
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np

from farsolve_lab import Json, farsolve
from farsolve_lab.system import Array

from . import models, patches

System = Sequence[str]
OWN_LOAD = "0:0:r"
CORRECTION = 12345.678  # can be found on a disk
_making: defaultdict[str, threading.Lock] = defaultdict(threading.Lock)


def _plain(n: int, draw: np.random.Generator) -> tuple[Array, Array]:
    return draw.standard_normal((n, n)) + 3 * n**0.5 * np.eye(n), np.ones(n)


def _corrected(n: int, draw: np.random.Generator) -> tuple[Array, Array]:
    a, b = _plain(n, draw)
    a[n // 3, n - 2] = CORRECTION
    return a, b


def _with_nan(n: int, draw: np.random.Generator) -> tuple[Array, Array]:
    a, b = _plain(n, draw)
    a[-1, -1] = np.nan
    return a, b


def _two_units(n: int, draw: np.random.Generator) -> tuple[Array, Array]:
    """The transpose is nearly diagonal, and most of its equations are in a tiny unit."""
    points, units = np.arange(n), np.full(n, draw.choice([1e-20, 1e-20, 1e-12, 1e-30]))
    whole = draw.choice(n, draw.integers(1, 3), replace=False)
    units[whole] = 1
    equations = units[:, None] * np.exp(-3.0 * (points[:, None] - points) ** 2)
    return equations.T.copy(), np.eye(n)[draw.choice(np.setdiff1d(points, whole))]


def _many_units(n: int, draw: np.random.Generator) -> tuple[Array, Array]:
    """The transpose is well conditioned, but each of its equations has a unit of its own."""
    units = 10.0 ** (draw.choice([10, 40, 170]) * draw.uniform(-1, 1, n))
    a, _ = _plain(n, draw)
    return a * units, units * draw.standard_normal(n)


OWN: dict[str, tuple[Callable[[int, np.random.Generator], tuple[Array, Array]], str]] = {
    "plain": (_plain, "regular"), "corrected": (_corrected, "regular"), "with-nan": (_with_nan, "bad"),
    "two-units": (_two_units, "borderline"), "many-units": (_many_units, "borderline")}


@functools.cache
def _families() -> dict[str, Json]:
    examples = {each["name"]: each for each in farsolve("example", "--list", json=True).checked().json}
    own = {name: dict(name=name, dtype="float64", nature=nature) for name, (_, nature) in OWN.items()}
    return examples | own | models.FAMILIES


def order(matrix: str) -> int:
    return int(matrix.split(":")[1])


def family(matrix: str) -> Json:
    return _families()[matrix.split(":")[-3]]


def nature(system: System) -> str:
    """regular must be solved, singular refused, and borderline may be either. bad is no system at all."""
    kind = family(system[0])
    soft = "1e-10" in kind["name"] or "1e10" in kind["name"]
    return "borderline" if soft and (system[1] != OWN_LOAD or system[2]) else kind["nature"]


def matrix_file(folder: Path, matrix: str) -> Path:
    place = folder / "data" / matrix.replace(":", "_")
    name, n, seed, *base = matrix.split(":")
    place.mkdir(parents=True, exist_ok=True)
    with _making[matrix]:
        if (place / "b.npy").exists():
            pass
        elif base:
            old = np.load(matrix_file(folder, ":".join(base)))
            np.save(place / "A.npy", patches.write(place, old, int(n), np.random.default_rng(int(seed))))
            np.save(place / "b.npy", np.ones(int(n)))
        elif name in models.FAMILIES:
            models.write(place, name, int(n), int(seed))
        elif name in OWN:
            a, b = OWN[name][0](int(n), np.random.default_rng(int(seed)))
            np.save(place / "A.npy", a)
            np.save(place / "b.npy", b)
        else:
            farsolve("example", name, n, place, seed=seed).checked()
    return place / "A.npy"


def is_model(matrix: str) -> bool:
    return matrix.startswith(models.PREFIX)


def source(folder: Path, matrix: str) -> list[object]:
    """The words by which a command gets it."""
    file = matrix_file(folder, matrix)
    return models.options(file.parent, int(matrix.split(":")[2])) if is_model(matrix) else [file]


def load_of(folder: Path, system: System) -> Array:
    seed, columns, kind = system[1].split(":")
    if seed == "0":
        return np.load(matrix_file(folder, system[0]).with_name("b.npy"))
    n, draw = order(system[0]), np.random.default_rng(int(seed))
    shape = (n, int(columns)) if int(columns) else (n,)
    b: Array = draw.standard_normal(shape) + (1j * draw.standard_normal(shape) if kind == "c" else 0)
    if int(columns) > 2:
        b[:, 1] = 0
    return b
