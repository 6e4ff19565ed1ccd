"""The checks that every other test relies on, numpy's and `example --check`, can fail."""

from pathlib import Path

import numpy as np
import pytest

from farsolve_lab import System, farsolve
from farsolve_lab.system import Array

N = 2100  # more than one slab


@pytest.mark.parametrize("damage", [1e-3, np.nan, np.inf])
def test_one_wrong_entry_in_one_column_fails(scratch: Path, damage: float) -> None:
    random = np.random.default_rng(1)
    a, x = random.standard_normal((N, N)), random.standard_normal((N, 3))
    x[:, 0] = 0
    system = System.of(scratch, np.asfortranarray(a), a @ x)
    np.save(system.x, x)
    system.check()

    x[-1, 2] += damage
    np.save(system.x, x)
    with pytest.raises(AssertionError, match="wrong answer"):
        system.check()


def verdicts(system: System, name: str, x: Array) -> list[bool]:
    """Of both checks. The system has the example's matrix."""
    np.save(system.x, x)
    code = farsolve("example", name, len(x), check=system.x, rhs=system.b).code
    assert code in (0, 1)
    try:
        system.check()
    except AssertionError:
        return [code == 0, False]
    return [code == 0, True]


def test_unknowns_in_small_units_excuse_no_nonsense(scratch: Path) -> None:
    system = System.example(scratch, "bridge", 1500)
    a = np.load(system.a)
    x, traction = np.linalg.solve(a, np.load(system.b)), np.abs(a).max(axis=0) < 1e-5
    assert all(verdicts(system, "bridge", x))
    noise = np.random.default_rng(0).standard_normal(len(x))
    for wrong in (np.where(traction, x, 0), np.where(traction, 1e30 * noise, 0),
                  np.where(traction, x, x * (1 + 1e-6 * noise))):
        assert not any(verdicts(system, "bridge", wrong))
        assert system.errors().normwise <= system.errors().bound


def test_a_huge_x_with_a_tiny_backward_error_fails(scratch: Path) -> None:
    system = System.example(scratch, "hilbert", 40)
    np.save(system.b, np.random.default_rng(0).standard_normal(40))
    assert not any(verdicts(system, "hilbert", np.linalg.solve(np.load(system.a), np.load(system.b))))
    assert system.errors().componentwise <= system.errors().bound


@pytest.mark.parametrize("stray, passes", [(1e-17, True), (1e-13, False)])
def test_only_rounding_noise_may_stand_for_zero(scratch: Path, stray: float, passes: bool) -> None:
    system = System.example(scratch, "permutation", 3)
    np.save(system.b, np.load(system.a)[:, 0])
    assert verdicts(system, "permutation", np.array([1, stray, 0])) == [passes, passes]


def test_no_load_allows_only_zero(scratch: Path) -> None:
    system = System.example(scratch, "random", 20)
    np.save(system.b, np.zeros(20))
    assert all(verdicts(system, "random", np.zeros(20)))
    assert not any(verdicts(system, "random", np.full(20, 1e-300)))
