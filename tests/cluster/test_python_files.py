"""The Python package reads files that other software wrote, in their own order of rows and columns."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest
import scipy.io

import farsolve
from farsolve_lab.system import Array

N = 130
A = np.trunc(100 * np.random.default_rng(4).standard_normal((N, N))) + 0.0
B = np.trunc(100 * np.random.default_rng(5).standard_normal((N, 2))) + 0.0

pytestmark = pytest.mark.usefixtures("configured")


def npy(file: Path, array: Array) -> Path:
    with file.open("wb") as data:
        np.save(data, array)
    return file


def raw(file: Path, data: bytes, options: str) -> str:
    file.write_bytes(data)
    return f"{file}:{options}"


def hdf5(file: Path, array: Array, name: str = "", **options: Any) -> str:
    with h5py.File(file, "w") as root:
        root.create_dataset("model/numbers", data=array, **options)
        root["model/title"] = "a dam"
    return f"{file}{name}"


def matlab(file: Path, array: Array) -> str:
    """As MATLAB lays out a v7.3 file."""
    with h5py.File(file, "w", userblock_size=512) as root:
        root.create_dataset("K", data=array.T, compression="gzip").attrs["MATLAB_class"] = np.bytes_("double")
    with file.open("r+b") as data:
        data.write(b"MATLAB 7.3 MAT-file")
    return f"{file}:K"


def matrix_market(file: Path, array: Array, **options: str) -> Path:
    with file.open("wb") as data:
        scipy.io.mmwrite(data, array, comment="a dam", **options)
    return file


PATHS: dict[str, Callable[[Path, Array], str | Path]] = {
    "npy": npy,
    "npy by columns": lambda file, array: npy(file, np.asfortranarray(array, ">f4")),
    "npy with a colon in its name": lambda file, array: npy(file.with_suffix(".a:b"), array),
    "raw by rows": lambda file, array: raw(file, array.tobytes("C"), "order=C"),
    "raw by columns": lambda file, array: raw(file, b"head" + array.astype("i4").tobytes("F"),
                                              "order=F,dtype=int32,offset=4"),
    "raw with a shape": lambda file, array: raw(file, array.tobytes("F") + b"tail",
                                                "order=F,shape={}x{}".format(*array.shape)),
    "hdf5": hdf5,
    "hdf5 in chunks": lambda file, array: hdf5(file, array, ":/model/numbers", compression="gzip"),
    "hdf5 from fortran": lambda file, array: hdf5(file, array.T, ":model/numbers,order=F"),
    "matlab": matlab,
    "matrix market": matrix_market,
}
OBJECTS: dict[str, Callable[[Path, Array], Any]] = {
    "a memory map": lambda file, array: np.load(npy(file, np.asfortranarray(array)), mmap_mode="r"),
    "a dataset": lambda file, array: h5py.File(hdf5(file, array))["model/numbers"],
}


@pytest.mark.parametrize("form", [*PATHS, *OBJECTS])
def test_a_file_is_the_same_job_as_its_array(scratch: Path, form: str) -> None:
    write = (PATHS | OBJECTS)[form]
    x = farsolve.solve(A, B, id="python-files")
    assert np.allclose(A @ x, B)
    a, b = write(scratch / "a", A), write(scratch / "b", B)
    assert np.array_equal(farsolve.solve(a, b, id="python-files"), x)


@pytest.mark.parametrize("symmetry, a", [("symmetric", A + A.T), ("skew-symmetric", A / 7 - A.T / 7)])
def test_half_of_a_matrix_market_file_is_mirrored(scratch: Path, symmetry: str, a: Array) -> None:
    x = farsolve.solve(matrix_market(scratch / "a", a, symmetry=symmetry), B)
    assert np.allclose(a @ x, B)


def shortened(file: Path) -> Path:
    file.write_bytes(file.read_bytes()[:-30])
    return file


@pytest.mark.parametrize("write, message", [
    (lambda file: shortened(npy(file, A)), "truncated"),
    (lambda file: npy(file, A.astype(object)), "numbers"),
    (lambda file: f"{npy(file, A)}:order=F", "describes itself"),
    (lambda file: raw(file, A.tobytes(), ""), "order=C"),
    (lambda file: raw(file, A.tobytes()[8:], "order=C"), "fit no shape"),
    (lambda file: raw(file, A.tobytes(), "order=C,dtype=nonsense"), "nonsense"),
    (lambda file: hdf5(file, A, ":other"), "it has /model/numbers"),
    (lambda file: hdf5(file, B), "name the dataset"),
    (lambda file: shortened(matrix_market(file, A)), "fewer numbers"),
    (lambda file: scipy.io.savemat(file, {"A": A}) or file, "-v7.3"),
])
def test_a_bad_file_is_a_value_error(scratch: Path, write: Callable[[Path], Any], message: str) -> None:
    with pytest.raises(farsolve.InvalidInput, match=message):
        farsolve.solve(write(scratch / "a.mat"), B)
