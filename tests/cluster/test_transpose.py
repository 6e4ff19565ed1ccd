"""Transposed systems on a stored matrix, from the command line and Python. numpy checks every x."""

from pathlib import Path

import farsolve
import numpy as np
import pytest
from common import BAD_INPUT, TAKEN, Example, new_id

from farsolve_lab import Cluster, System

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
