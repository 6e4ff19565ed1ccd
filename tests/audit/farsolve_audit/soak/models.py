"""The soak's models: the example `dam`, and tests/models/wayward.c, whose entries numpy computes again."""

from pathlib import Path

import numpy as np

from farsolve_lab import farsolve, program

PREFIX = "model-"
FAMILIES = {PREFIX + deed: dict(name=PREFIX + deed, nature=nature,
                                dtype="complex128" if deed == "complex" else "float64")
            for nature, deeds in [("regular", "dam real complex no-points"), ("faulty", "crash nan unsteady")]
            for deed in deeds.split()}


def write(place: Path, family: str, n: int, parameter: int) -> None:
    """The data, and A and b as files. For `dam`, the parameter is the mesh's seed."""
    deed = family.removeprefix(PREFIX)
    if deed == "dam":
        farsolve("example", deed, n, place, seed=parameter, model=True).checked()
        farsolve("example", deed, n, place, seed=parameter).checked()
        return
    (place / "data.txt").write_text(f"{n} {deed}")
    i, j = np.ogrid[:n, :n]
    a = (4 + parameter) * (i == j) + 1 / (1 + (i - j) ** 2 + i / n)
    np.save(place / "A.npy", a + 1j * (i - j) / n**2 if deed == "complex" else a)
    np.save(place / "b.npy", np.ones(n))


def options(place: Path, parameter: int) -> list[object]:
    if (place / "mesh.bin").exists():
        return ["--model", program().parents[1] / "share/farsolve/models/dam", "--data", place / "mesh.bin"]
    return ["--model", program().with_name("wayward"), "--data", place / "data.txt", "--parameter", parameter]
