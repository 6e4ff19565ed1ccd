"""Matrices that come in any layout: through the C library, from files of some rows, and from pipes."""

import ctypes
import hashlib
import io
import itertools
import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import c_library as c
import numpy as np
import pytest
from common import TAKEN, NewCluster, new_id, wait_until_it_serves

import farsolve
from farsolve_lab import Cluster, System, issued, program, wait_until
from farsolve_lab.system import Array

N, RANKS = 333, 6
RANDOM = np.random.default_rng(0)
pytestmark = pytest.mark.usefixtures("configured")


@pytest.fixture(autouse=True)
def _own_numbers(request: pytest.FixtureRequest) -> None:
    """The same in each run: now and then, a random matrix is too near to a singular one for the tolerance."""
    RANDOM.bit_generator.state = np.random.PCG64(list(request.node.name.encode())).state


def random_system(dtype: type = float, n: int = N) -> tuple[Array, Array]:
    numbers = RANDOM.standard_normal((2, n, n + 2))
    both = numbers[0] + 1j * numbers[1] if dtype is complex else numbers[0]
    return both[:, :n], both[:, n:]


def assert_solves(x: Array, a: Array, b: Array) -> None:
    np.testing.assert_allclose(a @ x, b, rtol=0, atol=1e-9)


@contextmanager
def refused(code: int, complaint: str) -> Iterator[None]:
    with pytest.raises(c.Refusal, match=f"^{code}: .*{complaint}"):
        yield


def share(rank: int) -> slice:
    return slice(N * rank // RANKS, N * (rank + 1) // RANKS)


def row_ranges(job: c.Job, a: Array, rank: int) -> None:
    job.put(share(rank).start, 0, a[share(rank)])


def column_ranges(job: c.Job, a: Array, rank: int) -> None:
    job.put(0, share(rank).start, np.asfortranarray(a)[:, share(rank)])


def block_cyclic(job: c.Job, a: Array, rank: int) -> None:
    row, column = divmod(rank, 3)
    local = a[np.arange(N) // 16 % 2 == row][:, np.arange(N) // 7 % 3 == column]
    job.put_cyclic(16 * row, 7 * column, 16, 7, 2, 3, np.asfortranarray(local))


def tile_by_tile(job: c.Job, a: Array, rank: int) -> None:
    for i, j in itertools.product(range(0, N, 24), range(8 * rank, N, 8 * RANKS)):
        job.put(i, j, a[i:i + 24, j:j + 8])


def shuffled_overlapping_tiles_from_threads(job: c.Job, a: Array, rank: int) -> None:
    corners = np.random.default_rng(0).permutation(list(itertools.product(range(0, N, 30), repeat=2)))
    rows, columns = corners[rank::RANKS].T.tolist()
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda i, j: job.put(i, j, a[i:i + 33, j:j + 35]), rows, columns))


Layout = Callable[[c.Job, Array, int], None]


def upload(job_id: str, a: Array, layout: Layout, ranks: range = range(RANKS)) -> None:
    def process(rank: int) -> None:
        job = c.Job(job_id, N, c.COMPLEX if a.dtype == complex else c.REAL, run=issued(job_id))
        layout(job, a, rank)
        job.close()

    with ThreadPoolExecutor(RANKS) as processes:
        list(processes.map(process, ranks))


@pytest.mark.parametrize("layout, dtype", [
    (row_ranges, complex), (column_ranges, float), (block_cyclic, complex), (tile_by_tile, float),
    (shuffled_overlapping_tiles_from_threads, float)])
def test_a_matrix_in_any_layout_is_the_same_job_as_its_file(cluster: Cluster, scratch: Path, layout: Layout,
                                                            dtype: type) -> None:
    (a, b), job_id = random_system(dtype), new_id()
    upload(job_id, a, layout)
    assert_solves(c.Job(job_id, how="attach", run=issued(job_id)).solve(b, dtype), a, b)
    assert cluster.submit(System.of(scratch, a, b), id=job_id)["state"] == "solved"


@pytest.mark.parametrize("layout, gap", [
    (row_ranges, "rows 277-332, columns 0-332 "), (column_ranges, "rows 0-332, columns 277-332 "),
    (block_cyclic, "rows 16-31, 48-63, .*, columns 14-20, 35-41, ")])
def test_a_gap_is_named_and_can_be_filled(cluster: Cluster, layout: Layout, gap: str) -> None:
    (a, b), job_id = random_system(), new_id()
    upload(job_id, a, layout, range(RANKS - 1))
    job = c.Job(job_id, N, c.REAL, run=issued(job_id))
    with refused(c.INCOMPLETE, gap):
        job.commit(b)
    assert cluster.status(job_id)["fraction"] == pytest.approx(5 / 6, abs=0.03)
    assert "% of A has arrived" in cluster.run("status", job_id).stdout
    layout(job, a, RANKS - 1)
    assert_solves(job.solve(b), a, b)


@pytest.mark.parametrize("late", [False, True], ids=["before the rest", "after the rest"])
@pytest.mark.parametrize("layout", [row_ranges, column_ranges])
def test_an_overlap_with_different_numbers_is_named(layout: Layout, late: bool) -> None:
    (a, b), job_id = random_system(), new_id()
    other = a[95:125, 40:80].copy()
    other[3:22, 10:13] += 1
    job = c.Job(job_id, N, c.REAL, run=issued(job_id))
    job.put(95, 40, other)
    if not late:
        job.flush()
    upload(job_id, a, layout)
    with refused(c.CONFLICT, "different numbers in rows 98-116, columns 50-52 "):
        job.commit(b)


def test_also_if_both_holders_of_the_later_piece_are_down(new_cluster: NewCluster, scratch: Path,
                                                          monkeypatch: pytest.MonkeyPatch) -> None:
    cluster, (a, b) = new_cluster(), random_system()
    monkeypatch.setenv("FARSOLVE_CONFIG", str(cluster.config))
    cluster.ask("upload", System.of(scratch, a, b).a, id="job", n=N, run=issued("job"))
    job = c.Job("job", N, c.REAL, run=issued("job"))
    job.put(100, 200, a[100:101, 200:201] + 1)
    job.flush()
    holders = [node.name for node in cluster.nodes("worker") if any(Path(node.data_dir).glob("pieces/*"))]
    assert len(holders) == 2
    cluster.kill(*holders)
    with refused(c.CONFLICT, "different numbers in row"):
        job.commit(b)


@pytest.mark.parametrize("dtype, order", [(float, c.ROW_MAJOR), (complex, c.COL_MAJOR)])
def test_a_callback_fills_the_matrix_as_a_rereadable_sender(cluster: Cluster, dtype: type,
                                                            order: int) -> None:
    (a, b), job_id = random_system(dtype), new_id()
    job = c.Job(job_id, N, c.COMPLEX if dtype is complex else c.REAL)
    assert job.fill_from(a, order) == list(range(N))
    job.flush()
    assert cluster.status(job_id)["rereadable"]
    job.put(0, 0, a[:1])
    job.flush()
    assert not cluster.status(job_id)["rereadable"]
    assert_solves(job.solve(b, dtype), a, b)


