"""The Python package on a healthy cluster, as a user of scipy.linalg.solve would expect it."""

import hashlib
import inspect
import pickle
import shutil
import threading
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.context import ForkProcess
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import scipy.linalg
import scipy.sparse
from common import Example, new_id

import farsolve
from farsolve.progress import ProgressBar
from farsolve_lab import Cluster, System, wait_until
from farsolve_lab.system import Array

N = 150

pytestmark = pytest.mark.usefixtures("configured")


def random_system(n: int = N, seed: int = 1) -> tuple[Array, Array]:
    """A is far from symmetric, so that its transpose gives another x."""
    random = np.random.default_rng(seed)
    return random.standard_normal((n, n)), random.standard_normal(n)


def assert_solves(x: Array, a: Any, b: Any) -> None:
    expected = scipy.linalg.solve(np.asarray(a) + np.zeros(1), np.asarray(b) + np.zeros(1))
    assert (x.shape, x.dtype) == (expected.shape, expected.dtype)
    assert np.abs(x - expected).max() <= 1e-9 * np.abs(expected).max()


def reusing_one_buffer(a: Array) -> Callable[[], Iterator[Array]]:
    def blocks() -> Iterator[Array]:
        buffer = np.empty((7, len(a)), a.dtype)
        for first in range(0, len(a), 7):
            block = buffer[:len(a[first:first + 7])]
            block[:] = a[first:first + 7]
            yield block

    return blocks


FORMS: dict[str, Callable[[Array], Any]] = {
    "by rows": np.ascontiguousarray,
    "by columns": np.asfortranarray,
    "strided": lambda a: np.repeat(np.repeat(a, 2, axis=0), 3, axis=1)[::2, ::3],
    "reversed": lambda a: a[::-1, ::-1].copy()[::-1, ::-1],
    "a field of packed records": lambda a: np.rec.fromarrays([a > 0, a])["f1"],
    "big-endian": lambda a: a.astype(">f8"),
    "float32": lambda a: a.astype(np.float32),
    "long double": lambda a: a.astype(np.longdouble),
    "int8": lambda a: a.astype(np.int8),
    "lists": lambda a: a.tolist(),
    "a function of blocks": reusing_one_buffer,
    "a function of one block": lambda a: lambda: [a],
    "an iterator of rows": iter,
}


def test_every_form_of_the_same_numbers_is_the_command_lines_job(cluster: Cluster, scratch: Path) -> None:
    a, b = random_system()
    a, job_id = np.trunc(10 * a) + 0.0, new_id()
    system = System.of(scratch, a, b)
    cluster.solve(system, id=job_id)
    for name, form in FORMS.items():
        assert np.array_equal(farsolve.solve(form(a), b, id=job_id), np.load(system.x)), name
    with pytest.raises(farsolve.IdTaken):
        farsolve.solve(a.T, b, id=job_id)


@pytest.mark.parametrize("form", ["by rows", "by columns", "a function of blocks"])
def test_the_answer_is_scipys(form: str) -> None:
    a, b = random_system()
    x = farsolve.solve(FORMS[form](a), b)
    assert_solves(x, a, b)
    x[0] = 0  # it is the caller's own


@pytest.mark.parametrize("a_factor, b_factor", [(1j, 1j), (1j, 0), (0, 1j)])
def test_a_complex_system_is_scipys_and_the_command_lines(cluster: Cluster, scratch: Path, a_factor: complex,
                                                          b_factor: complex) -> None:
    (a, b), (other_a, other_b) = random_system(), random_system(seed=2)
    a, b = a + a_factor * other_a, b + b_factor * other_b
    job = farsolve.submit(np.asfortranarray(a), b)
    assert_solves(job.result(), a, b)
    cluster.submit(System.of(scratch, a, b), id=job.id)
    farsolve.submit(reusing_one_buffer(a), b, id=job.id)
    loads = other_b if a_factor else 1j * other_b  # of the other kind than the matrix
    assert_solves(job.solve(loads), a, loads)


