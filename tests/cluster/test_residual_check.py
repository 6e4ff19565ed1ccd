"""The numpy check that every other test relies on can fail."""

from pathlib import Path

import numpy as np
import pytest

from farsolve_lab import System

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
