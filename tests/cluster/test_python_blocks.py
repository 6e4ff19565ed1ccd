"""farsolve.Blocks: A as a function of rows and columns, on a cluster and here."""

import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from common import new_id
from test_coded_uploads import tapping

import farsolve
from farsolve_lab import Cluster
from farsolve_lab.system import Array

pytestmark = pytest.mark.usefixtures("configured")

Way = Callable[[farsolve.Blocks, Array], Array]


def by_three_senders(a: farsolve.Blocks, b: Array) -> Array:
    client, id = farsolve.Client(), new_id()
    for index in range(3):
        client.upload(a, id=id, n=a.n, rows=slice(a.n * index // 3, a.n * (index + 1) // 3))
    return client.commit(id, b).result()


WAYS: dict[str, Way] = {
    "solve": farsolve.solve,
    "submit": lambda a, b: farsolve.submit(a, b, id=new_id()).result(),
    "factor": lambda a, b: farsolve.lu_solve(farsolve.lu_factor(a), b),
    "upload": by_three_senders,
    "here": lambda a, b: farsolve.solve(a, b, here=True),
}
every_way = pytest.mark.parametrize("way", WAYS.values(), ids=WAYS)


@every_way
@pytest.mark.parametrize("n, dtype", [(90, "complex128"), (1100, "float64")])
def test_each_entry_is_asked_for_once_by_the_callers_thread(way: Way, n: int, dtype: str) -> None:
    random = np.random.default_rng(n)
    a = random.standard_normal((n, n * np.dtype(dtype).itemsize // 8)).view(dtype) + 99 * np.eye(n)
    b = random.standard_normal(n)
    asked, buffer, threads = np.zeros((n, n), int), np.empty_like(a), set()

    def f(rows: Array, cols: Array) -> Array:
        threads.add(threading.current_thread())
        asked[np.ix_(rows, cols)] += 1
        buffer[:len(rows)] = a[np.ix_(rows, cols)]
        cols += 1  # as for a Fortran routine
        return buffer[:len(rows)]

    assert a @ way(farsolve.Blocks(f, n, dtype), b) == pytest.approx(b, abs=1e-8)
    assert (asked == 1).all() and threads == {threading.current_thread()}


def identity(rows: Array, cols: Array) -> Array:
    return np.equal.outer(rows, cols).astype(float)


def test_a_small_matrix_is_not_computed_again_for_a_part_that_is_sent_again(cluster: Cluster,
                                                                            scratch: Path) -> None:
    asked: list[int] = []
    broken: list[str] = []

    def f(rows: Array, cols: Array) -> Array:
        asked.extend(rows)
        return identity(rows, cols)

    def break_once(path: str, body: bytes) -> str:
        if "/matrix/0?" in path and not broken:
            broken.append(path)
            raise ConnectionError
        return path

    with tapping(cluster, scratch) as tap:
        tap.redirect = break_once
        assert tap.client.solve(farsolve.Blocks(f, 1100), np.ones(1100)) == pytest.approx(1)
    assert broken and sorted(asked) == list(range(1100))


@every_way
def test_a_wrong_block_is_named(way: Way) -> None:
    wrong: list[tuple[Callable[[Array, Array], Any], str]] = [
        (lambda i, j: identity(i, j)[:, 1:], r"has the shape \(\d+, 29\), and must have \(\d+, 30\)"),
        (lambda i, j: identity(i, j).ravel(), "has the shape"),
        (lambda i, j: None, "must be a dense array of numbers"),
        (lambda i, j: 1j * identity(i, j), "is complex128, and Blocks was told float64"),
        (lambda i, j: identity(i, j).astype("f4"), "is float32, and Blocks was told float64"),
        (lambda i, j: np.where(np.outer(i == 25, j == 7), np.nan, identity(i, j)), "nan at row 25, column 7"),
    ]
    for f, message in wrong:
        with pytest.raises(farsolve.InvalidInput, match=message):
            way(farsolve.Blocks(f, 30), np.ones(30))


@every_way
def test_the_message_has_the_rows_of_the_wrong_block(way: Way) -> None:
    """The library asks for blocks in any order."""
    asked: list[Array] = []
    with pytest.raises(farsolve.InvalidInput) as raised:
        way(farsolve.Blocks(lambda rows, cols: asked.append(rows), 30), np.ones(30))
    assert any(f"f's block of rows {rows[0]} to {rows[-1]} must be a dense array" in str(raised.value)
               for rows in asked)


@every_way
def test_the_functions_own_exception_reaches_the_caller(way: Way) -> None:
    mine = ZeroDivisionError("element 12 has no area")

    def f(rows: Array, cols: Array) -> Array:
        if 700 in rows:
            raise mine
        return identity(rows, cols)

    with pytest.raises(ZeroDivisionError) as raised:
        way(farsolve.Blocks(f, 1100), np.ones(1100))
    assert raised.value is mine


@pytest.mark.parametrize("here", [False, True])
def test_single_precision_counts_as_rounded(here: bool) -> None:
    hilbert = farsolve.Blocks(lambda i, j: (1 / (np.add.outer(i, j) + 1)).astype("f4"), 9, "float32")
    with pytest.raises(np.linalg.LinAlgError):
        farsolve.solve(hilbert, np.ones(9), here=here)


def test_it_is_the_same_job_as_its_array() -> None:
    id, b = new_id(), np.arange(1200.)
    farsolve.submit(np.eye(1200), b, id=id)
    assert farsolve.solve(farsolve.Blocks(identity, 1200), b, id=id) == pytest.approx(b)
    with pytest.raises(farsolve.IdTaken):
        farsolve.solve(farsolve.Blocks(lambda i, j: 2 * identity(i, j), 1200), b, id=id)


def test_wrong_arguments_are_refused() -> None:
    wrong: list[Any] = [(np.eye(3), 3), (identity, 0), (identity, 3.0), (identity, 3, "real"),
                        (identity, 3, str), (identity, 3, "float16")]
    for arguments in wrong:
        with pytest.raises(farsolve.InvalidInput):
            farsolve.Blocks(*arguments)
    with pytest.raises(farsolve.InvalidInput, match="these Blocks have n = 3"):
        farsolve.Client().upload(farsolve.Blocks(identity, 3), id=new_id(), n=4, rows=slice(2))
    for way in WAYS.values():
        with pytest.raises(farsolve.InvalidInput):
            way(farsolve.Blocks(identity, 3), np.ones(4))


def test_a_block_that_is_turned_is_refused_here_too() -> None:
    a = np.triu(np.ones((40, 40)))
    with pytest.raises(farsolve.InvalidInput, match="has the shape"):
        farsolve.solve(farsolve.Blocks(lambda rows, cols: a[np.ix_(rows, cols)].T, 40), a[0], here=True)


@pytest.mark.parametrize("coding", ["raw", "coded"])
def test_a_resumed_upload_asks_only_for_the_rows_that_are_missing(coding: Any) -> None:
    n, id = 2100, new_id()
    a, b, asked = 1 / (0.5 + abs(np.arange(n)[:, None] - np.arange(n))), np.ones(n), []
    strip = 512

    def f(rows: Array, cols: Array) -> Array:
        asked.extend(rows)
        return a[np.ix_(rows, cols)]

    def upload(rows: slice, resume: bool) -> list[int]:
        asked.clear()
        farsolve.Client().upload(farsolve.Blocks(f, n), id=id, n=n, rows=rows, run=run, coding=coding,
                                 resume=resume)
        return sorted(asked)

    run = farsolve.Client().begin(id)
    assert upload(slice(strip), True) == list(range(strip))
    assert upload(slice(2 * strip, 3 * strip), False) == list(range(2 * strip, 3 * strip))
    assert upload(slice(n), True) == [*range(strip, 2 * strip), *range(3 * strip, n)]
    assert upload(slice(n), True) == []
    assert a @ farsolve.Client().commit(id, b, run=run).result() == pytest.approx(b, abs=1e-8)
    a[0, 0] = 7  # the job is bound, so its rows are compared after all
    with pytest.raises(farsolve.IdTaken):
        upload(slice(n), True)


@pytest.mark.parametrize("options", [{}, {"run": "mine", "stay": True}])
def test_only_a_run_can_be_resumed(options: dict[str, Any]) -> None:
    with pytest.raises(farsolve.InvalidInput, match="resume needs the run"):
        farsolve.Client().upload(np.eye(2), id=new_id(), n=2, rows=slice(2), resume=True, **options)
