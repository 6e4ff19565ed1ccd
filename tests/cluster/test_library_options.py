"""Options reach the job from Python and from C as they do from the command line."""

import time
from pathlib import Path
from typing import Any

import c_library as c
import h5py
import numpy as np
import pytest
from common import new_id

import farsolve
from farsolve_lab import Cluster, System, issued, wait_until

pytestmark = pytest.mark.usefixtures("configured")

N, SINGLE, DOUBLE = 40, 2.0**-23, 2.0**-52
A = np.random.default_rng(1).standard_normal((N, N)) + 20 * np.eye(N)
B, SCALES = np.random.default_rng(2).uniform(1, 8, (2, N))


def test_scales_and_the_entries_error_make_the_command_lines_job(cluster: Cluster, scratch: Path) -> None:
    np.save(file := scratch / "scales.npy", SCALES)
    system = System.of(scratch, A, B)
    job_id = cluster.ask("submit", system.a, system.b, scales=file, entry_error=1e-9)["id"]
    for scales in SCALES, list(SCALES), file:
        assert np.allclose(A @ farsolve.solve(A, B, id=job_id, scales=scales, entry_error=1e-9), B)
    for scales, error in (2 * SCALES, 1e-9), (None, 1e-9), (SCALES, None):
        with pytest.raises(farsolve.IdTaken):
            farsolve.submit(A, B, id=job_id, scales=scales, entry_error=error)

    job, own = c.Job(job_id, N, c.REAL), SCALES.copy()
    job.set("entry_error", "1e-9")
    job.set_scales(own)
    own[:] = 0  # they were copied
    job.put(0, 0, A)
    assert np.allclose(A @ job.solve(B), B)


def test_a_commit_and_a_load_case_take_them_too() -> None:
    client, job_id = farsolve.Client(), new_id()
    client.upload(A, id=job_id, n=N, rows=range(N))
    job = client.commit(job_id, B, scales=SCALES, entry_error=1e-9)
    plain = farsolve.submit(A, B)
    plain.solve(B, id=(later := new_id()), scales=SCALES, entry_error=1e-9)
    for each in job, job.submit(B), farsolve.attach(later):
        assert (each.status().scales, each.status().entry_error) == (True, 1e-9)
    assert (plain.status().scales, plain.status().entry_error) == (False, DOUBLE)


@pytest.mark.parametrize("scales", [np.ones(0), np.ones((N, 2)), np.zeros(N), np.nan * SCALES, 1j * SCALES])
def test_bad_scales_are_refused(scales: Any) -> None:
    with pytest.raises(farsolve.InvalidInput, match="scale"):
        farsolve.solve(A, B, scales=scales)
    with pytest.raises(c.Refusal, match="^2: .*scale"):
        c.Job(new_id(), N, c.REAL).set_scales(scales)


@pytest.mark.parametrize("error", [-1e-6, 1, np.nan])
def test_a_bad_entry_error_is_refused(error: float) -> None:
    with pytest.raises(farsolve.InvalidInput, match="entry_error"):
        farsolve.solve(A, B, entry_error=error)


def test_single_precision_is_known_in_every_form(scratch: Path) -> None:
    single, client, job_id = A.astype("f4"), farsolve.Client(), new_id()
    np.save(scratch / "A.npy", single)
    dataset = h5py.File(scratch / "A.h5", "w").create_dataset("A", data=single)
    forms: list[Any] = [single, single.astype(">c8"), iter(single), scratch / "A.npy", dataset]
    assert [farsolve.submit(a, B).status().entry_error for a in forms] == [SINGLE] * len(forms)
    client.upload(single, id=job_id, n=N, rows=range(N))
    assert client.commit(job_id, B).status().entry_error == SINGLE
    assert farsolve.submit(A.astype("i4"), B).status().entry_error == DOUBLE
    with pytest.raises(farsolve.InvalidInput, match="single precision"):
        farsolve.submit(iter([A[:1], single[1:]]), B)