def test_a_program_that_runs_again_gets_the_same_job_only_with_the_same_numbers() -> None:
    (a, b), job_id = random_system(), new_id()

    def run(matrix: Array) -> Array:
        job = c.Job(job_id, N, c.REAL)
        for row in range(len(matrix)):
            job.put(row, 0, matrix[row:row + 1])
        return job.solve(b)

    assert np.array_equal(run(a), run(a))
    with refused(c.CONFLICT, "taken"):
        run(2 * a)
    with refused(c.CONFLICT, "takes no more rows"):
        run(2 * a[:100])


LARGE = 2400  # its 46 MB are more than the library keeps to make whole parts of


def put_by_columns(job_id: str, a: Array, width: int = 100) -> c.Job:
    job = c.Job(job_id, LARGE, c.REAL)
    for column in range(0, a.shape[1], width):
        job.put(0, column, a[:, column:column + width])
    return job


@pytest.mark.parametrize("first_by_columns", [True, False], ids=["first by columns", "first from Python"])
def test_a_large_matrix_by_columns_can_be_repeated_only_with_the_same_numbers(first_by_columns: bool) -> None:
    (a, b), job_id = random_system(n=LARGE), new_id()
    x = put_by_columns(job_id, a).solve(b) if first_by_columns else farsolve.solve(a, b, id=job_id)
    again = put_by_columns(job_id, a)
    assert np.array_equal(again.solve(b), x) and np.array_equal(again.solve(b), x)
    for entry in itertools.product([0, -1], repeat=2):
        other = a.copy()
        other[entry] = np.nextafter(a[entry], np.inf)
        job = put_by_columns(job_id, other)
        with refused(c.CONFLICT, ""):
            job.commit(b)
        with refused(c.CONFLICT, ""):
            job.result(np.empty_like(b))
    with refused(c.CONFLICT, "takes no more rows"):
        put_by_columns(job_id, a[:, :-1]).commit(b)
    job = put_by_columns(job_id, a, 37)
    job.flush()
    with refused(c.CONFLICT, "taken"):
        job.commit(2 * b)
    assert np.array_equal(job.solve(b), x)
    job = put_by_columns(job_id, a)
    job.flush()
    job.put(5, 5, 2 * a[5:6, 5:6])
    with refused(c.CONFLICT, ""):
        job.commit(b)


def test_a_twin_that_had_flushed_before_the_commit_repeats_it_though_a_rival_left_other_numbers() -> None:
    (a, b), job_id = random_system(n=LARGE), new_id()
    other = a.copy()
    other[-1, -1] = np.nextafter(a[-1, -1], np.inf)
    rival, near, first, twin = jobs = [put_by_columns(job_id, matrix) for matrix in (2 * a, other, a, a)]
    for job in jobs:
        job.flush()
    x = first.solve(b)
    for job, rhs in ((rival, b), (near, b), (twin, 2 * b)):
        with refused(c.CONFLICT, ""):
            job.commit(rhs)
        with refused(c.CONFLICT, ""):
            job.result(np.empty_like(b))
    assert np.array_equal(twin.solve(b), x) and np.array_equal(first.solve(b), x)


