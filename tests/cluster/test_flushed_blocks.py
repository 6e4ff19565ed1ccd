"""What a flush has confirmed outlives a minority of the disks, though its sender has left."""

import c_library as c
import numpy as np
import pytest
from common import NewCluster

from farsolve_lab import issued

N = 500


def test_flushed_columns_outlive_three_disks_of_eight_at_once(new_cluster: NewCluster,
                                                              monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = new_cluster(workers=8)
    monkeypatch.setenv("FARSOLVE_CONFIG", str(cluster.config))
    a, b = np.hsplit(np.random.default_rng(1).standard_normal((N, N + 1)), [N])
    first, second = (c.Job("job", N, c.REAL, run=issued("job")) for _ in range(2))
    first.put(0, 0, a[:, :N // 2])
    first.flush()
    cluster.wipe("worker2", "worker3", "worker4")
    second.put(0, N // 2, a[:, N // 2:])
    np.testing.assert_allclose(a @ second.solve(b), b, rtol=0, atol=1e-9)


def test_a_callbacks_flushed_matrix_outlives_them_too(new_cluster: NewCluster,
                                                      monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = new_cluster(workers=8, settings={"defer_parity_from_n": 0})
    monkeypatch.setenv("FARSOLVE_CONFIG", str(cluster.config))
    a, b = np.hsplit(np.random.default_rng(1).standard_normal((N, N + 1)), [N])
    sender, committer = (c.Job("job", N, c.REAL, run=issued("job")) for _ in range(2))
    sender.fill_from(a)
    sender.close()
    cluster.wipe("worker2", "worker3", "worker4")
    np.testing.assert_allclose(a @ committer.solve(b), b, rtol=0, atol=1e-9)