def test_a_commit_takes_only_the_rows_of_its_run_or_of_its_own_client() -> None:
    job_id, unnamed = new_id(), farsolve.Client()
    unnamed.upload(2 * A, id=job_id, n=N, rows=range(N))
    with pytest.raises(farsolve.InvalidInput, match="must name the same run"):
        farsolve.Client().commit(job_id, B)
    for rows in range(25), range(25, N):
        farsolve.Client().upload(A[rows], id=job_id, n=N, rows=rows, run=issued(job_id, "monday"))
    assert np.allclose(A @ farsolve.Client().commit(job_id, B, run=issued(job_id, "monday")).result(), B)
    for _ in range(2):
        with pytest.raises(farsolve.IdTaken):
            unnamed.commit(job_id, B)


def test_a_client_that_has_sent_two_versions_of_its_rows_can_begin_again() -> None:
    job_id, client = new_id(), farsolve.Client()
    for a in 2 * A, A:
        client.upload(a, id=job_id, n=N, rows=range(N))
    with pytest.raises(farsolve.IdTaken):
        client.commit(job_id, B)
    client.upload(A, id=job_id, n=N, rows=range(N))
    assert np.allclose(A @ client.commit(job_id, B).result(), B)


def test_a_job_gets_no_ending_of_another_input_than_its_own() -> None:
    job = farsolve.submit(A, B)
    job.id = farsolve.submit(2 * A, B).id  # as if a recovery had given its id to other numbers
    for call in "status", "wait", "result":
        with pytest.raises(farsolve.IdTaken):
            getattr(job, call)()


def submit_in_c(keep: str) -> farsolve.Job:
    job = c.Job(job_id := new_id(), N, c.REAL)
    job.set("keep", keep)
    job.put(0, 0, A)
    job.commit(B)
    assert "kept_until_s" in job.get("matrix")
    return farsolve.attach(job_id)


@pytest.mark.parametrize("submit", [submit_in_c, lambda keep: farsolve.submit(A, B, keep=keep)])
def test_a_matrix_is_kept_for_as_long_as_is_asked(submit: Any) -> None:
    kept, freed = submit("30d"), submit("none")
    matrix = kept.wait().matrix
    assert matrix.stored and matrix.kept_until_s == pytest.approx(time.time() + 30 * 86400, abs=3600)
    assert "stored until" in kept.report()
    wait_until(lambda: not freed.status().matrix.stored, "the matrix to be freed")
    assert np.allclose(A @ freed.result(), B)
    kept.delete()


@pytest.mark.parametrize("keep", ["7", "forever", 7, True])
def test_a_bad_time_to_keep_is_refused_before_the_upload(keep: Any) -> None:
    with pytest.raises(farsolve.InvalidInput, match="keep"):
        farsolve.submit(A, B, id=(job_id := new_id()), keep=keep)
    with pytest.raises(farsolve.NoSuchJob):
        farsolve.attach(job_id)


def test_earlier_rows_of_a_client_do_not_stand_in_for_an_upload_that_failed(cluster: Cluster) -> None:
    client, job_id, b = farsolve.Client(cluster.config), new_id(), np.ones(N)
    top, bottom = slice(0, N // 2), slice(N // 2, N)
    client.upload(2 * A[top], id=job_id, n=N, rows=top)
    with pytest.raises(farsolve.InvalidInput, match="NaN"):
        client.upload(np.nan * A[top], id=job_id, n=N, rows=top)
    client.upload(A[bottom], id=job_id, n=N, rows=bottom)
    with pytest.raises(farsolve.InvalidInput, match="latest upload of row 0"):
        client.commit(job_id, b)
    client.upload(2 * A[top], id=job_id, n=N, rows=top)
    assert np.allclose(np.vstack([2 * A[top], A[bottom]]) @ client.commit(job_id, b).result(), b)
