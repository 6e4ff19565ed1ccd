"""farsolve.lu_factor(here=True). No test here has a cluster."""

import gc
import os
import pickle
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import numpy as np
import pytest
from common import Example
from test_held import N, assert_as_scipy, numbers

import farsolve
from farsolve.job import Method


@pytest.fixture(autouse=True)
def alone(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("FARSOLVE_CONFIG", raising=False)


@pytest.mark.parametrize("kind", [float, complex])
def test_each_form_is_solved_with_the_matrix_as_it_was(kind: type) -> None:
    a = numbers(N, N, dtype=kind)
    changing = a.copy()
    with farsolve.lu_factor(changing, here=True) as lu:
        changing[:] = 0
        for trans in 0, 1, 2, 0:
            for b in numbers(N), numbers(N, 5, dtype=complex), numbers(N, dtype=np.float32):
                assert_as_scipy(farsolve.lu_solve(tuple(lu), b, trans), a, b, trans)
        with ThreadPoolExecutor() as pool:
            assert np.allclose(np.array(list(pool.map(lu.solve, a.T[:8]))), np.eye(8, N))
        assert np.allclose(lu.inverse_operator().H @ a.conj().T, np.eye(N))
        assert lu.solve(np.ones((N, 0))).shape == (N, 0) and lu.condition_estimate > 1


def test_compressed_factors_and_stated_scales_serve_the_transpose_too(example: Example) -> None:
    system = example("dam", 900)
    a, b = np.load(system.a), numbers(900, 2)
    for options in dict(method="low-rank", panel_width=64), dict(scales=np.logspace(-2, 2, 900)):
        with farsolve.lu_factor(system.a, here=True, **options) as lu:  # type: ignore[call-overload]
            for trans in 0, 1, 0:
                assert_as_scipy(lu.solve(b, trans), a, b, trans, 1e-8)


@pytest.mark.parametrize("way", ["written", "mapped"])
def test_a_file_that_has_changed_since_gives_no_x(scratch: Path, way: str) -> None:
    a, b = numbers(N, N), numbers(N)
    np.save(file := scratch / "A.npy", a)
    mapped = np.load(file, mmap_mode="r+")
    mapped[7, 7] = a[7, 7]  # so that a later write to this page leaves the file's times alone
    with farsolve.lu_factor(file, here=True) as lu:
        assert_as_scipy(lu.solve(b), a, b)
        if way == "mapped":
            mapped[7, 7] += 1
        else:
            np.save(file, 2 * a)
        for _ in range(2):
            with pytest.raises(farsolve.InvalidInput, match="changed"):
                lu.solve(b)


def test_mistakes_are_named_and_leave_the_factors_alone() -> None:
    a, b = numbers(N, N), numbers(N)
    with pytest.raises(farsolve.SingularMatrix):
        farsolve.lu_factor(np.ones((N, N)), here=True)
    for wrong in a[1:], a * np.nan, "absent.npy", np.ones((0, 0)):
        with pytest.raises(farsolve.InvalidInput):
            farsolve.lu_factor(wrong, here=True)  # type: ignore[call-overload]
    with pytest.raises(farsolve.InvalidInput, match="no id"):
        farsolve.lu_factor(a, here=True, id="mine")
    lu = farsolve.lu_factor(a, here=True)
    for loads in b[1:], b * np.inf, 1.0:
        with pytest.raises(farsolve.InvalidInput, match="b"):
            lu.solve(loads)
    with pytest.raises(farsolve.InvalidInput):
        lu.solve(b, 3)
    with pytest.raises(farsolve.InvalidInput):
        pickle.dumps(lu)
    assert_as_scipy(lu.solve(b), a, b)
    lu.free()
    with pytest.raises(farsolve.InvalidInput, match="freed"):
        lu.solve(b)


def test_its_process_ends_with_it_and_its_death_is_an_error() -> None:
    lu = farsolve.lu_factor(numbers(N, N), here=True)
    process = lu._process.pid
    del lu
    gc.collect()
    with pytest.raises(ProcessLookupError):
        os.kill(process, 0)
    lu = farsolve.lu_factor(numbers(N, N), here=True)
    lu._process.kill()
    with pytest.raises(farsolve.Unavailable, match="code -9"):
        lu.solve(numbers(N))


def test_loads_in_hdf5_mean_what_they_do_to_a_solve(scratch: Path) -> None:
    a, loads = numbers(N, N), numbers(N, N)[::-1]
    packed = np.random.default_rng(1).integers(-10**9, 10**9, N).astype("i4")
    with (h5py.File(scratch / "loads.h5", "w") as file, h5py.File(scratch / "loads.nc", "w") as netcdf,
          farsolve.lu_factor(a, here=True) as lu):
        netcdf.attrs["_NCProperties"] = np.bytes_("version=2,netcdf=4.9.0,hdf5=1.10.8")
        netcdf["packed"], file["matlab"] = packed, loads.T
        netcdf["packed"].attrs.update(scale_factor=1e-6, add_offset=5.0)
        file["matlab"].attrs["MATLAB_class"] = np.bytes_("double")
        file.create_dataset("unwritten", (N,), "f8", chunks=(10,))[:10] = 1
        with pytest.raises(farsolve.InvalidInput):
            lu.solve(file["unwritten"])
        assert_as_scipy(lu.solve(netcdf["packed"]), a, packed * 1e-6 + 5)
        assert_as_scipy(lu.solve(file["matlab"]), a, loads)


def test_calling_the_matrix_exact_says_nothing_of_later_loads() -> None:
    u, _, v = np.linalg.svd(numbers(100, 100))
    a = u * np.logspace(0, -9, 100) @ v
    b = a @ (2 + np.cos(np.arange(100)))
    with farsolve.lu_factor(a, here=True, entry_error=0) as lu:
        assert np.allclose(a @ lu.solve(b), b)
        for load in b.astype("f4"), np.array([float(f"{each:.5e}") for each in b]):
            with pytest.raises(np.linalg.LinAlgError, match="not determined"):
                lu.solve(load)


@pytest.mark.filterwarnings("ignore")
def test_the_rounding_of_a_dataset_counts_for_it_alone(scratch: Path) -> None:
    u, _, _ = np.linalg.svd(numbers(100, 100))
    a = u * np.logspace(0, -9, 100) @ u.T
    with h5py.File(scratch / "single.h5", "w") as file:
        file["a"], file["soft"], file["stiff"] = a.astype("f4"), u[:, -1].astype("f4"), u[:, 0].astype("f4")
        assert_as_scipy(farsolve.solve(a, file["soft"], here=True), a, file["soft"][:], 0, 1e-4)
        for matrix, load in (a, file["stiff"]), (file["a"], u[:, -1]):
            with pytest.raises(np.linalg.LinAlgError, match="not determined"):
                farsolve.solve(matrix, load, here=True)


@pytest.mark.parametrize("libver", ["earliest", "latest"])
def test_a_file_that_the_program_has_open_for_writing_serves_each_solve(scratch: Path, libver: str) -> None:
    a, b = numbers(N, N), numbers(N)
    with h5py.File(scratch / "model.h5", "w", libver=libver) as file:
        file["K"] = a
        with farsolve.lu_factor(f"{scratch}/model.h5:K,order=C", here=True) as lu:
            assert_as_scipy(lu.solve(b), a, b)


@pytest.mark.xfail(strict=True, raises=farsolve.JobFailed,
                   reason="only the low-rank ordering of A itself mends the scales of several materials")
@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("method, transpose", [("dense", False), ("low-rank", True)])
def test_a_sound_model_of_two_materials_is_solved_by_any_method_and_transposed(
        example: Example, method: Method, transpose: bool) -> None:
    system = example("coating", 2000, seed=3)
    farsolve.solve(system.a, system.b, here=True, method=method, transpose=transpose)


def test_local_factors_take_matlabs_row_of_loads(scratch: Path) -> None:
    a, b = np.diag([1., 2, 4]), np.array([3., 5, 7])
    with h5py.File(scratch / "loads.mat", "w") as file:
        file.create_dataset("b", data=b[:, None]).attrs["MATLAB_class"] = np.bytes_("double")
    with h5py.File(scratch / "loads.mat") as file, farsolve.lu_factor(a, here=True) as lu:
        assert a @ farsolve.lu_solve(lu, file["b"]).ravel() == pytest.approx(b)
