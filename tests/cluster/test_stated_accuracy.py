"""Scales, the entries' error and their type reach the job, are checked, and belong to its input."""

from pathlib import Path

import h5py
import netCDF4
import numpy as np
import pytest

import farsolve
from farsolve_lab import Cluster, System, issued
from farsolve_lab.system import Array

N, SINGLE, DOUBLE = 40, 2.0**-23, 2.0**-52


@pytest.fixture
def system(scratch: Path) -> System:
    random = np.random.default_rng(1)
    np.save(scratch / "scales.npy", random.uniform(1, 8, N))
    return System.of(scratch, random.standard_normal((N, N)) + 9 * np.eye(N), random.standard_normal((N, 3)))


@pytest.mark.parametrize("loads", [3, 26_214])  # with the second, the scales straddle two parts
@pytest.mark.parametrize("factor", [1, 1j])
def test_scales_travel_behind_b_and_a_load_case_inherits_them(
        cluster: Cluster, system: System, scratch: Path, loads: int, factor: complex) -> None:
    b = factor * np.random.default_rng(2).standard_normal((N, loads))
    np.save(system.b, b)
    job = cluster.ask("solve", system.a, system.b, output=system.x, scales=scratch / "scales.npy",
                      entry_error=1e-9)
    assert np.allclose(np.load(system.a) @ np.load(system.x), b)
    later = cluster.ask("solve", system.b, output=system.x, matrix_of=job["id"])
    again = cluster.ask("solve", system.b, output=system.x, matrix_of=job["id"], id=later["id"])
    assert np.allclose(np.load(system.a) @ np.load(system.x), b)
    for each in job, later, again:
        assert each["scales"] and each["entry_error"] == 1e-9
    assert not cluster.ask("solve", system.b, output=system.x, matrix_of=job["id"], transpose=True)["scales"]


def test_other_scales_or_another_error_are_other_data(
        cluster: Cluster, system: System, scratch: Path) -> None:
    stated: dict[str, object] = {"scales": scratch / "scales.npy", "entry_error": 1e-9}
    job = cluster.ask("submit", system.a, system.b, **stated)
    np.save(scratch / "other.npy", np.ones(N))
    assert cluster.run("submit", system.a, system.b, id=job["id"], **stated).code == 0
    for other in (stated | {"entry_error": None}, stated | {"scales": None}, stated | {"entry_error": 1e-8},
                  stated | {"scales": scratch / "other.npy"}):
        assert cluster.run("submit", system.a, system.b, id=job["id"], **other).code == 4, other


@pytest.mark.parametrize("scales", [np.ones(N + 1), np.ones((N, 2)), np.zeros(N), -np.ones(N),
                                    np.full(N, np.nan), np.full(N, np.inf), np.full(N, 1j)])
def test_bad_scales_are_refused(cluster: Cluster, system: System, scratch: Path, scales: Array) -> None:
    np.save(scratch / "scales.npy", scales)
    reply = cluster.run("submit", system.a, system.b, scales=scratch / "scales.npy")
    assert reply.code == 2 and "scale" in reply.stderr


@pytest.mark.parametrize("error", ["-1e-6", "1", "nan", "inf", "small"])
def test_a_bad_entry_error_is_refused(cluster: Cluster, system: System, error: str) -> None:
    reply = cluster.run("submit", system.a, system.b, f"--entry-error={error}")
    assert reply.code == 2 and "entry" in reply.stderr