@pytest.mark.parametrize("columns", [1, 3, 7100])
def test_x_has_the_shape_of_b(columns: int) -> None:
    a, _ = random_system()
    b = np.random.default_rng(2).standard_normal((columns, N)).T
    assert_solves(farsolve.solve(a, b), a, b)


@pytest.mark.parametrize("a, b", [([[4]], [2]), (4.0, 2.0), ([[True, False], [True, True]], [[1], [3]])])
def test_the_smallest_systems_are_solved(a: Any, b: Any) -> None:
    assert_solves(farsolve.solve(a, b), a, b)


@pytest.mark.parametrize("n, shape", [(0, (0,)), (0, (0, 2)), (3, (3, 0))])
def test_an_empty_system_has_an_empty_answer(n: int, shape: tuple[int, ...]) -> None:
    assert farsolve.solve(np.eye(n), np.empty(shape)).shape == shape


def with_entry(array: Array, index: tuple[int, ...], value: float) -> Array:
    array[index] = value
    return array


@pytest.mark.parametrize("a, b, message", [
    (np.ones((2, 3)), np.ones(2), "must be square"),
    (np.ones((2, 2, 2)), np.ones(2), "must be square"),
    (np.eye(3), np.ones(2), "wrong length"),
    (np.eye(2), np.ones((2, 1, 1)), "vector or a matrix"),
    (with_entry(np.eye(99), (70, 5), np.nan), np.ones(99), "A has a NaN at row 70, column 5"),
    (np.eye(3), with_entry(np.ones(3), (2,), np.inf), "b has an infinity at row 2"),
    (scipy.sparse.eye(3), np.ones(3), "sparse"),
    (np.ma.MaskedArray(np.eye(2)), np.ones(2), "masked"),  # type: ignore[no-untyped-call]
    ([["a"]], [1], "numbers"),
    (None, [1], "numbers"),
    (lambda: [np.eye(3)[:2]], np.ones(3), "end after 2 rows"),
    (lambda: [np.eye(3), np.ones(3)], np.ones(3), "more than 3 rows"),
    (lambda: [np.ones((3, 2))], np.ones(3), "n is 3"),
    (lambda: [np.ones(2), [1j, 1]], np.ones(2), "the first must be complex too"),
    ("nowhere.npy", np.ones(3), "No such file"),
])
def test_bad_input_is_a_value_error(a: Any, b: Any, message: str) -> None:
    with pytest.raises(ValueError, match=message) as raised:
        farsolve.solve(a, b)
    assert isinstance(raised.value, farsolve.InvalidInput)


def test_an_error_in_the_users_function_reaches_the_caller_and_makes_no_job() -> None:
    def blocks() -> Iterator[Array]:
        yield np.eye(N)[:100]
        raise ZeroDivisionError

    job_id = new_id()
    with pytest.raises(ZeroDivisionError):
        farsolve.solve(blocks, np.ones(N), id=job_id)
    assert farsolve.attach(job_id).status().state == "uploading"


@pytest.mark.parametrize("family", ["singular-consistent", "zero-row"])
def test_a_singular_matrix_is_a_linalg_error(example: Example, family: str) -> None:
    system = example(family, N)
    with pytest.raises(np.linalg.LinAlgError, match="singular") as raised:
        farsolve.solve(system.a, system.b)
    error = pickle.loads(pickle.dumps(raised.value))  # as a pool of processes would
    assert isinstance(error, farsolve.SingularMatrix) and error.job_id
    assert farsolve.attach(error.job_id).wait().state == "failed"


def test_only_an_ill_conditioned_matrix_warns_and_does_so_in_the_callers_name() -> None:
    with pytest.warns(scipy.linalg.LinAlgWarning, match="ill-conditioned") as caught:
        farsolve.solve(scipy.linalg.hilbert(10), np.ones(10))
    assert [warning.filename for warning in caught] == [__file__]
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        farsolve.solve(*random_system())


