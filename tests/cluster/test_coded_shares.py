"""Rows that come in order, or from several senders, travel coded too, and are the same job as ever."""

import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

import c_library as c
import numpy as np
import pytest
from common import BAD_INPUT, TAKEN, NewCluster, new_id
from tap import Tap
from test_coded_uploads import ring, shuffled, slabs_in, system_of, tapping

import farsolve
from farsolve_lab import Cluster, program
from farsolve_lab.system import Array

pytestmark = pytest.mark.usefixtures("configured")

N = 1800  # in strips of 504 rows, which are 9 raw parts and one slab each
A, B = ring(N), np.cos(np.arange(N))


@pytest.fixture
def tap(cluster: Cluster, scratch: Path) -> Iterator[Tap]:
    with tapping(cluster, scratch) as server:
        yield server


def assert_solves(a: Array, x: Array) -> None:
    assert np.abs(a @ x - B).max() < 1e-12


class Run:
    """The senders of one matrix, and its commit."""

    def __init__(self, way: Cluster | Tap) -> None:
        self.client, self.id = way.client if isinstance(way, Tap) else farsolve.Client(way.config), new_id()
        self.name = self.client.begin(self.id)

    def upload(self, a: Array, first: int, end: int, coding: farsolve.job.Coding = "coded") -> None:
        self.client.upload(a[first:end], id=self.id, n=N, rows=slice(first, end), run=self.name,
                           coding=coding)

    def solve(self) -> Array:
        return self.client.commit(self.id, B, run=self.name).result()


@pytest.mark.parametrize("form", ["blocks", "iterator", "function"])
def test_computed_rows_are_solved_from_far_fewer_bytes(tap: Tap, form: str) -> None:
    a = shuffled(A) if form == "blocks" else A
    given = {"blocks": farsolve.Blocks(lambda rows, cols: a[np.ix_(rows, cols)], N), "iterator": iter(a),
             "function": lambda: np.array_split(a, 7)}[form]
    job_id = new_id()
    x = tap.client.solve(given, B, id=job_id, coding="coded")  # type: ignore[arg-type]
    assert_solves(a, x)
    assert len(slabs_in(tap.parts)) == len(tap.parts) and tap.bytes_of_parts < 0.6 * a.nbytes
    assert np.array_equal(tap.client.solve(np.asfortranarray(a), B, id=job_id), x)


FAILING_ROWS = """
import os, signal, sys, numpy as np, farsolve
a = np.load(sys.argv[1])
def rows(last, trouble):
    yield from np.array_split(a[:last], 6)
    trouble()
    yield a[last:]
for last in range(300, len(a), 210):
    for trouble in (lambda: 1 / 0), (lambda: os.kill(os.getpid(), signal.SIGINT)):
        try:
            farsolve.solve(lambda: rows(last, trouble), np.ones(len(a)), coding="coded")
            sys.exit("the trouble did not arrive")
        except (ZeroDivisionError, KeyboardInterrupt):
            pass
"""


def test_rows_that_fail_while_a_strip_is_coded_end_only_the_call(scratch: Path) -> None:
    np.save(scratch / "A.npy", A)
    done = subprocess.run([sys.executable, "-c", FAILING_ROWS, scratch / "A.npy"], capture_output=True)
    assert done.returncode == 0, done.stderr