def test_a_large_matrix_by_columns_can_be_repeated_after_the_cache_has_dropped_it(
        new_cluster: NewCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = new_cluster(workers=4, settings={"cache_retention_s": 1})
    monkeypatch.setenv("FARSOLVE_CONFIG", str(cluster.config))
    a, b = random_system(n=LARGE)
    x = put_by_columns("job", a).solve(b)

    def is_dropped() -> bool:
        return "matrix_parts" not in cluster.request("GET", "/v1/jobs/job/acknowledgement?parts=1").json

    wait_until(is_dropped, "the cache to drop the matrix", 180, 1)
    assert np.array_equal(put_by_columns("job", a, 37).solve(b), x)
    a[-1, -1] = np.nextafter(a[-1, -1], np.inf)
    with refused(c.CONFLICT, "taken"):
        put_by_columns("job", a).commit(b)


CALLERS = ["command line", "Python", "C by rows", "C by columns", "HTTP"]


def hand_over(cluster: Cluster, scratch: Path, caller: str, job_id: str, a: Array, b: Array,
              first_row: int = 0) -> Callable[[], bool]:
    """The rows from `first_row` on. Returns a commit, which says whether it succeeded."""
    def put(path: str, numbers: Array) -> str:
        digest = hashlib.sha256(numbers.tobytes()).hexdigest()
        query = f"run={issued(job_id)}&n={N}&rhs_count=2&sha256={digest}"
        assert cluster.request("PUT", f"/v1/jobs/{job_id}/{path}?{query}", numbers.tobytes()).status == 200
        return digest

    def succeeds(commit: Callable[[], object]) -> bool:
        with suppress(c.Refusal, farsolve.Error):
            commit()
            return True
        return False

    if caller == "command line":
        np.save(rows := scratch / "rows.npy", a[first_row:])
        np.save(scratch / "load.npy", b)
        cluster.ask("upload", rows, id=job_id, n=N, first_row=first_row, run=issued(job_id))
        return lambda: cluster.run("commit", job_id, scratch / "load.npy", run=issued(job_id)).code == 0
    if caller == "Python":
        client = farsolve.Client()
        client.upload(a[first_row:], id=job_id, n=N, rows=range(first_row, N), run=issued(job_id))
        return lambda: succeeds(lambda: client.commit(job_id, b, run=issued(job_id)))
    if caller == "HTTP":
        height = cluster.request("PUT", f"/v1/jobs/{job_id}", {"run": issued(job_id),
                                                               "n": N}).json["rows_per_part"]
        for row in range(first_row, N, height):
            put(f"matrix/{row // height}", a[row:row + height])
        document = {"run": issued(job_id), "n": N, "rhs_count": b.shape[1], "rhs_parts": [put("rhs/0", b)]}
        return lambda: cluster.request("POST", f"/v1/jobs/{job_id}/commit", document).status == 200
    job = c.Job(job_id, N, c.REAL, run=issued(job_id))
    for columns in [slice(0, N)] if caller == "C by rows" else [slice(0, 100), slice(100, N)]:
        job.put(first_row, columns.start, a[first_row:, columns])
        job.flush()
    return lambda: succeeds(lambda: job.commit(b))


def abandon(cluster: Cluster, job_id: str, a: Array, b: Array, whole: bool = True) -> None:
    """A submission, or an upload, breaks off after 160 rows."""
    def rows() -> Iterator[Array]:
        yield a[:160]
        path = f"/v1/jobs/{job_id}/parts"
        wait_until(lambda: len(cluster.request("GET", path).json["matrix"]) == 16, "the rows to arrive")
        raise OSError("the assembly fails")

    client = farsolve.Client()
    with pytest.raises(OSError):
        client.submit(rows, b, id=job_id) if whole else client.upload(rows, id=job_id, n=N, rows=range(N),
                                                                      run=issued(job_id, "0"))


@pytest.mark.parametrize("caller", CALLERS)
def test_a_commit_does_not_take_the_job_of_a_rival_with_the_same_b(cluster: Cluster, scratch: Path,
                                                                   caller: str) -> None:
    (a, b), job_id = random_system(), new_id()
    commit = hand_over(cluster, scratch, caller, job_id, a, b)
    farsolve.submit(2 * a, b, id=job_id)
    assert not commit()


@pytest.mark.parametrize("first_row", [0, 331], ids=["all rows", "a piece"])
@pytest.mark.parametrize("caller", CALLERS)
def test_a_commit_after_a_refused_upload_is_a_repetition_only_if_the_numbers_are_the_same(
        cluster: Cluster, scratch: Path, caller: str, first_row: int) -> None:
    (a, b), job_id = random_system(), new_id()
    commit = hand_over(cluster, scratch, "command line", job_id, a, b)
    assert commit()

    def upload_in_vain(matrix: Array) -> None:
        np.save(scratch / "late.npy", rows := matrix[first_row:])
        if caller == "command line":
            late = cluster.run("upload", scratch / "late.npy", id=job_id, n=N, first_row=first_row,
                               run=issued(job_id))
            assert late.code == TAKEN
        elif caller == "Python":
            with pytest.raises(farsolve.IdTaken):
                farsolve.Client().upload(rows, id=job_id, n=N, rows=range(first_row, N), run=issued(job_id))
        elif caller == "HTTP":
            piece = np.array([first_row, 1, 0, N, N, N, 0], "<i8").tobytes() + rows[0].tobytes()
            part = rows[:10].tobytes()
            query = f"run={issued(job_id)}&n={N}"
            path, body = ((f"pieces?{query}", hashlib.sha256(piece).digest() + piece) if first_row
                          else (f"matrix/0?{query}&sha256={hashlib.sha256(part).hexdigest()}", part))
            assert cluster.request("PUT", f"/v1/jobs/{job_id}/{path}", body).status == 409
        else:
            with refused(c.CONFLICT, "takes no more"):
                job = c.Job(job_id, N, c.REAL, run=issued(job_id))
                job.put(first_row, 0, rows[:-1] if caller == "C by rows" else rows[:, :100])
                job.flush()

    upload_in_vain(a)
    assert commit()
    upload_in_vain(2 * a)
    assert not commit()
    assert_solves(farsolve.solve(a, b, id=job_id), a, b)


def test_nor_is_a_commit_after_a_refused_upload_of_a_complex_matrix(cluster: Cluster, scratch: Path) -> None:
    (a, b), job_id = random_system(), new_id()
    commit = hand_over(cluster, scratch, "command line", job_id, a, b)
    assert commit()
    with pytest.raises(farsolve.IdTaken):
        farsolve.Client().upload(1j * a, id=job_id, n=N, rows=range(N), run=issued(job_id))
    assert not commit()


def test_a_caller_whose_upload_has_expired_does_not_commit_a_later_run_s_rows(
        new_cluster: NewCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = new_cluster(workers=4, settings={"upload_expiry_s": 10})
    monkeypatch.setenv("FARSOLVE_CONFIG", str(cluster.config))
    (a, b), client, job = random_system(), farsolve.Client(), c.Job("c", N, c.REAL)
    job.put(0, 0, a[:, :100])
    job.flush()
    client.upload(a[:5], id="python", n=N, rows=range(5), run=issued("python"))
    wait_until(lambda: not client.jobs(), "both uploads to expire")
    farsolve.Client().upload(2 * a, id="c", n=N, rows=range(N), run=issued("c", "later"))
    with refused(c.INCOMPLETE, "rows 0-332, columns 0-332 "):
        job.commit(b)
    farsolve.Client().upload(2 * a, id="python", n=N, rows=range(N), run=issued("python", "later"))
    with pytest.raises(farsolve.InvalidInput, match="all rows of A are missing"):
        client.commit("python", b, run=issued("python"))


def test_a_sender_of_pieces_can_repeat_the_commit_after_the_cache_has_dropped_the_matrix(
        new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, settings={"cache_retention_s": 1})
    (a, b), client = random_system(), farsolve.Client(cluster.config)
    for rows in (slice(0, 105), slice(105, N)):
        client.upload(a[rows], id="job", n=N, rows=rows, run=issued("job"))
    farsolve.Client(cluster.config).commit("job", b, run=issued("job")).result()

    def is_dropped() -> bool:
        return "matrix_parts" not in cluster.request("GET", "/v1/jobs/job/acknowledgement?parts=1").json

    wait_until(is_dropped, "the cache to drop the matrix", 180, 1)
    assert_solves(client.commit("job", b, run=issued("job")).result(), a, b)


def test_rows_that_come_after_the_cache_is_gone_cost_only_their_own_sender_its_x(
        new_cluster: NewCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = new_cluster(workers=4, settings={"cache_retention_s": 1})
    monkeypatch.setenv("FARSOLVE_CONFIG", str(cluster.config))
    a, b = random_system()
    honest, late = (c.Job("job", N, c.REAL, run=issued("job")) for _ in range(2))
    for columns in (slice(0, 100), slice(100, N)):
        honest.put(0, columns.start, a[:, columns])
        honest.flush()
    farsolve.Client().commit("job", b, run=issued("job")).result()

    def is_dropped() -> bool:
        return "matrix_parts" not in cluster.request("GET", "/v1/jobs/job/acknowledgement?parts=1").json

    wait_until(is_dropped, "the cache to drop the matrix", 180, 1)
    with refused(c.CONFLICT, "takes no more"):
        late.put(0, 0, 2 * a[:, :100])
        late.flush()
    x = np.zeros_like(b)
    with refused(c.CONFLICT, "other rows"):
        late.result(x)
    honest.result(x)
    assert_solves(x, a, b)


def test_a_caller_can_begin_again_after_its_upload_has_expired(
        new_cluster: NewCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = new_cluster(workers=4, settings={"upload_expiry_s": 10})
    monkeypatch.setenv("FARSOLVE_CONFIG", str(cluster.config))
    (a, b), client, job = random_system(), farsolve.Client(), c.Job("c", N, c.REAL)
    job.fill_from(a)
    job.flush()
    client.upload(2 * a[100:105], id="python", n=N, rows=range(100, 105), run=issued("python"))
    wait_until(lambda: not client.jobs(), "both uploads to expire")
    for rows in (slice(0, 55), slice(55, N)):
        client.upload(a[rows], id="python", n=N, rows=rows, run=issued("python"))
    assert_solves(client.commit("python", b, run=issued("python")).result(), a, b)
    assert_solves(job.solve(b), a, b)


@pytest.mark.parametrize("same", [True, False], ids=["same numbers", "other numbers"])
@pytest.mark.parametrize("caller", ["command line", "Python"])
def test_a_sender_that_stays_is_told_whether_its_pieces_were_acknowledged(cluster: Cluster, scratch: Path,
                                                                          caller: str, same: bool) -> None:
    (a, b), job_id = random_system(), new_id()
    np.save(scratch / "rows.npy", a[:105])

    def stay() -> bool:
        if caller == "command line":
            reply = cluster.run("upload", scratch / "rows.npy", id=job_id, n=N, stay=True)
            assert reply.code in (0, TAKEN)
            return reply.code == 0
        with suppress(farsolve.IdTaken):
            farsolve.Client().upload(a[:105], id=job_id, n=N, rows=range(105), stay=True, timeout=120)
            return True
        return False

    def is_staying() -> bool:
        refusal = cluster.request("POST", f"/v1/jobs/{job_id}/assemble").json
        return "rows 105-332 of A (counting from 0) have no sender" in str(refusal)

    cluster.request("PUT", f"/v1/jobs/{job_id}", {"n": N})
    for part in range(10, 34):
        rows = a[10 * part:10 * part + 10].tobytes()
        digest = hashlib.sha256(rows).hexdigest()
        cluster.request("PUT", f"/v1/jobs/{job_id}/matrix/{part}?n={N}&sha256={digest}", rows)
    with ThreadPoolExecutor(1) as thread:
        sender = thread.submit(stay)
        wait_until(is_staying, "the sender to finish")
        rival = a.copy()
        rival[103] *= 1 if same else 2
        cluster.submit(System.of(scratch, rival, b), id=job_id)
        assert sender.result() == same


@pytest.mark.parametrize("layout", [row_ranges, block_cyclic])
def test_a_handle_gets_x_only_if_the_job_has_the_blocks_that_it_has_put(layout: Layout) -> None:
    (a, b), x = random_system(), np.empty((N, 2))
    for is_rivals in (False, True):
        job_id = new_id()
        job = c.Job(job_id, N, c.REAL, run=issued(job_id))
        layout(job, a, 0)
        job.flush()
        if is_rivals:
            farsolve.solve(2 * a, b, id=job_id)
            with refused(c.CONFLICT, "other rows"):
                job.result(x)
        else:
            upload(job_id, a, layout, range(1, RANKS))
            c.Job(job_id, how="attach", run=issued(job_id)).commit(b)
            job.result(x)
            assert_solves(x, a, b)


@pytest.mark.parametrize("factors", [(2, 1), (1, 2)], ids=["the job's last", "the job's first"])
def test_a_handle_that_has_put_two_contents_in_the_same_rows_gets_no_x(factors: tuple[int, int]) -> None:
    (a, b), job_id = random_system(), new_id()
    farsolve.solve(a, b, id=job_id)
    job = c.Job(job_id, N, c.REAL)
    for factor in factors:
        job.put(0, 0, factor * a)
        with suppress(c.Refusal):
            job.flush()  # so that the sends end in this order
    with refused(c.CONFLICT, "different numbers"):
        job.result(np.empty_like(b))


def test_cancelling_a_solved_job_does_not_make_a_caller_forget_its_blocks() -> None:
    (a, b), job_id = random_system(), new_id()
    first, other = c.Job(job_id, N, c.REAL, run=issued(job_id)), c.Job(job_id, N, c.REAL, run=issued(job_id))
    for job, columns in ((other, slice(100, N)), (first, slice(0, 100))):
        job.put(0, columns.start, a[:, columns])
        job.flush()
    x = first.solve(b)
    again = c.Job(job_id, N, c.REAL, run=issued(job_id))
    again.put(0, 0, 2 * a[:, :100])
    again.cancel()
    with refused(c.CONFLICT, ""):
        again.flush()
    with refused(c.CONFLICT, ""):
        again.commit(b)
    with refused(c.CONFLICT, ""):
        again.result(x)


def test_a_caller_that_has_cancelled_a_job_cannot_commit_without_its_blocks() -> None:
    (a, b), job_id = random_system(), new_id()
    first, other, again = (c.Job(job_id, N, c.REAL, run=issued(job_id)) for _ in range(3))
    for job, columns in ((other, slice(100, N)), (first, slice(0, 100))):
        job.put(0, columns.start, a[:, columns])
        job.flush()
    first.set("panel_width", "1")
    first.commit(b)
    again.put(0, 0, 2 * a[:, :100])
    again.cancel()
    with refused(c.CONFLICT, ""):
        again.commit(b)


def test_nor_after_it_has_cancelled_or_its_own_commit_was_refused() -> None:
    (a, b), job_id, x = random_system(), new_id(), np.empty((N, 2))
    cancelling, again = c.Job(job_id, N, c.REAL), c.Job(job_id, N, c.REAL)
    cancelling.put(0, 0, 2 * a[:100])
    cancelling.flush()
    farsolve.solve(a, b, id=job_id)
    cancelling.cancel()
    again.put(0, 0, a)
    with refused(c.CONFLICT, ""):
        again.commit(2 * b)
    careless = c.Job(job_id, how="attach")
    with refused(c.INVALID, ""):
        careless.commit(np.nan * b)
    for job in (cancelling, again, careless):
        with refused(c.CONFLICT, "other"):
            job.result(x)
    assert_solves(again.solve(b), a, b)


def test_nor_if_it_means_another_matrix_or_transpose_and_has_not_committed() -> None:
    (a, b), (job_id, own, other), x = random_system(), (new_id() for _ in range(3)), np.empty((N, 2))
    farsolve.solve(a, b, id=own)
    farsolve.solve(2 * a, b, id=other)
    c.Job(job_id, own, how="open_on").solve(b)
    transposed, spoilt = c.Job(job_id, own, how="open_on"), c.Job(own, N, c.REAL)
    transposed.set("transpose", "T")
    with refused(c.INVALID, "NaN"):
        spoilt.put(0, 0, np.nan * a)
    for job in (c.Job(job_id, other, how="open_on"), transposed, spoilt):
        with refused(c.CONFLICT, "other numbers"):
            job.result(x)
    transposed.set("transpose", "N")
    transposed.result(x)
    assert_solves(x, a, b)


@pytest.mark.parametrize("other", ["transpose", "block", "b"])
def test_nor_if_it_has_asked_for_another_system_since_its_commit(other: str) -> None:
    (a, b), job = random_system(), c.Job(new_id(), N, c.REAL)
    job.put(0, 0, a)
    x = job.solve(b)
    if other == "transpose":
        job.set("transpose", "T")
    elif other == "block":
        with refused(c.CONFLICT, "no more rows"):
            job.put(0, 0, 2 * a)
    else:
        with refused(c.INVALID, "NaN"):
            job.commit(np.nan * b)
    with refused(c.CONFLICT, "other numbers"):
        job.result(x)
    if other != "block":
        job.set("transpose", "N")
        assert_solves(job.solve(b), a, b)


def test_a_commit_does_not_pass_over_a_block_that_came_too_late() -> None:
    (a, b), job = random_system(), c.Job(new_id(), N, c.REAL)
    job.put(0, 0, a)
    x = job.solve(b)
    with refused(c.CONFLICT, "no more rows"):
        job.put(0, 0, 2 * a)
    with refused(c.CONFLICT, "no more rows"):
        job.commit(b)
    with refused(c.CONFLICT, "other numbers"):
        job.result(x)


def test_a_handle_whose_commit_has_failed_in_any_way_gets_no_x_of_another_b() -> None:
    (a, b), job_id = random_system(), new_id()
    job = c.Job(job_id, N, c.REAL)
    with refused(c.INCOMPLETE, ""):
        job.commit(2 * b)
    x = farsolve.solve(a, b, id=job_id)
    with refused(c.CONFLICT, "must be repeated"):
        job.result(x)


def test_handles_that_name_no_run_share_nothing_and_are_told_so() -> None:
    (a, b), job_id = random_system(), new_id()
    top, bottom = c.Job(job_id, N, c.REAL), c.Job(job_id, N, c.REAL)
    top.put(0, 0, 2 * a[:100])
    with refused(c.INVALID, "before the first block"):
        top.set("run", "late")
    with refused(c.INVALID, "no run that the service has issued.*farsolve_set"):
        top.close()
    bottom.put(100, 0, a[100:])
    with refused(c.INCOMPLETE, "rows 0-99, .*the same run"):
        bottom.commit(b)
    bottom.put(0, 0, a[:100])
    assert_solves(bottom.solve(b), a, b)


@pytest.mark.parametrize("rival", [np.eye(N), np.ones((N, N))], ids=["solved", "singular"])
def test_a_handle_is_not_told_the_ending_of_another_matrix(rival: Array) -> None:
    (a, b), job_id = random_system(), new_id()
    committing, flushing, idle = (c.Job(job_id, N, c.REAL, run=issued(job_id)) for _ in range(3))
    committing.put(0, 0, a[:100])
    flushing.put(100, 0, a[100:])
    flushing.flush()
    farsolve.submit(rival, b, id=job_id)
    with refused(c.CONFLICT, ""):
        committing.commit(b)
    for job in committing, flushing, idle:
        with refused(c.CONFLICT, ""):
            job.wait(-1.0)
        with refused(c.CONFLICT, ""):
            job.result(np.empty_like(b))


@pytest.mark.parametrize("whole", [True, False], ids=["submission", "upload"])
@pytest.mark.parametrize("caller", CALLERS)
def test_what_was_broken_off_fills_no_gap_and_can_be_repeated(cluster: Cluster, scratch: Path, caller: str,
                                                              whole: bool) -> None:
    (a, b), job_id = random_system(), new_id()
    abandon(cluster, job_id, a, b, whole)
    assert not hand_over(cluster, scratch, caller, job_id, a, b, first_row=160)()
    commit = hand_over(cluster, scratch, caller, job_id, a, b)
    assert commit() and commit()
    assert_solves(farsolve.attach(job_id).result(), a, b)


@pytest.mark.parametrize("caller", ["C by rows", "C by columns"])
def test_a_handle_with_the_whole_matrix_takes_over_an_abandoned_id(cluster: Cluster, scratch: Path,
                                                                   caller: str) -> None:
    (a, b), job_id = random_system(), new_id()
    abandon(cluster, job_id, 2 * a, b)
    assert hand_over(cluster, scratch, caller, job_id, a, b)()
    assert_solves(farsolve.attach(job_id).result(), a, b)


@pytest.mark.parametrize("order", [N, 200])
def test_also_from_a_sender_that_had_promised_to_stay(cluster: Cluster, scratch: Path, order: int) -> None:
    (a, b), job_id = random_system(), new_id()
    np.save(scratch / "old.npy", a[:order, :order])
    sender = cluster.start("upload", scratch / "old.npy", id=job_id, n=order, stay=True)
    wait_until(lambda: cluster.request("GET", f"/v1/jobs/{job_id}/parts").json.get("matrix"), "some rows")
    sender.kill()
    assert hand_over(cluster, scratch, "C by columns", job_id, a, b)()
    assert_solves(farsolve.attach(job_id).result(), a, b)


@pytest.mark.parametrize("left", [slice(0, 100), slice(50, 200), slice(100, N), slice(0, N)], ids=str)
def test_so_does_one_whose_pieces_have_met_those_of_the_abandoned_upload(cluster: Cluster, scratch: Path,
                                                                         left: slice) -> None:
    (a, b), job_id = random_system(), new_id()
    earlier = c.Job(job_id, N, c.REAL)
    earlier.put(0, left.start, 2 * a[:, left])
    earlier.flush()
    commit = hand_over(cluster, scratch, "C by columns", job_id, a, b)
    assert commit() and commit()
    assert_solves(farsolve.attach(job_id).result(), a, b)
    assert cluster.submit(System.of(scratch, a, b), id=job_id)["state"] == "solved"
    with refused(c.CONFLICT, "other rows"):
        earlier.result(np.zeros_like(b))
    assert cluster.run("commit", job_id, System.of(scratch, a, b).b,
                       run=issued(job_id, "other")).code == TAKEN


@pytest.mark.parametrize("last", [slice(100, N - 1), slice(99, N)], ids=["a gap", "disagrees with itself"])
def test_but_not_one_that_lacks_a_column_or_has_it_twice(cluster: Cluster, last: slice) -> None:
    (a, b), job_id = random_system(), new_id()
    farsolve.Client().upload(3 * a, id=job_id, n=N, rows=range(N), run=issued(job_id))
    job = c.Job(job_id, N, c.REAL)
    for columns, numbers in ((slice(0, 100), a), (last, 2 * a)):
        job.put(0, columns.start, numbers[:, columns])
        job.flush()
    with refused(c.CONFLICT, "different numbers") if last.stop == N else refused(c.INCOMPLETE,
                                                                                 "columns 332 "):
        job.commit(b)


def test_only_missing_does_not_trust_what_was_broken_off(cluster: Cluster, scratch: Path) -> None:
    (a, b), job_id = random_system(), new_id()
    abandon(cluster, job_id, 2 * a, b)
    system = System.of(scratch, a, b)
    cluster.ask("upload", system.a, id=job_id, n=N, only_missing=True, run=issued(job_id))
    cluster.ask("commit", job_id, system.b, run=issued(job_id))
    cluster.finish(job_id, system)


def test_options_reach_the_job_and_a_stored_matrix_takes_new_right_hand_sides() -> None:
    a, b = random_system()
    job = c.Job(None, N, c.REAL)
    job.put(0, 0, a)
    job.set("transpose", "T")
    job.set("precision", "fp64")
    job.set("label", "from C")
    job.set("method", "low-rank")
    with refused(c.INVALID, "cannot go with low-rank"):
        job.commit(b)
    job.set("method", "dense")
    assert_solves(job.solve(b), a.T, b)
    assert '"precision":"fp64"' in job.get("attempts") and job.get("label") == "from C"
    more = c.Job("", job.get("id"), how="open_on")
    assert_solves(more.solve(1j * b[:, 0], complex), a, 1j * b[:, 0])
    more.delete()
    with refused(c.NOT_FOUND, "deleted"):
        more.wait(-1.0)


def test_misuse_is_explained_and_harms_nothing_that_was_handed_over() -> None:
    a, b = random_system()
    job, spoiled = c.Job(None, N, c.REAL), 2 * a
    spoiled[200, 9] = np.nan
    job.put(0, 0, a[:, :100])
    closed = c.Job(job.get("id"), how="attach")
    closed.close()
    own, place = job.handle, ctypes.byref(ctypes.c_int64())
    misuses: list[tuple[Any, ...]] = [
        ("flush", 0, "not the handle"), ("flush", 1, "not the handle"), ("close", closed.handle, "closed"),
        ("open", None, 0, c.REAL, place, "at least 1"), ("open", None, 2**62, c.REAL, place, "too large"),
        ("open", "a b", 5, c.REAL, place, "id"), ("open", None, 5, 7, place, "FARSOLVE_REAL"),
        ("open", None, 5, c.REAL, None, "NULL"),
        ("put", own, 1, 0, a, "does not fit"), ("put", own, 0, -1, a[:, :3], "does not fit"),
        ("put", own, 2**63 - 1, 0, a, "does not fit"), ("put", own, 0, 0, 1j * a, "block is complex"),
        ("put", own, 0, 0, spoiled, "NaN at row 200, column 9"),
        ("put", own, 0, 0, np.asfortranarray(spoiled), "NaN at row 200, column 9"),
        ("put", own, 0, 0, c.View(None, 3, 3, 3, 1, c.REAL), "NULL"),
        ("put", own, 0, 0, c.View(8, -3, 3, 3, 1, c.REAL), "cannot be -3"),
        ("put", own, 0, 0, c.View(8, 5, 3, 1, 4, c.REAL), "leading dimension"),
        ("put_cyclic", own, 0, 0, 0, 4, 2, 2, a, "at least one"),
        ("put_cyclic", own, 0, 0, 4, 4, 2, 2, a, "does not fit"),
        ("fill", own, 0, 0, N, N, c.ROW_MAJOR, None, None, "NULL"),
        ("fill", own, 0, 0, N, N, c.ROW_MAJOR, c.CALLBACK(lambda *_: 9), None, "returned 9"),
        ("fill", own, 0, 0, N, N, c.ROW_MAJOR, c.CALLBACK(lambda *_: 0), None, "NaN at row 0"),
        ("set", own, "precision", "fp8", "auto or fp64"), ("set", own, "colour", "red", "no option"),
        ("commit", own, b[1:], "wrong length"),
        ("commit", own, spoiled[:, 8:11], "b has a NaN at row 200, column 1"),
        ("result", own, b.copy(), "not been committed"),
        ("get", own, "id", ctypes.create_string_buffer(3), 3, "needs")]
    for *words, complaint in misuses:
        with refused(c.INVALID, complaint):
            c.call(*words)
    with refused(c.UNAVAILABLE, "not ended"):
        job.wait(0.0)
    job.put(0, 100, a[:, 100:])
    assert_solves(job.solve(b), a, b)
    with refused(c.INVALID, "x is real and 333 x 2"):
        job.result(np.empty(N))
    with refused(c.CONFLICT, "takes no more"):
        job.put(0, 0, a)


def test_processes_that_disagree_on_the_size_are_told_so_and_nothing_is_lost() -> None:
    (a, b), job_id = random_system(), new_id()
    job = c.Job(job_id, N, c.REAL, run=issued(job_id))
    job.put(0, 0, a[:, :100])
    job.flush()
    with refused(c.INVALID, "n = 334, .* n = 333"):
        c.Job(job_id, N + 1, c.REAL, run=issued(job_id)).put(0, 100, a[:, 100:])
    job.put(0, 100, a[:, 100:])
    assert_solves(job.solve(b), a, b)


def test_a_singular_matrix_and_a_cancelled_job_have_their_codes() -> None:
    singular, cancelled = c.Job(None, 50, c.REAL), c.Job(None, 50, c.REAL)
    singular.put(0, 0, np.ones((50, 50)))
    with refused(c.SINGULAR, "singular"):
        singular.solve(np.ones(50))
    cancelled.cancel()
    with refused(c.FAILED, "cancelled"):
        cancelled.wait(-1.0)


def run_caller(script: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    imports = "import os, sys, numpy as np, c_library as c\nfrom farsolve_lab import issued\n"
    command = [sys.executable, "-c", imports + script]
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join([str(Path(__file__).parent), *sys.path])}
    return subprocess.run([*command, *map(str, arguments)], env=environment, stdout=subprocess.PIPE,
                          text=True, timeout=600)


@pytest.mark.parametrize("ending, code", [("os.kill(os.getpid(), 9)", -9), ("sys.exit(3)", 3)])
def test_a_caller_that_dies_half_way_leaves_an_upload_that_can_be_finished(
        scratch: Path, ending: str, code: int) -> None:
    (a, b), job_id = random_system(), new_id()
    assert run_caller(f"""
a, job = np.load(sys.argv[1]), c.Job(sys.argv[2], {N}, c.REAL, run=issued(sys.argv[2]))
job.put(0, 0, a[:, :100])
job.flush()
job.put(0, 0, a[:200])
{ending}""", System.of(scratch, a, b).a, job_id).returncode == code
    job = c.Job(job_id, N, c.REAL, run=issued(job_id))
    with refused(c.INCOMPLETE, "-332, columns 100-332 "):
        job.commit(b)
    upload(job_id, a, block_cyclic)
    assert_solves(job.solve(b), a, b)


def test_a_forked_child_is_refused_its_parents_handle_and_can_open_the_job_itself() -> None:
    outcome = run_caller("""
a, job = np.eye(200) + 1, c.Job(sys.argv[1], 200, c.REAL, run=issued(sys.argv[1]))
job.put(0, 0, a[:100])
if os.fork() == 0:
    try:
        job.flush()
    except c.Refusal as refusal:
        print(refusal)
    own = c.Job(sys.argv[1], 200, c.REAL, run=issued(sys.argv[1]))
    own.put(100, 0, a[100:])
    sys.exit(own.close())
assert os.wait()[1] == 0 and np.allclose(job.solve(a.sum(axis=1)), 1)""", new_id())
    assert outcome.returncode == 0 and "before a fork" in outcome.stdout


def library_of(source: str, folder: Path, *linked: str) -> str:
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "slow.so", *linked], input=source,
                   text=True, check=True)
    return str(folder / "slow.so")


SLOW_LOCKS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

static pid_t parent;
static __thread int taken;  // only the first are slow, or the workers would give up on a handshake
__attribute__((constructor)) static void start(void) { parent = getpid(); }

int pthread_rwlock_wrlock(pthread_rwlock_t* lock) {
  int (*real)(pthread_rwlock_t*) = dlsym(RTLD_NEXT, "pthread_rwlock_wrlock");
  const int outcome = real(lock);
  if (getpid() == parent && gettid() != parent && ++taken < 100) usleep(500);
  return outcome;
}"""


def test_children_that_are_forked_while_parts_are_being_sent_find_nothing_locked(
        scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The parent's threads are made to linger in OpenSSL's locks, so that most forks come at a bad time."""
    monkeypatch.setenv("LD_PRELOAD", library_of(SLOW_LOCKS, scratch))
    assert run_caller("""
import signal
a = np.eye(200) + 1

def fork_to_send(job_id, first_row):
    if child := os.fork():
        return child
    try:
        signal.alarm(120)
        own = c.Job(job_id, 200, c.REAL, run=issued(job_id))
        own.put(first_row, 0, a[first_row:first_row + 10])
        own.close()
        os._exit(0)
    finally:
        os._exit(1)

for _ in range(4):
    job, children = c.Job(None, 200, c.REAL), []
    job.set("run", issued(job.get("id")))
    for row in range(0, 100, 10):
        job.put(row, 0, a[row:row + 10])
        children.append(fork_to_send(job.get("id"), 100 + row))
    endings = [os.waitpid(child, 0)[1] for child in children]
    assert not any(endings), endings
    assert np.allclose(job.solve(a.sum(axis=1)), 1)""").returncode == 0


SLOW_CGROUPS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

volatile int reading_begun;

FILE* fopen64(const char* path, const char* mode) {
  FILE* (*real)(const char*, const char*) = dlsym(RTLD_NEXT, "fopen64");
  if (strstr(path, "proc/self/cgroup") && gettid() != getpid()) reading_begun = 1, usleep(500000);
  return real(path, mode);
}"""


def test_nor_does_one_that_is_forked_while_a_sending_thread_first_counts_the_cores(
        scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("LD_PRELOAD", library_of(SLOW_CGROUPS, scratch))
    assert run_caller("""
import ctypes, signal
from farsolve_lab import wait_until
begun = ctypes.c_int.in_dll(ctypes.CDLL(None), "reading_begun")
a = np.eye(200) + 1
job = c.Job(None, 200, c.REAL)
job_id = job.get("id")
job.set("run", issued(job_id))
job.put(0, 0, a[:100])
wait_until(lambda: begun.value, "a thread to count the cores", every_s=0.001)
if os.fork() == 0:
    signal.alarm(60)
    own = c.Job(job_id, 200, c.REAL, run=issued(job_id))
    own.put(100, 0, a[100:])
    own.close()
    os._exit(0)
assert os.wait()[1] == 0
assert np.allclose(job.solve(a.sum(axis=1)), 1)""").returncode == 0


SLOW_HANDSHAKES = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

volatile int handshake_begun;
static pthread_mutex_t in_openssl = PTHREAD_MUTEX_INITIALIZER;

int SSL_do_handshake(void* session) {
  int (*real)(void*) = dlsym(RTLD_NEXT, "SSL_do_handshake");
  pthread_mutex_lock(&in_openssl);
  handshake_begun = 1;
  usleep(200000);
  const int outcome = real(session);
  pthread_mutex_unlock(&in_openssl);
  return outcome;
}"""


def test_nor_does_one_that_is_forked_during_a_handshake_of_the_python_package(
        scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("LD_PRELOAD", library_of(SLOW_HANDSHAKES, scratch, "-Wl,--no-as-needed", "-lssl"))
    assert run_caller("""
import ctypes, farsolve, signal, threading
from farsolve_lab import wait_until
begun = ctypes.c_int.in_dll(ctypes.CDLL(None), "handshake_begun")
client = farsolve.Client(via="worker1")
threading.Thread(target=client.jobs).start()
wait_until(lambda: begun.value, "a handshake", every_s=0.001)
if os.fork() == 0:
    signal.alarm(120)
    client.jobs()
    os._exit(0)
assert os.wait()[1] == 0""").returncode == 0


def test_the_library_holds_at_most_256_mb_for_many_threads_and_two_jobs(
        new_cluster: NewCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("FARSOLVE_CONFIG", str(new_cluster(workers=2).config))
    outcome = run_caller("""
from concurrent.futures import ThreadPoolExecutor
from farsolve_lab.processes import peak_resident_bytes
tile = np.ones((100, 100))
before = peak_resident_bytes(os.getpid())
jobs = [c.Job(name, 6000, c.REAL, run=issued(name)) for name in "ab"]
with ThreadPoolExecutor(32) as threads:
    places = [divmod(int(k), 60) for k in np.random.default_rng(0).permutation(3000)]
    list(threads.map(lambda at: [job.put(100 * at[1], 100 * at[0], tile) for job in jobs], places))
for job in jobs:
    job.close()
print(peak_resident_bytes(os.getpid()) - before)""")
    assert 0 < int(outcome.stdout) < 256e6


def test_the_library_holds_at_most_256_mb_of_a_larger_matrix(new_cluster: NewCluster,
                                                             monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("FARSOLVE_CONFIG", str(new_cluster(workers=2).config))
    outcome = run_caller("""
from farsolve_lab.processes import peak_resident_bytes
block = np.ones((8000, 500))
before, job = peak_resident_bytes(os.getpid()), c.Job("big", 8000, c.REAL, run=issued("big"))
for first in range(0, 4000, 500):
    job.put(0, first, block)
    job.put(first, 0, block.T)
job.close()
print(peak_resident_bytes(os.getpid()) - before)""")
    assert 0 < int(outcome.stdout) < 256e6


def test_blocks_outlive_a_lost_worker_and_an_outage_and_a_callback_makes_up_for_more(
        new_cluster: NewCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = new_cluster(workers=4)
    monkeypatch.setenv("FARSOLVE_CONFIG", str(cluster.config))
    a, b = random_system()
    by_blocks, by_callback = c.Job("blocks", N, c.REAL, run=issued("blocks")), c.Job("callback", N, c.REAL)
    upload("blocks", a, column_ranges, range(RANKS - 1))
    cluster.wipe("worker2")
    column_ranges(by_blocks, a, RANKS - 1)
    assert_solves(by_blocks.solve(b), a, b)

    asked = by_callback.fill_from(a)
    by_callback.flush()
    cluster.wipe("worker1", "worker3", "worker4")
    by_callback.put(5, 0, a[5:7])
    with refused(c.UNAVAILABLE, ""):
        by_callback.flush()
    cluster.restart(*cluster.workers())
    for worker in cluster.workers():
        wait_until_it_serves(cluster, worker)
    assert_solves(by_callback.solve(b), a, b)
    assert sorted(asked) == sorted([*range(N), *range(N)])


def npy(array: Array) -> bytes:
    np.save(file := io.BytesIO(), array)
    return file.getvalue()


def from_pipe(name: str, data: bytes, job_id: str, first_row: int) -> subprocess.CompletedProcess[bytes]:
    options = ["--id", job_id, "--run", issued(job_id), "--n", str(N), "--first-row", str(first_row)]
    return subprocess.run([program(), "upload", name, *options], input=data, capture_output=True, timeout=120)


def test_any_runs_of_rows_come_from_files_pipes_and_python(cluster: Cluster, scratch: Path) -> None:
    (a, b), job_id = random_system(), new_id()
    system, client = System.of(scratch, a, b), farsolve.Client()
    np.save(scratch / "rows.npy", a[3:47])
    assert cluster.ask("upload", scratch / "rows.npy", id=job_id, n=N, first_row=3,
                       run=issued(job_id))["sent"] == 5
    assert cluster.ask("upload", scratch / "rows.npy", id=job_id, n=N, first_row=3,
                       run=issued(job_id))["sent"] == 0
    (scratch / "rows.bin").write_bytes(a[47:88].tobytes("F"))
    cluster.ask("upload", f"{scratch}/rows.bin:dtype=float64,order=F", id=job_id, n=N, first_row=47,
                run=issued(job_id))
    (scratch / "rows.bin").write_bytes(a[88:105].tobytes())
    client.upload(f"{scratch}/rows.bin:dtype=float64,order=C", id=job_id, n=N, rows=slice(88, 105),
                  run=issued(job_id))
    client.upload(iter(a[105:151]), id=job_id, n=N, rows=range(105, 151), run=issued(job_id))
    client.upload(a[:3], id=job_id, n=N, rows=slice(3), run=issued(job_id))
    arrays = npy(a[151:170]) + npy(a[170]) + npy(np.asfortranarray(a[171:222]))
    from_pipe("-", arrays, job_id, 151).check_returncode()
    early = cluster.run("commit", job_id, system.b, run=issued(job_id))
    assert early.code == 2 and "rows 222-332, columns 0-332 " in early.stderr
    from_pipe("/dev/stdin:dtype=float64,order=C", a[222:].tobytes(), job_id, 222).check_returncode()
    cluster.ask("commit", job_id, system.b, run=issued(job_id))
    cluster.finish(job_id, system)


def test_a_whole_matrix_from_a_pipe_is_refused_under_a_taken_id(cluster: Cluster, scratch: Path) -> None:
    (a, b), job_id = random_system(), new_id()
    cluster.submit(System.of(scratch, 2 * a, b), id=job_id)
    assert from_pipe("-", npy(a), job_id, 0).returncode == TAKEN


def test_a_pipe_that_is_repeated_outlasts_the_expiry_of_its_upload(new_cluster: NewCluster,
                                                                   scratch: Path) -> None:
    cluster = new_cluster(workers=4, settings={"upload_expiry_s": 10})
    a, b = random_system()
    system = System.of(scratch, a, b)
    cluster.ask("upload", system.a, id="job", n=N, run=issued("job"))
    os.mkfifo(pipe := scratch / "pipe")
    sender = cluster.start("upload", pipe, id="job", n=N, run=issued("job"))
    with pipe.open("wb") as rows:
        rows.write(npy(a[:3]))
        rows.flush()
        wait_until(lambda: cluster.run("status", "job").code == 5, "the upload to expire")
        rows.write(npy(a[3:]))
    sender.wait().checked()
    cluster.ask("commit", "job", system.b, run=issued("job"))
    cluster.finish("job", system)


@pytest.mark.parametrize("name, data, complaint", [
    ("-", b"", "is empty"), ("-", bytes(999), "dtype=TYPE"),
    ("-", npy(np.ones((4, N)))[:-9], "inside row 303"),
    ("-", npy(np.ones((4, 5))), "and n is 333"), ("-", npy(np.ones((34, N))), "past n"),
    ("-", npy(np.full((2, N), np.inf)), "infinity at row 300, column 0"),
    ("/dev/stdin:dtype=float32,order=C", bytes(4 * N * 34), "past n"),
    ("/dev/stdin:dtype=float64,order=C", bytes(8 * N + 8), "inside row 301"),
    ("/dev/stdin:dtype=float64", bytes(8 * N), "order=C"),
], ids=lambda value: value if isinstance(value, str) else "")
def test_a_bad_pipe_is_explained(name: str, data: bytes, complaint: str) -> None:
    outcome = from_pipe(name, data, new_id(), 300)
    assert outcome.returncode == 2 and complaint in outcome.stderr.decode()


def test_a_pipe_that_turns_out_too_long_leaves_no_rows_to_commit(cluster: Cluster, scratch: Path) -> None:
    (a, b), job_id = random_system(), new_id()
    misread = from_pipe("/dev/stdin:dtype=float64,order=C", a.astype(complex).tobytes(), job_id, 0)
    assert misread.returncode == 2
    assert "missing rows 0-332" in cluster.run("commit", job_id, System.of(scratch, a, b).b,
                                               run=issued(job_id)).stderr


def put_own(caller: str, job_id: str, a: Array, rows: int) -> Callable[[Array], object]:
    """Sends the first rows, and returns the same caller's commit."""
    if caller == "Python":
        client = farsolve.Client()
        client.upload(a[:rows], id=job_id, n=N, rows=range(rows), run=issued(job_id))
        return lambda b: client.commit(job_id, b, run=issued(job_id))
    job = c.Job(job_id, N, c.COMPLEX if a.dtype == complex else c.REAL)
    for columns in (slice(0, 100), slice(100, N)) if caller == "C in pieces" else (slice(0, N),):
        job.put(0, columns.start, a[:rows, columns])
        job.flush()
    return job.commit


@pytest.mark.parametrize("dtype, rival", [(float, (N, c.COMPLEX)), (complex, (N, c.REAL)),
                                          (float, (N + 50, c.REAL)), (float, (N - 50, c.REAL))])
@pytest.mark.parametrize("caller", ["C", "C in pieces", "Python"])
def test_a_commit_keeps_its_shape_when_a_rival_has_opened_the_id_with_another(
        caller: str, dtype: type, rival: tuple[int, int]) -> None:
    (a, b), job_id = random_system(dtype), new_id()
    commit = put_own(caller, job_id, a, N)
    c.Job(job_id, *rival).close()
    commit(b)
    assert_solves(farsolve.attach(job_id).result(), a, b)


@pytest.mark.parametrize("dtype, n", [(complex, N), (float, N + 50)])
@pytest.mark.parametrize("caller", ["C", "Python"])
def test_the_sender_of_a_piece_does_not_commit_a_rivals_matrix_of_another_shape(
        caller: str, dtype: type, n: int) -> None:
    (other, b), job_id = random_system(dtype, n), new_id()
    commit = put_own(caller, job_id, random_system()[0], 1)
    rival = c.Job(job_id, n, c.COMPLEX if dtype is complex else c.REAL)
    rival.put(0, 0, other)
    rival.flush()
    with pytest.raises((c.Refusal, farsolve.InvalidInput, farsolve.IdTaken)):
        commit(b)
    assert_solves(rival.solve(b, dtype), other, b)
