"""Products with a stored matrix, through each interface, for each form of a matrix, and through faults."""

import pickle
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from common import BAD_INPUT, NO_SUCH_JOB, WAYWARD, WIDTH, Example, NewCluster, new_id
from scipy.sparse.linalg import gmres
from test_held import N, numbers

import farsolve
from farsolve_lab import Cluster, holds, wait_until
from farsolve_lab.system import Array

pytestmark = pytest.mark.usefixtures("configured")


def assert_is_product(y: Array, a: Array, x: Array, trans: int = 0) -> None:
    """Entry by entry, to a few roundings of its terms."""
    a = (a, a.T, a.conj().T)[trans]
    wide = np.result_type(a, x, np.longdouble)
    assert y.shape == x.shape and y.dtype == np.result_type(a, x, float)
    assert np.all(np.abs(y - a.astype(wide) @ x) <= 4e-15 * (np.abs(a) @ np.abs(x)))


def multiply_in_each_form(job: farsolve.Job, a: Array) -> None:
    for trans in range(3):
        for x in numbers(len(a)), numbers(len(a), 7, dtype=complex):
            assert_is_product(job.multiply(x, transpose=trans > 0, conjugate=trans == 2), a, x, trans)


def test_the_command_writes_the_product_or_nothing(cluster: Cluster, scratch: Path) -> None:
    a, x, name = numbers(N, N, dtype=complex), numbers(N, 3), new_id()
    given, y = scratch / "X.npy", scratch / "Y.npy"
    farsolve.submit(a, x, id=name, keep="1h")
    for wrong, advice in (x[1:], "X has the wrong length"), (x * np.nan, "X"), (x * 3e307, "too large"):
        np.save(given, wrong)
        refusal = cluster.run("multiply", "--matrix-of", name, given, "-o", y)
        assert refusal.code == BAD_INPUT and advice in refusal.stderr and not y.exists()
    np.save(given, x)
    assert cluster.run("multiply", "--matrix-of", name, given, "-o", given).code == BAD_INPUT
    assert cluster.run("multiply", "--matrix-of", new_id(), given, "-o", y).code == NO_SUCH_JOB
    for trans, flags in enumerate(([], ["--transpose"], ["--transpose", "--conjugate"])):
        cluster.ask("multiply", "--matrix-of", name, given, "-o", y, *flags)
        assert_is_product(np.load(y), a, x, trans)


def test_products_keep_their_digits_in_any_units() -> None:
    units = 10.0 ** np.linspace(-60, 60, N)
    a = units[:, None] * numbers(N, N)
    with farsolve.lu_factor(a) as lu:
        for trans in 0, 1:
            for x in np.eye(N), numbers(N, 2) * [1e-200, 1e200], numbers(N) * units**3, np.zeros(N):
                assert_is_product(lu.multiply(x, trans), a, x, trans)
        many = numbers(N, 12000)
        assert np.allclose(lu.multiply(many) / units[:, None], numbers(N, N) @ many)
        assert lu.multiply(np.ones((N, 0))).shape == (N, 0)


def test_operators_serve_scipy_and_refuse_what_is_wrong() -> None:
    a, b = numbers(N, N, dtype=complex) + 60 * np.eye(N), numbers(N, dtype=complex)
    job = pickle.loads(pickle.dumps(farsolve.submit(a, b, keep="1h")))
    for held in job, farsolve.lu_attach(job.id):
        forward, inverse = held.operator(), held.inverse_operator()
        assert np.allclose(a @ gmres(forward, b, M=inverse, atol=0)[0], b)
        assert np.allclose(forward.T @ b, a.T @ b) and np.allclose(inverse.H @ a.conj().T, np.eye(N))
    for wrong in b[1:], b * np.inf, 1.0, np.ones((N, 2, 2)), ["one"] * N:
        with pytest.raises(farsolve.InvalidInput, match="X"):
            job.multiply(wrong)
    with pytest.raises(farsolve.InvalidInput, match="conjugate needs transpose"):
        job.multiply(b, conjugate=True)
    with pytest.raises(farsolve.SingularMatrix):
        farsolve.submit(np.ones((N, N)), b).multiply(b)
    job.delete()
    with pytest.raises(farsolve.NoSuchJob):
        job.multiply(b)


def test_each_product_confirms_rights_and_quota(cluster: Cluster) -> None:
    ann, bob, a, x = "a" + new_id()[:8], "b" + new_id()[:8], numbers(N, N), numbers(N)
    owner, reader = (farsolve.Client(cluster.add_user(name, max_jobs=1).config) for name in (ann, bob))
    lent = owner.submit(a, x, id="lent", keep="1h")
    lent.share(bob)
    borrowed = reader.attach(f"{ann}/lent")
    assert_is_product(borrowed.multiply(x), a, x)
    cluster.ask("user", "set", bob, max_stored_gb=1e-6)
    with pytest.raises(farsolve.OverQuota):
        borrowed.multiply(x)
    cluster.ask("user", "set", bob, max_stored_gb=0)
    lent.unshare(bob)
    with pytest.raises((farsolve.NotAllowed, farsolve.NoSuchJob)):
        borrowed.multiply(x)


def test_a_model_is_multiplied_where_it_is_computed(scratch: Path) -> None:
    (scratch / "data").write_text(f"{N} real")
    i = np.arange(N)[:, None]
    job = farsolve.submit(farsolve.Model(WAYWARD, scratch / "data", 1), np.ones(N), keep="1h")
    multiply_in_each_form(job, 5 * np.eye(N) + 1 / (1 + (i - i.T)**2 + i / N))


