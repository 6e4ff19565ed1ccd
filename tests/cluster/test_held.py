"""Factor now and solve later, on a healthy cluster, through each interface."""

import os
import pickle
import signal
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import c_library
import numpy as np
import pytest
import scipy.linalg
from common import BAD_INPUT, NO_SUCH_JOB, Example, NewCluster, new_id

import farsolve
from farsolve_lab import Cluster, issued, wait_until
from farsolve_lab.system import Array

N = 150

pytestmark = pytest.mark.usefixtures("configured")


def numbers(*shape: int, dtype: type = float, seed: int = 1) -> Array:
    parts = np.random.default_rng(seed).standard_normal((2, *shape))
    entries: Array = (parts[0] + 1j * parts[1] if np.dtype(dtype).kind == "c" else parts[0]).astype(dtype)
    return entries


def assert_as_scipy(x: Array, a: Array, b: Array, trans: int = 0, error: float = 1e-10) -> None:
    expected = scipy.linalg.lu_solve(scipy.linalg.lu_factor(a + np.zeros(1)), b, trans)
    assert x.shape == expected.shape and x.dtype.kind == expected.dtype.kind
    assert np.abs(x - expected).max() <= error * np.abs(expected).max()


def test_the_command_pins_a_matrix_whose_factors_load_cases_reuse(cluster: Cluster, example: Example) -> None:
    system, name = example("dam", 300), new_id()
    job = cluster.ask("factor", system.a, id=name)
    assert (job["state"], job["acknowledged"], job["matrix"]["pinned"]) == ("solved", True, True)
    assert job["condition_estimate"] > 1
    assert cluster.ask("factor", system.a, id=name)["created_at_s"] == job["created_at_s"]
    load_case = cluster.ask("solve", "--matrix-of", name, system.b, "-o", system.x)
    system.check()
    assert [attempt["reused_factors"] for attempt in load_case["attempts"]] == [True]
    assert cluster.run("factor", system.a, keep="none").code == BAD_INPUT
    np.save(system.a, np.ones((N, N)))
    refused = cluster.run("factor", system.a, keep="1m")
    assert refused.code == 1 and "singular" in refused.stderr


@pytest.mark.parametrize("dtype", [float, complex])
def test_python_solves_as_scipy_does(dtype: type) -> None:
    a = numbers(N, N, dtype=dtype)
    lu, piv = farsolve.lu_factor(a, overwrite_a=True, check_finite=False)
    for trans in range(3):
        for b in (numbers(N), numbers(3, N, dtype=complex).T):
            assert_as_scipy(farsolve.lu_solve((lu, piv), b, trans), a, b, trans)
    assert farsolve.lu_solve(lu, np.empty((N, 0))).shape == (N, 0)
    assert not farsolve.lu_solve(lu, [0] * N).any()
    with ThreadPoolExecutor(4) as threads:
        loads = [numbers(N, seed=seed) for seed in range(8)]
        for b, x in zip(loads, threads.map(lu.solve, loads)):
            assert_as_scipy(x, a, b)
    for b, trans in ((numbers(N + 1), 0), (np.full(N, np.nan), 0), (numbers(N), 3)):
        with pytest.raises(ValueError):
            farsolve.lu_solve(lu, b, trans)
    with pytest.raises(ValueError, match="stay in the cluster"):
        np.diag(lu)


def test_a_singular_matrix_is_refused_and_not_kept(cluster: Cluster) -> None:
    with pytest.raises(farsolve.SingularMatrix) as refusal:
        farsolve.lu_factor(np.ones((N, N)))
    assert cluster.run("status", refusal.value.job_id).code == NO_SUCH_JOB


def test_a_matrix_goes_with_its_handle_unless_it_has_a_name(cluster: Cluster) -> None:
    a, b, name = numbers(N, N), numbers(N), new_id()
    unnamed = farsolve.lu_factor(a).id
    assert cluster.run("status", unnamed).code == NO_SUCH_JOB
    farsolve.lu_factor(a, id=name)
    with farsolve.lu_attach(name) as lu:
        assert_as_scipy(pickle.loads(pickle.dumps(lu)).solve(b), a, b)
    with pytest.raises(farsolve.NoSuchJob):
        lu.solve(b)


