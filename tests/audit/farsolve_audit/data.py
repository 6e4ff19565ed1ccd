"""A system described in a few numbers, so that a checker elsewhere can make it again."""

import hashlib
import random
import struct
import subprocess
from dataclasses import dataclass
from pathlib import Path

REGULAR = ["random", "dam", "bridge", "thin-walled", "dominant", "zero-diagonal", "scaled-both", "twin-rows"]
SINGULAR = ["singular-consistent", "singular-inconsistent", "repeated-column", "unsupported-balanced"]
COMPLEX = ["helmholtz", "complex-random", "complex-condition-1e6"]
COMPLEX_SINGULAR = "complex-singular"
BOUNDARY_ELEMENTS = ["dam", "bridge", "thin-walled", "helmholtz"]


@dataclass(frozen=True)
class Recipe:
    family: str
    n: int
    seed: int
    load_cases: int = 0  # 0 keeps the family's own b; otherwise b is random, n × load_cases
    load_seed: int = 0
    complex_loads: bool = False  # of those random ones, whatever the matrix is

    @property
    def singular(self) -> bool:
        return self.family in SINGULAR or self.family == COMPLEX_SINGULAR


@dataclass(frozen=True)
class Data:
    recipe: Recipe
    folder: Path
    digest: str  # of A and b: two recipes may give the same small system


def file_digest(*files: Path) -> str:
    digest = hashlib.sha256()
    for file in files:
        with file.open("rb") as stream:
            while chunk := stream.read(1 << 20):
                digest.update(chunk)
    return digest.hexdigest()


def _write_loads(file: Path, recipe: Recipe) -> None:
    draw = random.Random(recipe.load_seed)
    descr, width = ("<c16", 2) if recipe.complex_loads else ("<f8", 1)
    count = recipe.n * recipe.load_cases * width
    header = f"{{'descr': '{descr}', 'fortran_order': False, 'shape': ({recipe.n}, {recipe.load_cases}), }}"
    numbers = struct.pack(f"<{count}d", *(draw.random() - 0.5 for _ in range(count)))
    file.write_bytes(b"\x93NUMPY\x01\x00\x76\x00" + header.ljust(117).encode() + b"\n" + numbers)


def make(program: Path, recipe: Recipe, folder: Path) -> Data:
    """Writes folder/A.npy and folder/b.npy."""
    words = [program, "example", recipe.family, recipe.n, folder, "--seed", recipe.seed]
    subprocess.run([str(word) for word in words], check=True, capture_output=True)
    if recipe.load_cases:
        _write_loads(folder / "b.npy", recipe)
    return Data(recipe, folder, file_digest(folder / "A.npy", folder / "b.npy")[:16])