def test_an_iterator_that_turns_out_to_be_noise_goes_raw_with_all_its_rows(tap: Tap) -> None:
    n, random = 11_600, np.random.default_rng(1)
    first = random.standard_normal((600, n))

    def rows() -> Iterator[Array]:
        for _ in range(n // len(first)):
            if not passed.is_set():
                yield first
        assert passed.wait(120)
        raise StopAsyncIteration

    def look_at_part_0(path: str, body: bytes) -> str:
        if "/matrix/0?" in path:
            seen.append(body), passed.set()  # type: ignore[func-returns-value]
        return path

    seen: list[bytes] = []
    passed, tap.redirect = threading.Event(), look_at_part_0
    with pytest.raises(StopAsyncIteration):
        tap.client.submit(rows(), np.ones(n), id=(job_id := new_id()))
    assert seen[0] == first[:64].tobytes() and not slabs_in(tap.parts)
    tap.client.attach(job_id).delete()


def test_the_workers_code_the_strips_that_senders_share_or_send_raw(cluster: Cluster) -> None:
    a, run = ring(N, complex), Run(cluster)
    run.upload(a, 1400, N)
    run.upload(a, 0, 700)
    run.upload(a, 700, 1400, "raw")
    x = run.solve()
    assert_solves(a, x)
    assert cluster.status(run.id)["matrix"]["coded"]
    assert np.array_equal(run.solve(), x)
    assert np.array_equal(run.client.solve(np.asfortranarray(a), B, id=run.id), x)
    a[800, 3] = np.nextafter(a[800, 3].real, 0)
    with pytest.raises(farsolve.IdTaken):
        run.client.solve(a, B, id=run.id)


def test_rows_that_come_twice_with_the_same_numbers_do_no_harm(cluster: Cluster) -> None:
    run = Run(cluster)
    run.upload(A, 0, N)
    run.upload(A, 30, 240, "raw")  # pieces and parts that have the numbers of slabs and of the cut
    assert_solves(A, run.solve())


@pytest.mark.parametrize("first, end, coding", [(100, 110, "raw"), (56, 112, "raw"), (0, 504, "coded")])
def test_rows_that_come_twice_with_other_numbers_are_refused(cluster: Cluster, first: int, end: int,
                                                             coding: farsolve.job.Coding) -> None:
    run, changed = Run(cluster), A.copy()
    changed[105, 1700] = np.nextafter(A[105, 1700], 0)
    run.upload(A, 0, 504)
    run.upload(changed, first, end, coding)
    with pytest.raises(farsolve.IdTaken, match="different numbers"):
        run.solve()


def test_an_iterator_resumes_an_upload_that_stopped_within_a_strip(cluster: Cluster) -> None:
    run = Run(cluster)
    run.upload(A, 0, 900)
    run.client.upload(iter(A), id=run.id, n=N, rows=slice(0, N), run=run.name, coding="coded", resume=True)
    assert_solves(A, run.solve())


def test_a_gap_is_named_and_a_repeated_sender_sends_only_what_is_missing(tap: Tap) -> None:
    run = Run(tap)
    run.upload(A, 0, 1008)
    with pytest.raises(farsolve.Error, match="1008-1799"):
        run.solve()
    tap.parts.clear()
    run.upload(A, 0, N)
    assert slabs_in(tap.parts) == [2, 3] and len(tap.parts) == 2
    assert_solves(A, run.solve())


def test_only_other_numbers_after_the_commit_keep_it_from_being_repeated(cluster: Cluster,
                                                                         scratch: Path) -> None:
    system, job_id = system_of(scratch, A), new_id()
    run = cluster.ask("begin", job_id)["run"]

    def upload(file: Path) -> int:
        return cluster.run("upload", file, id=job_id, n=N, run=run, coding="coded").code

    assert upload(system.a) == 0
    cluster.ask("commit", job_id, system.b, run=run)
    assert upload(system.a) == TAKEN
    cluster.ask("commit", job_id, system.b, run=run)
    assert upload(system_of(scratch / "other", 2 * A).a) == TAKEN
    assert cluster.run("commit", job_id, system.b, run=run).code == TAKEN
    cluster.finish(job_id, system)


def test_columns_that_are_put_are_the_job_that_senders_have_coded(cluster: Cluster) -> None:
    n = 2600  # more than the C library keeps back, so that its columns travel as pieces
    a, b, job_id = ring(n), np.cos(np.arange(n)), new_id()
    with farsolve.Client(cluster.config) as client:
        run = client.begin(job_id)
        for rows in slice(0, n // 2), slice(n // 2, n):
            client.upload(a[rows], id=job_id, n=n, rows=rows, run=run, coding="coded")
        x = client.commit(job_id, b, run=run).result()

    def repeat_by_columns(numbers: Array) -> Array:
        job = c.Job(job_id, n, c.REAL)
        for first in range(0, n, 200):
            job.put(0, first, np.asfortranarray(numbers[:, first:first + 200]))
        return job.solve(b)

    assert cluster.status(job_id)["matrix"]["coded"] and np.array_equal(repeat_by_columns(a), x)
    a[7, 2000] *= 2
    with pytest.raises(c.Refusal, match=f"^{TAKEN}: "):
        repeat_by_columns(a)


def test_pipes_code_their_whole_strips_and_name_a_nan(cluster: Cluster, scratch: Path) -> None:
    system, job_id = system_of(scratch, A), new_id()
    run = cluster.ask("begin", job_id)["run"]

    def pipe(rows: Array, first: int) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(
            [program(), "upload", "/dev/stdin:dtype=float64,order=C", f"--id={job_id}", f"--n={N}",
             f"--run={run}", f"--first-row={first}", "--coding=coded"],
            input=rows.tobytes(), capture_output=True)

    bad = A[:600].copy()
    bad[300, 17] = np.nan
    refused = pipe(bad, 0)
    assert refused.returncode == BAD_INPUT and b"NaN at row 300, column 17" in refused.stderr
    assert pipe(A[:700], 0).returncode == 0 and pipe(A[700:], 700).returncode == 0
    raw = cluster.request("GET", f"/v1/jobs/{job_id}/parts?run={run}").json["matrix"]
    assert raw and all(9 <= part["part"] < 18 for part in raw)  # the strip that they share
    cluster.ask("commit", job_id, system.b, run=run)
    cluster.finish(job_id, system)


def filled(job_id: str, a: Array, order: int = c.ROW_MAJOR) -> tuple[c.Job, list[int]]:
    job = c.Job(job_id, N, c.REAL)
    job.set("coding", "coded")
    return job, job.fill_from(a, order)


def test_a_callback_is_asked_once_and_its_program_may_be_repeated(cluster: Cluster) -> None:
    job_id = new_id()
    job, asked = filled(job_id, A, c.COL_MAJOR)
    x = job.solve(B)
    assert_solves(A, x)
    assert asked == list(range(N)) and cluster.status(job_id)["matrix"]["coded"]
    assert np.array_equal(filled(job_id, A)[0].solve(B), x)
    assert np.array_equal(farsolve.solve(A, B, id=job_id), x)
    with pytest.raises(c.Refusal, match=f"^{c.CONFLICT}"):
        filled(job_id, 2 * A)[0].solve(B)


def test_a_callback_is_asked_again_for_slabs_that_are_gone(cluster: Cluster) -> None:
    job, asked = filled(job_id := new_id(), A)
    job.flush()
    own = {"n": N, "run": cluster.status(job_id)["uploads"][0]["run"]}
    upload = cluster.request("POST", f"/v1/jobs/{job_id}/compare", own).json["upload"]
    assert cluster.request("POST", f"/v1/jobs/{job_id}/abort?upload={upload}").status == 200
    assert_solves(A, job.solve(B))
    assert len(asked) == 2 * N


def test_the_slabs_of_senders_that_have_left_outlive_a_site(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=8, settings={"defer_parity_from_n": 0, "low_rank_from_n": 0})
    run = Run(cluster)
    run.upload(A, 0, 700)
    run.upload(A, 700, N)
    cluster.wipe(*(lost := cluster.workers(cluster.sites()[0])))
    cluster.restart(*lost)
    assert_solves(A, run.solve())