@pytest.mark.parametrize("name", [None, "named"])
def test_a_forked_child_frees_only_its_own_hold(cluster: Cluster, name: str | None) -> None:
    script = f"""if True:
        import os, sys, farsolve, numpy
        with farsolve.lu_factor(numpy.eye(5), id={name and new_id()!r}) as lu:
            for solves in False, True:
                if os.fork() == 0:
                    sys.exit(solves and int(lu.solve(numpy.ones(5)).sum() != 5))
                assert os.wait()[1] == 0 and lu.solve(numpy.ones(5)).sum() == 5
        print(lu.id)"""
    job_id = subprocess.check_output([sys.executable, "-c", script], text=True).strip()
    assert cluster.run("status", job_id).code == NO_SUCH_JOB


def test_a_matrix_without_a_name_goes_once_its_handle_and_the_forked_children_have(cluster: Cluster) -> None:
    script = """if True:
        import os, farsolve, numpy
        lu, (go_on, tell) = farsolve.lu_factor(numpy.eye(5)), os.pipe()
        if os.fork() == 0:
            os.close(tell), os.read(go_on, 1)
            os._exit(int(lu.solve(numpy.ones(5)).sum() != 5))
        name = lu.id
        del lu
        os.close(tell)
        print(name, os.wait()[1], flush=True), input()"""
    with subprocess.Popen([sys.executable, "-c", script], text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as program:
        assert program.stdout
        name, ending = program.stdout.readline().split()
        assert ending == "0"
        wait_until(lambda: cluster.run("status", name).code == NO_SUCH_JOB, "the matrix to go")
        program.communicate("\n")


def test_it_goes_too_if_the_children_are_ended_only_at_the_exit(cluster: Cluster) -> None:
    script = """if True:
        import ctypes, os, farsolve, numpy
        lu, (go_on, tell) = farsolve.lu_factor(numpy.eye(5)), os.pipe()
        if os.fork() == 0:
            os.close(tell), os.read(go_on, 1), os._exit(0)
        print(lu.id, flush=True)
        del lu
        os.close(tell), os.wait(), ctypes.CDLL(None).exit(0)"""
    name = subprocess.check_output([sys.executable, "-c", script], text=True).strip()
    assert cluster.run("status", name).code == NO_SUCH_JOB


PROGRAM = """
import os, sys, farsolve, numpy
lu = farsolve.lu_factor(numpy.eye(50), keep=sys.argv[1])
if os.fork() == 0:
    sys.exit()
os.wait()
print(lu.id, flush=True)
for line in sys.stdin:
    print(lu.solve(numpy.ones(50)).sum(), flush=True)
"""


@contextmanager
def program_with_factors(keep: str) -> Iterator[tuple[subprocess.Popen[str], str]]:
    with subprocess.Popen([sys.executable, "-c", PROGRAM, keep], text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as program:
        assert program.stdout
        yield program, program.stdout.readline().strip()


@pytest.mark.parametrize("crashes", [False, True])
def test_a_matrix_is_kept_just_while_its_program_lives(cluster: Cluster, crashes: bool) -> None:
    with program_with_factors("20s") as (program, name):
        assert program.stdin and program.stdout
        first = cluster.status(name)["matrix"]["kept_until_s"] or 0
        cluster.watch(name, lambda job: (job["matrix"]["kept_until_s"] or 0) > first, every_s=0.5)
        os.write(program.stdin.fileno(), b"\n")
        assert float(program.stdout.readline()) == 50
        if crashes:
            program.kill()
    if crashes:
        wait_until(lambda: not cluster.status(name)["matrix"]["pinned"], "the pin to lapse", every_s=1)
    else:
        assert cluster.run("status", name).code == NO_SUCH_JOB


def test_the_pin_of_a_crashed_program_lapses_and_leaves_a_cache(cluster: Cluster) -> None:
    with program_with_factors("2s") as (program, name):
        program.kill()
    wait_until(lambda: not cluster.status(name)["matrix"]["pinned"], "the pin to lapse", every_s=1)
    assert np.allclose(farsolve.lu_attach(name).solve(np.ones(50)), 1)
    assert cluster.status(name)["matrix"].items() >= {
        "stored": True, "pinned": False, "kept_until_s": None}.items()


def test_the_matrix_of_a_crashed_program_is_freed_once_its_room_is_needed(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, settings={"disk_mb": 30})
    script = ("import farsolve, numpy, os; lu = farsolve.lu_factor(numpy.eye(1900) + 1, keep='2s');"
              "print(lu.id, flush=True); os._exit(0)")
    name = subprocess.check_output([sys.executable, "-c", script], text=True,
                                   env=os.environ | {"FARSOLVE_CONFIG": str(cluster.config)}).strip()
    client = farsolve.Client(cluster.config)
    with client.lu_factor(np.eye(1900) + 2):
        wait_until(lambda: not cluster.status(name)["matrix"]["stored"], "the matrix to go", every_s=1)
    with pytest.raises(farsolve.NoSuchJob):
        client.lu_attach(name).solve(np.ones(1900))


def test_one_holders_end_leaves_a_named_matrix_to_another_that_stands_still(cluster: Cluster) -> None:
    script = (f"import farsolve, numpy; lu = farsolve.lu_factor(numpy.eye(5), id='{(name := new_id())}',"
              "keep='3s'); print(flush=True); input(); print(lu.solve(numpy.ones(5)).sum())")
    words = [sys.executable, "-c", script]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as first:
        assert first.stdout and first.stdout.readline()
        first.send_signal(signal.SIGSTOP)
        try:
            subprocess.run(words, input=b"\n", check=True)
            wait_until(lambda: not cluster.status(name)["matrix"]["pinned"], "the pin to lapse", every_s=1)
            assert cluster.status(name)["matrix"]["stored"]
        finally:
            first.send_signal(signal.SIGCONT)
        assert float(first.communicate("\n")[0]) == 5


def test_an_attached_handle_renews_the_pin_that_it_finds(cluster: Cluster) -> None:
    job = farsolve.submit(np.eye(5), np.ones(5), keep="5m")
    first = job.wait().document["matrix"]["kept_until_s"]
    lu = farsolve.lu_attach(job.id)
    cluster.watch(job.id, lambda later: later["matrix"]["kept_until_s"] > first + 200, every_s=1)
    assert lu.solve(np.ones(5)).sum() == 5


@pytest.mark.parametrize("dtype", [float, np.complex64])
def test_c_solves_in_place_with_leading_dimensions(cluster: Cluster, dtype: type) -> None:
    a = np.asfortranarray(numbers(N + 3, N, dtype=dtype) + 30 * np.eye(N + 3, N, dtype=dtype))[:N]
    job = c_library.Job(None, N, c_library.REAL if dtype is float else c_library.COMPLEX)
    job.lu_factor(a)
    for trans, letter in enumerate("NtC"):
        x = np.asfortranarray(numbers(N + 1, 2, dtype=dtype))[:N]
        b = x.copy()
        job.lu_solve(ord(letter), x, x)
        assert_as_scipy(x, a, b, trans, 1e-10 if dtype is float else 1e-6)
    with pytest.raises(c_library.Refusal, match="b's shape"):
        job.lu_solve(ord("N"), b, x[:, 0])
    name = job.get("id")
    job.close()
    assert cluster.run("status", name).code == NO_SUCH_JOB


def test_c_factors_the_shares_of_several_senders_and_then_a_patch() -> None:
    a, b, x, name = numbers(N, N), numbers(N), np.empty(N), new_id()
    first, second = (c_library.Job(name, N, c_library.REAL, run=issued(name)) for _ in range(2))
    first.put(0, 0, a[:, :70])
    second.put(0, 70, a[:, 70:])
    second.close()
    first.factor()
    first.close()
    c_library.Job(name, how="attach").lu_solve(ord("N"), b, x)
    assert_as_scipy(x, a, b)

    a[5] = numbers(N, seed=5)
    patched, rows = c_library.Job(None, name, how="open_on"), np.array([5])
    patched.patch_rows(rows.ctypes, 1, a[5:6])
    patched.factor()
    patched.lu_solve(ord("T"), b, x)
    assert_as_scipy(x, a, b, 1)
    patched.close()


def test_the_report_of_a_factorisation_claims_no_forward_error() -> None:
    with farsolve.lu_factor(numbers(N, N)) as lu:
        assert "forward error         not measured" in lu.job.report()
    assert "forward error         about" in str(farsolve.submit(numbers(N, N), numbers(N)).wait())
