"""Calls of the Python package that meet a job in an unusual state."""

import farsolve
import numpy as np
import pytest
from common import new_id


def test_a_load_case_can_be_repeated_after_its_base_is_deleted(configured):
    base, name = farsolve.submit(2 * np.eye(3), np.ones(3)), new_id()
    base.wait()
    assert base.solve([2., 4, 6], id=name).tolist() == [1, 2, 3]
    base.delete()
    assert base.solve([2., 4, 6], id=name).tolist() == [1, 2, 3]
    with pytest.raises(farsolve.NoSuchJob):
        base.solve([2., 4, 6], id=new_id())


def test_a_status_may_not_know_its_matrix(configured):
    """A worker sends null if the voters fail between its two reads."""
    document = farsolve.submit(2 * np.eye(3), np.ones(3)).status().document
    assert farsolve.Status.of(document | {"matrix": None}).n == 3