def test_spread_matrices_give_right_products_while_a_reader_is_killed(new_cluster: NewCluster,
                                                                      example: Example) -> None:
    cluster = new_cluster(settings={"resident_share": 0})
    client = farsolve.Client(cluster.config)
    a, x = np.load(example("helmholtz", 600).a), numbers(600, 2)
    coded = client.submit(a, x, method="low-rank", panel_width=WIDTH, coding="coded", keep="1h")
    multiply_in_each_form(coded, a)
    changed = a.copy()
    changed[7] *= 2
    multiply_in_each_form(coded.submit(x, rows=([7], changed[7:8]), keep="1h"), changed)
    plain = numbers(600, 600)
    raw = client.submit(plain, x, method="dense", panel_width=WIDTH, coding="raw", keep="1h")
    multiply_in_each_form(raw, plain)
    many = numbers(600, 3000)
    assert np.allclose(raw.multiply(many), plain @ many)

    made: list[None] = []
    enough = np.inf

    def keep_multiplying() -> None:
        while len(made) < enough:
            job, matrix = ((coded, a), (raw, plain))[len(made) % 2]
            trans = len(made) // 2 % 2
            assert_is_product(job.multiply(x, transpose=trans > 0), matrix, x, trans)
            made.append(None)

    with ThreadPoolExecutor() as pool:
        products = pool.submit(keep_multiplying)
        try:
            wait_until(lambda: len(made) >= 2 or products.done(), "the first products")
            cluster.kill(cluster.workers()[1])
        finally:
            enough = len(made) + 6
        products.result()


@pytest.mark.parametrize("resident_share", [0, 0.25])
def test_no_term_is_lost_beside_a_huge_one(new_cluster: NewCluster, resident_share: float) -> None:
    cluster = new_cluster(workers=4, rtt_ms=0, settings={"resident_share": resident_share})
    a = np.triu(np.tril(numbers(N, N), 1), -1) + 6 * np.eye(N)
    a[0, 0], a[0, -1] = 1e30, 1e-295
    x = np.column_stack([np.logspace(-250, 250, N), np.eye(N)[0], np.eye(N)[-1]])
    with farsolve.Client(cluster.config).lu_factor(a) as lu:
        for trans in 0, 1:
            assert_is_product(lu.multiply(x, trans), a, x, trans)


def test_a_solved_jobs_matrix_still_multiplies_once_its_factors_are_lost(new_cluster: NewCluster,
                                                                         scratch: Path) -> None:
    """The load leaves a floating body alone, so the job is solved, and a factorisation would be refused."""
    random = np.random.default_rng(1)

    def body(n: int, springs: float) -> Array:
        t = (np.arange(n) + random.random(n) / 2) / n
        k = (1 + t[:, None]) * (2 - t) / (1 + 50 * abs(t[:, None] - t)) ** 2
        np.fill_diagonal(k, 0)
        noise = 1e-5 * random.standard_normal((n, n))
        return np.asarray((np.diag(k.sum(0) * (1 + springs)) - k) * (1 + noise))

    a = np.block([[body(300, 0.1), np.zeros((300, 200))], [np.zeros((200, 300)), body(200, 0)]])
    cluster = new_cluster(workers=4, rtt_ms=0, settings={"resident_share": 0})
    job = farsolve.Client(cluster.config).submit(a, np.r_[numbers(300), np.zeros(200)], keep="1h")
    np.save(scratch / "x.npy", x := job.result())
    cluster.stop(*cluster.workers())
    cluster.restart(*cluster.workers())
    cluster.ask("multiply", scratch / "x.npy", "-o", scratch / "y.npy", matrix_of=job.id)
    assert_is_product(np.load(scratch / "y.npy"), a, x)
    with pytest.raises(np.linalg.LinAlgError, match="not determined"):
        job.solve(numbers(500))


def test_saved_low_rank_factors_serve_a_product_after_a_restart(new_cluster: NewCluster, example: Example,
                                                                scratch: Path) -> None:
    cluster, model = new_cluster(workers=8, rtt_ms=0, settings={"resident_share": 0}), example("dam", 4020)
    with holds.held("base", "refining"):
        cluster.submit(model, id="base", keep="1h")
        cluster.watch("base", lambda job: job.get("phase") == "refining"
                      and job["checkpoint_step"] == job["steps"])
    assert cluster.finish("base", model)["attempts"][-1]["method"] == "low-rank"
    cluster.restart(*cluster.workers())
    wait_until(lambda: cluster.run("status", "base").code == 0, "the workers to be back")
    cluster.ask("multiply", model.x, "-o", scratch / "y.npy", matrix_of="base")
    assert_is_product(np.load(scratch / "y.npy"), np.load(model.a), np.load(model.x))


def test_more_matrices_than_their_hosts_have_places_for_are_all_multiplied_and_make_no_job(
        new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=2, sites=2, rtt_ms=0, settings={"resident_share": 0})
    client, x, count = farsolve.Client(cluster.config), numbers(60), 20
    matrices = [numbers(60, 60) + (20 + k) * np.eye(60) for k in range(count)]
    jobs = [client.submit(a, x, keep="1h") for a in matrices]
    for job in jobs:
        job.wait()

    def multiply(k: int) -> None:
        assert_is_product(jobs[k].multiply(x), matrices[k], x)

    for k in range(count):  # so that idle ones make way
        multiply(k)
    with ThreadPoolExecutor(count) as pool:  # and busy ones
        list(pool.map(multiply, [*range(count)] * 3))
    assert not [entry for entry in cluster.ask("audit")["entries"] if entry["request"].startswith("DELETE")]
