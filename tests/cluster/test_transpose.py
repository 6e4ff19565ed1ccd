"""Transposed systems on a stored matrix, from the command line and Python. numpy checks every x."""

from pathlib import Path

import farsolve
import numpy as np
import pytest
from common import BAD_INPUT, TAKEN, Example, new_id

from farsolve_lab import Cluster, Json, System
from farsolve_lab.system import EPSILON, Array

ON_ALL_SITES = 32  # a panel width


def test_an_adjoint_problem_reuses_the_matrix_and_its_factors(
        cluster: Cluster, example: Example, scratch: Path) -> None:
    system = example("dam", 400)
    first = cluster.solve(system, panel_width=ON_ALL_SITES)
    adjoint = System.of(scratch, np.load(system.a).T, np.random.default_rng(1).standard_normal((400, 9)))
    job = cluster.ask("solve", adjoint.b, matrix_of=first["id"], transpose=True, output=adjoint.x)
    errors = adjoint.check()
    assert errors.componentwise < 1e-14 and job["backward_error"] <= errors.bound
    assert (job["transpose"], job["conjugate"]) == (True, False)
    assert [attempt["reused_factors"] for attempt in job["attempts"]] == [True]

    cluster.ask("solve", system.b, matrix_of=job["id"], output=system.x)
    system.check()


def in_mixed_units(name: str) -> tuple[Array, Array]:
    """The equations' matrix, and their loads."""
    if name == "diagonal":
        return np.diag([1e-170, 1e170]), np.array([1e-170, 1e170])
    if name == "extreme":
        return np.array([[1.7e308, 1.7e308], [5e-324, -5e-324]]), np.array([1.0, 0])
    n, random = 8 if name == "kernel" else 150, np.random.default_rng(1)
    if name == "kernel":
        units = np.where(np.isin(np.arange(n), [0, 2]), 1, 1e-20)
        return units[:, None] * np.exp(-3.0 * (np.arange(n)[:, None] - np.arange(n)) ** 2), np.eye(n)[3]
    a = 4 * np.eye(n) - np.eye(n, k=1) - np.eye(n, k=-1)
    if name == "one-large":
        a[n // 2] *= 1e20
        return a, a @ np.ones(n)
    a = a * np.exp(1j * random.standard_normal((n, n))) * 10 ** random.uniform(-40, 40, (n, 1))
    return a, a @ random.standard_normal((n, 20))


def check_report(system: System, job: Json) -> None:
    errors = system.check()
    assert job["backward_error"] == pytest.approx(errors.normwise, abs=4 * EPSILON)
    assert errors.guarded - 4 * EPSILON <= job["componentwise_error"] <= errors.bound


@pytest.mark.parametrize("method", ["dense", "low-rank"])
@pytest.mark.parametrize("name", ["kernel", "diagonal", "extreme", "one-large", "complex"])
def test_equations_in_mixed_units_fare_as_if_uploaded_as_they_stand(
        cluster: Cluster, scratch: Path, name: str, method: str) -> None:
    a, b = in_mixed_units(name)
    system, stored = System.of(scratch / "direct", a, b), System.of(scratch / "stored", a.conj().T.copy(), b)
    direct = cluster.solve(system, method=method)
    first = cluster.ask("solve", stored.a, stored.b, output=system.x, method=method, transpose=True,
                        conjugate=True)
    check_report(system, first)
    assert 0.1 < first["condition_estimate"] / direct["condition_estimate"] < 10

    again = cluster.ask("solve", stored.b, matrix_of=first["id"], output=system.x, transpose=True,
                        conjugate=True)
    check_report(system, again)
    plain = cluster.run("solve", stored.b, matrix_of=first["id"], output=stored.x, json=True)
    if plain.code == 0:  # now it is the unknowns that have mixed units
        stored.check()


def test_an_id_is_bound_to_the_transposition(cluster: Cluster, example: Example) -> None:
    system = example("complex-random", 60)
    job = cluster.submit(system, transpose=True)
    assert cluster.submit(system, id=job["id"], transpose=True, precision="fp64")["transpose"]
    for both in (False, True):
        other = cluster.run("submit", system.a, system.b, id=job["id"], transpose=both, conjugate=both)
        assert other.code == TAKEN
    assert cluster.run("submit", system.a, system.b, conjugate=True).code == BAD_INPUT
    assert "A^T x = b" in cluster.run("status", job["id"]).stdout


@pytest.mark.usefixtures("configured")
def test_python_solves_with_the_transpose_and_the_conjugate_transpose() -> None:
    random = np.random.default_rng(1)
    a = random.standard_normal((90, 90)) + 1j * random.standard_normal((90, 90))
    b = random.standard_normal(90) + 1j * random.standard_normal(90)
    job = farsolve.submit(a, b, id=new_id(), transpose=True, panel_width=8)
    np.testing.assert_allclose(a.T @ job.result(), b)
    np.testing.assert_allclose(a.conj().T @ job.solve(b, transpose=True, conjugate=True), b)
    np.testing.assert_allclose(a.real.T @ farsolve.solve(a.real, b, transpose=True, conjugate=True), b)
    with pytest.raises(farsolve.IdTaken):
        farsolve.submit(a, b, id=job.id)
    with pytest.raises(farsolve.InvalidInput):
        job.solve(b, conjugate=True)
