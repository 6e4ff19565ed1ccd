"""A verdict does not depend on the units of the equations or the unknowns."""

from pathlib import Path

import numpy as np
import pytest
from common import Example, NewCluster

from farsolve_lab import Cluster, System
from farsolve_lab.system import EPSILON, Array

N, TIES = 300, 12


def with_ties(model: System) -> tuple[Array, Array]:
    """Lagrange multipliers hold pairs of unknowns in a fixed ratio."""
    a, b = np.pad(np.load(model.a), (0, TIES)), np.pad(np.load(model.b), (0, TIES))
    for k in range(TIES):
        for j, weight in ((4 * k, 1), (4 * k + N // 2, -0.7)):
            a[N + k, j] = a[j, N + k] = weight
    return a, b


def in_other_units(folder: Path, a: Array, b: Array, transpose: bool) -> tuple[System, Array]:
    """Rows and columns are scaled over forty orders of magnitude. Also returns the unknowns' units."""
    rows, columns = 10 ** np.random.default_rng(1).uniform(-20, 20, (2, len(b)))
    scaled = rows[:, None] * a * columns
    return System.of(folder, scaled.T.copy() if transpose else scaled, rows * b), columns


def check(a: Array, b: Array, x: Array) -> None:
    """In the model's own units, by the rule of 1% as it stands there, and against LAPACK's x."""
    residual, largest, sizes = np.abs(b - a @ x), np.abs(a).max(axis=1), np.abs(a[:N]).max(axis=0)
    assert (residual <= 100 * len(b) * EPSILON * (np.abs(a) @ np.abs(x) + np.abs(b))).all()
    assert (residual / largest).max() <= 0.01 * (np.abs(b) / largest).max()
    wanted = np.linalg.solve(a, b)
    assert np.abs(sizes * (x - wanted)).max() <= 1e-8 * np.abs(sizes * wanted).max()


@pytest.mark.parametrize("transpose", [False, True])
@pytest.mark.parametrize("method", ["dense", "low-rank"])
def test_a_constrained_model_is_solved_in_any_units(cluster: Cluster, example: Example, scratch: Path,
                                                    method: str, transpose: bool) -> None:
    a, b = with_ties(example("bridge", N))
    system, units = in_other_units(scratch, a, b, transpose)
    job = cluster.ask("solve", system.a, system.b, "-o", system.x, method=method, transpose=transpose)
    assert "units may be to blame" in " ".join(each["detail"] for each in job["attempts"])
    assert job["attempts"][-1]["unit_free"] and "rounding noise" in job["warning"]
    check(a, b, np.load(system.x) * units)

    np.save(system.b, 3 * np.load(system.b))
    again = cluster.ask("solve", system.b, matrix_of=job["id"], transpose=transpose, output=system.x)
    assert again["attempts"][0]["reused_factors"]
    check(a, 3 * b, np.load(system.x) * units)


@pytest.mark.parametrize("transpose", [False, True])
@pytest.mark.parametrize("method", ["dense", "low-rank"])
def test_a_floating_body_is_refused_in_any_units(cluster: Cluster, example: Example, scratch: Path,
                                                 method: str, transpose: bool) -> None:
    body = example("unsupported-balanced", N)
    system, _ = in_other_units(scratch, np.load(body.a), np.load(body.b), transpose)
    reply = cluster.run("solve", system.a, system.b, "-o", system.x, json=True, method=method,
                        transpose=transpose)
    assert reply.code == 1 and "free to move" in reply.json["reason"] and not system.x.exists()


@pytest.mark.wan
def test_unit_free_scales_are_found_again_after_everything_restarts(new_cluster: NewCluster, example: Example,
                                                                    scratch: Path) -> None:
    cluster = new_cluster(rtt_ms=30)
    a, b = with_ties(example("bridge", N))
    for slower in (1, 4, 16):  # if a job ends between two polls, the fault needs a longer one
        cluster.shape(rtt_ms=30 * slower)
        system, units = in_other_units(scratch, slower * a, slower * b, transpose=False)
        job_id = f"job{slower}"
        cluster.submit(system, id=job_id, precision="fp64", panel_width=8)
        job = cluster.watch(job_id, lambda job: len(job["attempts"]) > 1 and job["step"] > 0)
        if job["state"] != "solved":
            break
    assert job["state"] == "running", "the job ended before the fault"
    cluster.restart(*(node.name for node in cluster.nodes()))
    assert [each["outcome"] for each in cluster.ask("wait", job_id)["attempts"]] == ["singular", "solved"]
    cluster.ask("result", job_id, "-o", system.x)
    check(a, b, np.load(system.x) * units)
