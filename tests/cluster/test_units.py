"""With its scales stated, a verdict does not depend on the units of the equations or the unknowns."""

from pathlib import Path

import numpy as np
import pytest
from common import Example, NewCluster

from farsolve_lab import Cluster, System, holds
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
    """Rows and columns are scaled over forty orders of magnitude. Also returns the unknowns' units.

    Their typical sizes are in scales.npy: in SI units, a traction is 10¹⁰ times a displacement.
    """
    rows, columns = 10 ** np.random.default_rng(1).uniform(-20, 20, (2, len(b)))
    scaled = rows[:, None] * a * columns
    np.save(folder / "scales.npy", np.where(np.abs(a).max(axis=0) < 1e-5, 1e10, 1) / columns)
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
    refusal = cluster.run("solve", system.a, system.b, "-o", system.x, json=True, transpose=transpose)
    assert refusal.code == 1 and "--scales" in refusal.json["reason"]
    job = cluster.ask("solve", system.b, "-o", system.x, matrix_of=refusal.json["id"], method=method,
                      transpose=transpose, scales=scratch / "scales.npy")
    assert len(job["attempts"]) == 1 and not job["warning"]
    check(a, b, np.load(system.x) * units)

    np.save(system.b, 3 * np.load(system.b))
    again = cluster.ask("solve", system.b, matrix_of=job["id"], transpose=transpose, output=system.x)
    assert [each["reused_factors"] for each in again["attempts"]] == [True]
    check(a, 3 * b, np.load(system.x) * units)


@pytest.mark.parametrize("transpose", [False, True])
@pytest.mark.parametrize("method", ["dense", "low-rank"])
def test_a_floating_body_is_refused_in_any_units(cluster: Cluster, example: Example, scratch: Path,
                                                 method: str, transpose: bool) -> None:
    body = example("unsupported-balanced", N)
    system, _ = in_other_units(scratch, np.load(body.a), np.load(body.b), transpose)
    for scales in (None, scratch / "scales.npy"):
        reply = cluster.run("solve", system.a, system.b, "-o", system.x, json=True, method=method,
                            transpose=transpose, scales=scales)
        assert reply.code == 1 and "free to move" in reply.json["reason"] and not system.x.exists()


@pytest.mark.parametrize("transpose", [False, True])
@pytest.mark.parametrize("method", ["dense", "low-rank"])
def test_scales_that_fit_nothing_end_a_job(cluster: Cluster, example: Example, scratch: Path,
                                           method: str, transpose: bool) -> None:
    np.save(scratch / "scales.npy", np.r_[5e-324, 1.7e308, np.logspace(-300, 300, 38)])
    for family in ("zero-row", "zero-column", "random", "subnormal", "near-overflow"):
        system = example(family, 40)
        reply = cluster.run("solve", system.a, system.b, "-o", system.x, json=True, method=method,
                            transpose=transpose, scales=scratch / "scales.npy")
        assert reply.code == 1 and ("all zeros" in reply.json["reason"]) == family.startswith("zero"), family


def test_scales_are_found_again_after_everything_restarts(new_cluster: NewCluster, example: Example,
                                                          scratch: Path) -> None:
    cluster = new_cluster()
    a, b = with_ties(example("bridge", N))
    system, units = in_other_units(scratch, a, b, transpose=False)
    with holds.held("in-scales", 10):
        cluster.submit(system, id="in-scales", precision="fp64", panel_width=8, scales=scratch / "scales.npy")
        assert cluster.watch("in-scales", lambda job: job["step"] > 0)["state"] == "running"
        cluster.restart(*(node.name for node in cluster.nodes()))
    assert [each["outcome"] for each in cluster.ask("wait", "in-scales")["attempts"]] == ["solved"]
    cluster.ask("result", "in-scales", "-o", system.x)
    check(a, b, np.load(system.x) * units)
