"""Complex systems, from file to answer and through faults. numpy checks every x."""

from pathlib import Path

import numpy as np
import pytest
from common import Example, NewTrial

from farsolve_lab import Cluster, Json, System, holds, issued
from farsolve_lab.system import Array

N = 211
ON_ALL_SITES = 32  # a panel width


def gaussian(*shape: int, seed: int = 1) -> Array:
    """Its entries are exact in single precision too."""
    real, imaginary = np.random.default_rng(seed).standard_normal((2, *shape), np.float32)
    return (real + 1j * imaginary).astype(np.complex128)


A, B = gaussian(N, N), gaussian(N, 3, seed=2)


def solve(cluster: Cluster, system: System, **options: object) -> Json:
    job = cluster.solve(system, panel_width=ON_ALL_SITES, **options)
    check_beside_numpy(system)
    return job


def check_beside_numpy(system: System) -> None:
    a, b = (np.load(file) for file in (system.a, system.b))
    dtype = np.result_type(a, b, np.float64)
    expected, x = np.linalg.solve(a.astype(dtype), b.astype(dtype)), np.load(system.x)
    assert (x.dtype, x.shape) == (expected.dtype, expected.shape)
    np.testing.assert_allclose(x, expected, rtol=0, atol=1e-10 * np.abs(expected).max())


@pytest.mark.parametrize("precision, factors", [("auto", "fp32"), ("fp64", "fp64")])
@pytest.mark.parametrize("b", [B[:, 0], B, gaussian(N, 20, seed=3)], ids=["vector", "few", "many"])
def test_a_complex_system_is_solved_at_the_first_attempt(
        cluster: Cluster, scratch: Path, precision: str, factors: str, b: Array) -> None:
    job = solve(cluster, System.of(scratch, A, b), precision=precision)
    assert (job["dtype"], job["matrix_dtype"]) == ("complex128", "complex128")
    assert [attempt["precision"] for attempt in job["attempts"]] == [factors]
    assert 0.1 < job["condition_estimate"] / np.linalg.cond(A, 1).real < 10


def test_every_layout_of_one_matrix_is_the_same_job(cluster: Cluster, scratch: Path) -> None:
    first = solve(cluster, System.of(scratch, A, B))
    for dtype, order in [("<c16", "F"), (">c16", "C"), ("<c8", "C"), (">c8", "F")]:
        a, b = (np.asfortranarray(array) if order == "F" else array for array in (A, B))
        again = solve(cluster, System.of(scratch, a.astype(dtype), b.astype(dtype)), id=first["id"])
        assert again["result_sha256"] == first["result_sha256"]


@pytest.mark.parametrize("a, b", [(A.real, B), (A, B.real)], ids=["real matrix", "real loads"])
def test_real_and_complex_mix_in_a_system_and_in_its_later_load_cases(
        cluster: Cluster, scratch: Path, a: Array, b: Array) -> None:
    first = solve(cluster, System.of(scratch, a, b))
    assert (first["dtype"], first["matrix_dtype"]) == ("complex128", a.dtype.name)
    for loads in (B.imag[:, 0], B[:, 1], 1j * B.real):
        system = System.of(scratch, a, loads)
        job = cluster.finish(cluster.ask("submit", system.b, matrix_of=first["id"])["id"], system)
        check_beside_numpy(system)
        assert [attempt["reused_factors"] for attempt in job["attempts"]] == [True]


def test_equal_bytes_of_another_dtype_are_different_data(cluster: Cluster, scratch: Path) -> None:
    job_id = cluster.submit(System.of(scratch, A.real, B))["id"]
    for a, b in [(A.real, B.view(np.float64)), (A.real.astype(complex), B)]:
        other = System.of(scratch, a, b)
        assert cluster.run("submit", other.a, other.b, id=job_id).code == 4


def test_a_nan_in_an_imaginary_part_is_refused_with_its_place(cluster: Cluster, scratch: Path) -> None:
    a = A.copy()
    a.imag[150, 7] = np.nan
    system = System.of(scratch, a, B)
    refusal = cluster.run("submit", system.a, system.b)
    assert refusal.code == 2 and "row 150, column 7" in refusal.stderr


def test_the_service_refuses_dtypes_that_do_not_fit(cluster: Cluster) -> None:
    for document in ({"dtype": "complex64"}, {"dtype": "float64", "matrix_dtype": "complex128"}):
        assert cluster.request("PUT", "/v1/jobs/unfit", {"n": 4, **document}).status == 400
    assert cluster.request("PUT", "/v1/jobs/unfit", {"n": 4, "dtype": "complex128"}).status == 200
    as_real = cluster.request("POST", "/v1/jobs/unfit/commit", {"n": 4, "rhs_parts": ["0" * 64]})
    assert as_real.status == 400 and "for a complex128 one" in as_real.json["message"]
    cluster.ask("delete", "unfit")


def test_a_part_of_a_large_complex_matrix_has_fewer_rows(cluster: Cluster) -> None:
    rows = [cluster.ask("rows", n=150_000, share="0/4", dtype=dtype)["rows_per_part"]
            for dtype in ("float64", "complex128")]
    assert rows == [13, 6]


def test_several_machines_generate_a_helmholtz_model_and_check_its_answer(
        cluster: Cluster, example: Example) -> None:
    n, system = 700, example("helmholtz", 700)
    for share in ("0/2", "1/2"):
        cluster.ask("upload", id="helmholtz-in-shares", n=n, example="helmholtz", share=share,
                    run=issued("helmholtz-in-shares"))
    cluster.ask("commit", "helmholtz-in-shares", system.b, run=issued("helmholtz-in-shares"))
    cluster.finish("helmholtz-in-shares", system)
    check_beside_numpy(system)
    assert cluster.ask("example", "helmholtz", n, check=system.x)["passed"]
    np.save(system.x, np.load(system.x).conj())
    assert cluster.run("example", "helmholtz", n, check=system.x).code == 1


@pytest.mark.wan
def test_a_complex_job_survives_a_kill_and_then_a_site_cut_in_one_attempt(
        new_trial: NewTrial) -> None:
    """A random matrix, since a replay that rounds differently ruins its factors."""
    trial = new_trial("complex-random")
    with trial.busy() as job:
        victim = job["coordinator"]
        trial.cluster.kill(victim)
        holds.hold("running", job["steps"] - 1)
        trial.watch("running", lambda job: bool(job.get("recoveries")))
        site = next(site for site in trial.cluster.sites() if victim not in trial.cluster.workers(site))
        trial.cluster.cut(site)
    with trial.faults.during("cut", [site], trial.cluster.workers(site)):
        outcome = trial.outcome("running")
    assert (outcome["state"], len(outcome["attempts"])) == ("solved", 1)
    assert len(outcome["recoveries"]) >= 2, outcome["recoveries"]
    trial.cluster.heal()
    trial.verify(left_down=[victim])


def test_a_complex_job_restores_lost_tiles_from_a_snapshot(new_trial: NewTrial) -> None:
    trial = new_trial("helmholtz", settings={"max_lost_work_s": 10})
    victims = ["worker1", "worker4", "worker6"]
    with trial.busy(steps=500, fraction=0.7):
        trial.cluster.wipe(*victims)
    outcome = trial.outcome("running")
    assert sum(recovery["restored_tiles"] for recovery in outcome["recoveries"]) > 0, outcome["recoveries"]
    assert (outcome["state"], len(outcome["attempts"])) == ("solved", 1)
    trial.verify(left_down=victims, max_lost_work_s=10)