def test_a_handle_follows_a_job_from_submission_to_deletion(cluster: Cluster) -> None:
    a, b = random_system()
    job = farsolve.submit(a, b, precision="fp64", panel_width=32)
    assert len(job.status().stored_at_sites) >= 2
    status = farsolve.attach(job.id).wait()
    assert [(each.precision, each.panel_width) for each in status.attempts] == [("fp64", 32)]
    assert hashlib.sha256(job.result().data).hexdigest() == cluster.status(job.id)["result_sha256"]
    assert "componentwise" in job.report()
    assert job.id in [each.id for each in farsolve.Client().jobs()]
    job.delete()
    with pytest.raises(farsolve.NoSuchJob):
        farsolve.attach(job.id)
    with pytest.raises(farsolve.IdTaken):
        farsolve.submit(a, b, id=job.id)


def test_a_timeout_leaves_the_job_running_until_it_is_cancelled() -> None:
    with pytest.raises(TimeoutError) as raised:
        farsolve.submit(*random_system(900), panel_width=1).result(timeout=0.2)
    assert isinstance(raised.value, farsolve.Timeout) and raised.value.job_id
    job = farsolve.attach(raised.value.job_id)
    assert not job.status().ended
    assert job.cancel().state == "cancelled"
    with pytest.raises(farsolve.JobCancelled):
        job.result()


def test_new_load_cases_reuse_the_stored_matrix() -> None:
    a, b = random_system()
    first = farsolve.submit(a, b)
    loads = np.random.default_rng(3).standard_normal((N, 2))
    assert_solves(first.solve(loads), a, loads)
    assert first.submit(b * 2).wait().attempts[-1].reused_factors
    with pytest.raises(ValueError, match="wrong length"):
        first.solve(b[1:])


@pytest.mark.parametrize("a_factor, b_factor", [(1, 1), (1j, 1), (1, 1j)])
def test_machines_upload_their_own_rows(cluster: Cluster, a_factor: complex, b_factor: complex) -> None:
    a, b = random_system(333)
    a, b = a_factor * a, b_factor * b
    job_id, client = new_id(), farsolve.Client()
    shares = [farsolve.share_of_rows(333, index, 4) for index in range(4)]
    printed = cluster.ask("rows", n=333, share="2/4")
    assert shares[2] == range(printed["first_row"], printed["end_row"])

    def upload(rows: range) -> None:
        client.upload(a[rows], id=job_id, n=333, rows=rows)

    with ThreadPoolExecutor() as machines:
        list(machines.map(upload, shares[:3]))
    upload(range(shares[3].start - 3, 333))
    assert_solves(client.commit(job_id, b).result(), a, b)


def test_a_commit_names_the_parts_that_are_missing() -> None:
    job_id, client = new_id(), farsolve.Client()
    client.upload([[1, 2]], id=job_id, n=2, rows=range(1))
    with pytest.raises(ValueError, match="parts 1 of A are missing"):
        client.commit(job_id, [1, 1])


def test_another_user_reaches_a_job_only_while_it_is_shared(cluster: Cluster) -> None:
    owner, reader = (farsolve.Client(cluster.add_user(name).config) for name in ("py-owner", "py-reader"))
    a, b = random_system()
    job = owner.submit(a, b, id="bridge")
    with pytest.raises(farsolve.NotAllowed):
        reader.attach("py-owner/bridge")
    job.share("py-reader")
    shared = reader.attach("py-owner/bridge")
    assert np.array_equal(shared.result(), job.result())
    assert_solves(shared.solve(2 * b, id="bridge"), a, 2 * b)
    with pytest.raises(farsolve.NotAllowed):
        shared.delete()
    job.unshare("py-reader")
    with pytest.raises(farsolve.NotAllowed):
        shared.result()


def test_a_full_quota_and_a_token_revoked_in_an_upload_are_not_retried(cluster: Cluster) -> None:
    client = farsolve.Client(cluster.add_user("py-limited", max_jobs=1).config)

    def blocks() -> Iterator[Array]:
        yield np.eye(1, 4096)
        with pytest.raises(farsolve.OverQuota):
            client.submit([[1]], [1])
        cluster.ask("user", "remove", "py-limited")
        yield np.eye(63, 4096)  # a heavy part, which is refused before it is sent

    with pytest.raises(farsolve.NotAllowed, match="token"):
        client.upload(blocks, id="large", n=4096, rows=range(64))


