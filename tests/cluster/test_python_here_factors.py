"""farsolve.lu_factor(here=True). No test here has a cluster."""

import gc
import os
import pickle
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from common import Example
from test_held import N, assert_as_scipy, numbers

import farsolve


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
