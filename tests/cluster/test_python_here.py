"""farsolve.solve(here=True). No test here has a cluster."""

from pathlib import Path

import h5py
import numpy as np
import pytest
from scipy.linalg import LinAlgWarning, hilbert

import farsolve

A = np.random.default_rng(1).standard_normal((60, 60))
B = np.random.default_rng(2).standard_normal((60, 3))


@pytest.fixture(autouse=True)
def alone(scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("FARSOLVE_CONFIG", raising=False)
    monkeypatch.chdir(scratch)


def test_every_kind_of_matrix_gives_the_same_x() -> None:
    np.save("-A.npy", A)
    with h5py.File("A.h5", "w") as file:
        file["A"] = A
        for a in (A, A.tolist(), np.asfortranarray(A), "-A.npy", np.load("-A.npy", mmap_mode="r"), file["A"],
                  lambda: np.split(A, 4), iter(A)):
            assert farsolve.solve(a, B, here=True) == pytest.approx(np.linalg.solve(A, B))


def test_the_options_reach_the_solver() -> None:
    a = A + 1j * A[::-1].T
    x = farsolve.solve(a, B[:, 0], here=True, transpose=True, conjugate=True, precision="fp64",
                       scales=np.arange(1, 61), label="-mine")
    assert a.conj().T @ x == pytest.approx(B[:, 0])
    with pytest.raises(farsolve.SingularMatrix):
        farsolve.solve(hilbert(8), np.ones(8), here=True, entry_error=1e-4)


def test_single_precision_counts_as_rounded() -> None:
    with pytest.raises(np.linalg.LinAlgError):
        farsolve.solve(hilbert(9).astype(np.float32), np.ones(9), here=True)


def test_so_it_does_in_blocks_even_if_its_numbers_are_whole() -> None:
    a, b = np.array([[3001., 3003], [3003, 3005]]), B[:2, 0]
    with pytest.warns(LinAlgWarning):
        assert a @ farsolve.solve(iter(a), b, here=True) == pytest.approx(b)
    with pytest.raises(np.linalg.LinAlgError):
        farsolve.solve(iter(a.astype(np.float32)), b, here=True)


@pytest.mark.parametrize("a, single", [(A, np.float32), (A + 1j * A[::-1].T, np.complex64)])
def test_a_first_block_in_single_precision_rounds_no_later_one(a: np.ndarray, single: type) -> None:
    blocks = [a[:7].astype(single), a[7:]]
    assert np.vstack(blocks) @ farsolve.solve(iter(blocks), B, here=True) == pytest.approx(B, abs=1e-11)


def test_few_trustworthy_digits_are_a_warning() -> None:
    with pytest.warns(LinAlgWarning):
        farsolve.solve(hilbert(10), np.ones(10), here=True)


@pytest.mark.parametrize("a, b, options, said", [
    (A, B[1:], {}, "wrong length"),
    (A * np.nan, B, {}, "row 0"),
    (lambda: [A[:30]], B, {}, "end after 30 rows"),
    (A, B, {"id": "one"}, "makes no job"),
    (A, None, {}, "needs A and b"),
])
def test_bad_input_is_a_value_error(a: object, b: object, options: dict[str, str], said: str) -> None:
    with pytest.raises(ValueError, match=said):
        farsolve.solve(a, b, here=True, **options)


def test_an_array_that_changes_while_it_is_read_is_refused() -> None:
    class Drifting:
        shape, dtype, reads = A.shape, A.dtype, 0

        def __getitem__(self, rows: slice) -> np.ndarray:
            self.reads += 1
            return A[rows] + self.reads

    with pytest.raises(farsolve.InvalidInput, match="A changed"):
        farsolve.solve(Drifting(), B, here=True)