def test_forked_processes_do_not_share_a_clients_connections() -> None:
    client = farsolve.Client(via="worker1")
    jobs = [client.submit([[1]], [load]) for load in range(4)]

    def read_often(job: farsolve.Job, load: int) -> None:
        assert all(job.result(timeout=60) == [load] for _ in range(20))

    children = [ForkProcess(target=read_often, args=(job, load)) for load, job in enumerate(jobs)]
    for child in children:
        child.start()
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0] * 4


def test_an_estimate_counts_the_dtype_and_says_what_does_not_fit() -> None:
    real, huge = farsolve.estimate(2000), farsolve.estimate(10**6)
    assert real["fits"] and real["seconds"]["solve"] > 0
    assert farsolve.estimate(2000, dtype=np.complex64)["input_bytes"] == 2 * real["input_bytes"]
    assert not huge["fits"] and huge["reason"]


def test_a_missing_configuration_says_what_to_set(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("FARSOLVE_CONFIG")
    with pytest.raises(farsolve.InvalidInput, match="FARSOLVE_CONFIG"):
        farsolve.solve([[1]], [1])


def test_bad_input_without_an_id_leaves_nothing_to_fill_a_quota(cluster: Cluster) -> None:
    def breaking_off() -> Iterator[Array]:
        yield a[:100]
        raise ZeroDivisionError

    a, b = random_system()
    client = farsolve.Client(cluster.add_user("hasty", max_jobs=1).config)
    with pytest.raises(ValueError):
        client.solve(a * np.nan, b)
    with pytest.raises(ZeroDivisionError):
        client.solve(breaking_off, b)
    assert client.jobs() == []

    with pytest.raises(ValueError):
        client.solve(a * np.nan, b, id="named")
    assert_solves(client.solve(a, b, id="named"), a, b)


def test_an_alarm_after_the_commit_does_not_delete_the_job(monkeypatch: pytest.MonkeyPatch) -> None:
    def interrupted(bar: ProgressBar, progress: dict[str, Any]) -> None:
        if "sent" in progress:
            wait_until(lambda: any(job.acknowledged for job in client.jobs() if job.label == label), "it")
            raise RuntimeError("time is up")

    (a, b), client, label = random_system(), farsolve.Client(), new_id()
    with monkeypatch.context() as patch, pytest.raises(RuntimeError) as raised:
        patch.setattr(ProgressBar, "follow", interrupted)
        client.solve(a, b, label=label)
    [job_id] = [job.id for job in client.jobs() if job.label == label]
    assert_solves(farsolve.attach(job_id).result(), a, b)
    assert job_id in raised.value.__notes__[0]


def test_a_function_runs_once_and_in_the_callers_thread() -> None:
    def blocks() -> Iterator[Array]:
        for row in a:
            threads.append(threading.get_ident())
            yield row

    a, b = random_system()
    threads: list[int] = []
    assert_solves(farsolve.solve(blocks, b), a, b)
    assert threads == [threading.get_ident()] * N


def test_a_timeout_in_one_thread_leaves_the_clients_other_calls_alone() -> None:
    (a, b), client = random_system(), farsolve.Client()
    slow = client.submit(*random_system(900), panel_width=1)
    with ThreadPoolExecutor() as threads:
        patient = threads.submit(slow.wait)
        with pytest.raises(farsolve.Timeout):
            slow.wait(timeout=0.1)
        slow.cancel()
    assert patient.result().state == "cancelled"
    assert_solves(client.solve(a, b), a, b)


def test_help_shows_a_signature_that_fits_a_few_lines() -> None:
    assert len(str(inspect.signature(farsolve.solve))) < 500
    assert len(str(inspect.signature(farsolve.Job.solve))) < 450


def test_a_job_survives_pickling_without_its_token_and_says_whether_it_is_done(
        cluster: Cluster, scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    a, b = random_system()
    user = cluster.add_user("u" + new_id()[:8])
    client = farsolve.Client(user.config)
    client.upload(a, id="job", n=N, rows=range(N))
    assert not client.attach("job").done()
    job = client.commit("job", b, label="pickled")
    pickled = pickle.dumps(job)
    assert user.token.encode() not in pickled
    assert_solves(pickle.loads(pickled).result(), a, b)
    assert job.done() and job.logs()[0]["message"].startswith("The upload began")

    monkeypatch.setenv("FARSOLVE_CONFIG", str(shutil.move(user.config, scratch / "elsewhere.toml")))
    assert pickle.loads(pickled).status().label == "pickled"


def test_a_pickled_job_is_never_taken_for_another_with_its_id(
        cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    names = ["u" + new_id()[:8] for _ in range(2)]
    ada, bob = (cluster.add_user(name) for name in names)
    farsolve.Client(bob.config).solve(np.eye(3), [7, 8, 9], id="dam")
    job = farsolve.Client(ada.config).submit(np.eye(3), [1, 2, 3], id="dam")
    pickled = pickle.dumps(job)
    assert pickle.loads(pickled).id == "dam"

    ada.config.unlink()  # as on Bob's machine
    monkeypatch.setenv("FARSOLVE_CONFIG", str(bob.config))
    for call in ("result", "delete"):
        with pytest.raises(farsolve.NotAllowed):
            getattr(pickle.loads(pickled), call)()
    job.share(names[1])
    assert list(pickle.loads(pickled).result()) == [1, 2, 3]
    assert list(pickle.loads(pickled).solve([4, 5, 6])) == [4, 5, 6]

    # As on another cluster, where his name is hers.
    pickled = pickled.replace(f"{names[0]}/".encode(), f"{names[1]}/".encode())
    for call in ("result", "delete"):
        with pytest.raises(farsolve.NoSuchJob, match="not the one that was pickled"):
            getattr(pickle.loads(pickled), call)()


@pytest.mark.parametrize("options", [
    {"transpose": "N"}, {"transpose": "C"}, {"transpose": 2}, {"transpose": True, "conjugate": "no"}])
def test_a_transposition_that_is_not_true_or_false_is_refused(options: dict[str, Any]) -> None:
    with pytest.raises(farsolve.InvalidInput, match="True or False"):
        farsolve.solve(np.eye(2), np.ones(2), **options)


class Variable:
    """As netCDF's, whose slices are masked arrays."""

    def __init__(self, numbers: Array, mask: Array | bool) -> None:
        self.shape, self.dtype = numbers.shape, numbers.dtype
        self._masked: Any = np.ma.MaskedArray(numbers, mask)  # type: ignore[no-untyped-call]

    def __getitem__(self, rows: slice | int) -> Any:
        return self._masked[rows]


def test_masked_entries_are_refused_wherever_they_hide() -> None:
    a, b = random_system()
    hidden = Variable(a, a == a[7, 9])
    systems: list[Any] = [(hidden, b), (a, Variable(b, b == b[7])), ([hidden[i] for i in range(N)], b)]
    for system in systems:
        with pytest.raises(farsolve.InvalidInput, match="masked"):
            farsolve.solve(*system)
    plain: Any = Variable(a, False)
    assert_solves(farsolve.solve(plain, b), a, b)


@pytest.mark.parametrize("dtype", [float, complex])
@pytest.mark.filterwarnings("ignore:.*masked element")
def test_a_masked_entry_is_refused_in_nested_lists(dtype: type) -> None:
    a: Array = np.eye(3, dtype=dtype)
    b: Array = np.ones((3, 2), dtype)
    hidden: list[Any] = [[list(row) for row in each] for each in (a, b)]
    for rows in hidden:
        rows[0][1] = np.ma.masked
    systems: list[Any] = [(hidden[0], b), (tuple(map(tuple, hidden[0])), b), (iter([hidden[0]]), b),
                          (a, hidden[1])]
    for system in systems:
        with pytest.raises(farsolve.InvalidInput, match="masked"):
            farsolve.solve(*system)
    assert_solves(farsolve.solve(a.tolist(), b.tolist()), a, b)