def test_single_precision_is_known_however_the_matrix_comes(
        cluster: Cluster, system: System, scratch: Path) -> None:
    assert cluster.ask("submit", system.a, system.b)["entry_error"] == DOUBLE
    single = np.load(system.a).astype("f4")
    np.save(system.a, single)
    with h5py.File(scratch / "A.h5", "w") as file:
        file["A"] = single.astype("c8")
    assert cluster.ask("submit", f"{scratch}/A.h5:order=C", system.b)["entry_error"] == SINGLE
    job = cluster.ask("submit", system.a, system.b)
    assert job["entry_error"] == cluster.ask("submit", system.b, matrix_of=job["id"])["entry_error"] == SINGLE

    shared = job["id"] + "-shared"
    for first, rows in (0, single[:N // 2]), (N // 2, single[N // 2:].astype("f8")):
        np.save(scratch / "rows.npy", rows)
        cluster.ask("upload", scratch / "rows.npy", id=shared, n=N, first_row=first, run=issued(shared))
    assert cluster.ask("commit", shared, system.b, scales=scratch / "scales.npy",
                       run=issued(shared))["entry_error"] == SINGLE


@pytest.mark.parametrize("name", ["A.csv:order=C", "A.mtx", "A.h5:order=C", "A.nc:order=C"])
@pytest.mark.parametrize("support", [0, 1])
def test_the_rounding_of_text_and_of_packing_does_not_hold_a_floating_body(
        cluster: Cluster, system: System, scratch: Path, name: str, support: float) -> None:
    a = np.random.default_rng(3).uniform(-1, 0, (N, N)) / N
    a += np.diag(support - a.sum(axis=1))
    np.savetxt(scratch / "A.csv", a, "%.7e", ",")
    np.savetxt(scratch / "A.mtx", a.T.ravel(), "%.8f", comments="",
               header=f"%%MatrixMarket matrix array real general\n{N} {N}")
    with netCDF4.Dataset(scratch / "A.nc", "w") as file:
        packed = file.createVariable("A", "i4", [file.createDimension(side, N) for side in "ij"])
        packed.scale_factor = abs(a).max() / 2e9
        packed[:] = a
    with h5py.File(scratch / "A.h5", "w") as file:
        file.create_dataset("A", data=a, scaleoffset=9)
    np.save(system.b, a @ np.arange(N))
    reply = cluster.run("solve", f"{scratch}/{name}", system.b, output=system.x)
    if support:
        assert reply.code == 0 and np.allclose(np.load(system.x), np.arange(N), atol=1e-4)
    else:
        assert reply.code == 1 and "not determined" in reply.stdout + reply.stderr


@pytest.mark.usefixtures("configured")
def test_half_precision_never_passes_for_single(cluster: Cluster, system: System, scratch: Path) -> None:
    half, b = np.load(system.a).astype("f2"), np.load(system.b)
    with h5py.File(scratch / "A.h5", "w") as file:
        file["real"], file["complex"] = half, np.rec.fromarrays([half, half], names="r,i")
    for name in "real", "complex":
        reply = cluster.run("submit", f"{scratch}/A.h5:{name},order=C", system.b)
        assert reply.code == 2 and "--entry-error" in reply.stderr
    for a in half, iter([half[:1].astype("f4"), half[1:]]):
        with pytest.raises(farsolve.InvalidInput, match="entry_error"):
            farsolve.solve(a, b)


def test_the_estimate_covers_what_single_precision_does_to_x(cluster: Cluster, scratch: Path) -> None:
    """Two rows are nearly alike, and the unknown that feels it has a small column."""
    random = np.random.default_rng(3)
    for gap in 5e-5, 1e-4, 2e-4:
        a = np.eye(600) - random.uniform(0.9, 1, (600, 600)) / 700
        a[1] = 0.7 * a[0] + gap * a[1]
        system = System.of(scratch, a.astype("f4"), a.sum(axis=1))
        job = cluster.ask("solve", system.a, system.b, output=system.x)
        assert np.abs(np.load(system.x) - 1).max() <= job["forward_error_estimate"], gap


@pytest.mark.parametrize("name", ["A.csv:order=C", "single.npy", "four-decimals.npy"])
def test_a_rounding_that_only_the_numbers_show_does_not_hold_a_floating_body(
        cluster: Cluster, system: System, scratch: Path, name: str) -> None:
    a = np.random.default_rng(3).uniform(-1, 0, (N, N))
    for support in N, 0:
        a += np.diag(support - a.sum(axis=1))
        np.savetxt(scratch / "A.csv", a / N, "%.3f", ",")
        np.save(scratch / "single.npy", (a / N).astype("f4").astype("f8"))
        np.save(scratch / "four-decimals.npy", (a / N).round(4))
        np.save(system.b, a @ np.arange(N) / N)
        reply = cluster.run("solve", f"{scratch}/{name}", system.b, output=system.x, json=True)
        if support:
            assert reply.code == 0 and np.allclose(np.load(system.x), np.arange(N), atol=0.2)
    assert reply.code == 1 and "seem to have been rounded" in reply.json["reason"]
    assert cluster.run("solve", system.b, output=system.x, matrix_of=reply.json["id"]).code == 1
    cluster.ask("solve", system.b, output=system.x, matrix_of=reply.json["id"], entry_error=2e-16)
