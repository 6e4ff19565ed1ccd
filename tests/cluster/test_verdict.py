"""Whether x is determined, on a real cluster. The unit tests have thousands of systems."""

from pathlib import Path

import numpy as np
import pytest
import scipy.linalg
from common import Example, NewCluster
from threadpoolctl import threadpool_limits

from farsolve_lab import Cluster, Json, System
from farsolve_lab.system import Array


def error_of(a: Array, b: Array, x: Array) -> float:
    """From a residual with eleven more bits. The worst over the right-hand sides."""
    residual = b - a.astype(np.clongdouble) @ x
    with threadpool_limits(1):
        correction = scipy.linalg.lu_solve(scipy.linalg.lu_factor(a), residual.astype(complex))
    return float((np.abs(correction).max(axis=0) / np.abs(x).max(axis=0)).max())


def unit_loads_and_patch_tests(a: Array, count: int) -> tuple[Array, Array]:
    """The loads, and the x of their second half. That is exact, since halving rounds nothing."""
    units = np.eye(len(a))[:, np.linspace(0, len(a) - 1, count).astype(int)]
    return np.c_[units, a[:, units.argmax(axis=0)] / 2], units / 2


def check_loads(job: Json, a: Array, loads: Array, patches: Array, x: Array) -> None:
    count = patches.shape[1]
    assert len(job["attempts"]) == 1 and not job["warning"], job
    error = max(error_of(a, loads[:, :count], x[:, :count]), 2 * np.abs(x[:, count:] - patches).max())
    assert error <= job["forward_error_estimate"] <= 1e-6


@pytest.mark.parametrize("method", ["dense", "low-rank"])
@pytest.mark.parametrize("family, factor, transpose", [("dam", 1, False), ("bridge", 1 + 1j, False),
                                                       ("thin-walled", 1, False), ("dam", 1 + 1j, True)])
def test_unit_loads_and_patch_tests_in_si_units_are_solved_by_the_first_factors(
        cluster: Cluster, example: Example, scratch: Path, family: str, factor: complex, transpose: bool,
        method: str) -> None:
    a = factor * np.load(example(family, 900).a)
    loads, patches = unit_loads_and_patch_tests(a, 10)
    system = System.of(scratch, a.T.copy() if transpose else a, loads)
    job = cluster.ask("solve", system.a, system.b, output=system.x, method=method, transpose=transpose)
    check_loads(job, a, loads, patches, np.load(system.x))
    later = cluster.ask("solve", system.b, output=system.x, matrix_of=job["id"], transpose=transpose)
    check_loads(later, a, loads, patches, np.load(system.x))
    assert later["attempts"][0]["reused_factors"]


def test_helpers_reach_the_same_verdict(new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster = new_cluster(rtt_ms=0, settings={"batch_bytes": 4 * 8 * 3000})
    a = np.load(example("dam", 3000).a)
    loads, patches = unit_loads_and_patch_tests(a, 12)
    system = System.of(scratch, a, loads)
    job = cluster.ask("solve", system.a, system.b, output=system.x, method="low-rank")
    check_loads(job, a, loads, patches, np.load(system.x))
    assert "batches of right-hand sides" in cluster.run("logs", job["id"]).stdout

    coarse = ("solve", system.b, "-o", system.x, "--matrix-of", job["id"], "--entry-error", "1e-9", "--json",
              "--method", "low-rank")
    assert "not determined" in cluster.run(*coarse).json["attempts"][0]["detail"]
    np.save(scratch / "scales.npy", 1 / np.abs(a).max(axis=0))
    assert "far under its stated scales" in cluster.run(*coarse, scales=scratch / "scales.npy").json["reason"]
    np.save(system.b, loads[:, :12])
    assert cluster.run(*coarse, scales=scratch / "scales.npy").code == 0


def test_many_workers_read_b_and_store_x_in_blocks_that_cut_rows(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    """The scales follow b in its last block, and the transpose has no certificate to begin with."""
    cluster = new_cluster(workers=8, rtt_ms=0, settings={"batch_bytes": 2_000_000, "fine_copy": 2})
    a = np.load(example("conductors", 4000).a)
    b = np.random.default_rng(1).standard_normal((4000, 135, 2)).view(complex)[..., 0]
    system = System.of(scratch, a, b)
    np.save(scratch / "scales.npy", np.ones(4000))
    first = cluster.ask("solve", system.a, system.b, output=system.x, method="low-rank",
                        scales=scratch / "scales.npy")
    answers = [(first, a, np.load(system.x))]
    later = cluster.ask("solve", system.b, "--transpose", output=system.x, method="low-rank",
                        matrix_of=first["id"])
    for job, matrix, x in (*answers, (later, a.T, np.load(system.x))):
        assert (np.abs(b - matrix @ x) / (np.abs(matrix) @ np.abs(x) + np.abs(b))).max() < 1e-14
        assert "Other workers have stored x, in 2 blocks" in cluster.run("logs", job["id"]).stdout


@pytest.mark.parametrize("transpose", [False, True])
@pytest.mark.parametrize("family", ["unsupported-balanced", "unsupported-unbalanced"])
def test_a_floating_body_is_refused_in_single_precision_and_with_a_stated_error(
        cluster: Cluster, example: Example, scratch: Path, family: str, transpose: bool) -> None:
    body = example(family, 300)
    a = np.load(body.a).T.copy() if transpose else np.load(body.a)
    noisy = a * (1 + 1e-6 * np.random.default_rng(1).standard_normal(a.shape))
    for matrix, error in ((a.astype("f4"), None), (noisy, 1e-6)):
        system = System.of(scratch, matrix, np.load(body.b))
        first = cluster.run("solve", system.a, system.b, output=system.x, json=True, transpose=transpose,
                            entry_error=error)
        later = cluster.run("solve", system.b, output=system.x, json=True, transpose=transpose,
                            matrix_of=first.json["id"])
        for reply in (first, later):
            assert reply.code == 1 and reply.json["attempts"][-1]["outcome"] == "undetermined"
            assert "missing supports" in reply.json["reason"] and not system.x.exists()


def test_an_x_that_rounding_decides_is_refused_unless_the_entries_are_exact(cluster: Cluster,
                                                                            scratch: Path) -> None:
    system = System.of(scratch, np.array([[1, 2.0**-60], [1, -2.0**-60]]), np.ones(2))
    reply = cluster.run("solve", system.a, system.b, output=system.x, json=True)
    assert reply.code == 1 and "--scales" in reply.json["reason"] and "free to" not in reply.json["reason"]
    cluster.ask("solve", system.a, system.b, output=system.x, entry_error="0")
    assert list(np.load(system.x)) == [1, 0]
