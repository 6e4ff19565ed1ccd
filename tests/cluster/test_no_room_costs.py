"""The memory and the time that a stand-in needs if it leaves A to the real library."""

from pathlib import Path

import pytest
from common import MPI_IN_MEMORY
from test_lapack import CALLERS, run
from test_no_room import run_without_room
from test_only_copy import RELINKED, new_user

from farsolve_lab import Cluster

SOLVED, FAILED = "0 factors", "-1000 same"


def outcomes(cluster: Cluster, scratch: Path, *words: int) -> list[str]:
    done = run(scratch, f"mpicc.mpich -O1 -rdynamic {CALLERS}/copy_just_fits.c {RELINKED}"
                        " -lfarsolve_scalapack -lscalapack-mpich;"
                        f"mpiexec.mpich -n 2 ./a.out {' '.join(map(str, words))}",
               FARSOLVE_CONFIG=new_user(cluster, max_stored_gb=0.001).config, OPENBLAS_NUM_THREADS=1,
               MALLOC_MMAP_THRESHOLD_=1 << 17, **dict([MPI_IN_MEMORY]))
    first, second, *others = done.stdout.splitlines()
    assert first == second == SOLVED and "left to the real library" in done.stderr
    return others


def test_a_copy_that_just_fits_does_not_end_the_program(cluster: Cluster, scratch: Path) -> None:
    found = outcomes(cluster, scratch, 2, 1200, *range(3, 14), 60)
    assert found[0] == FAILED and found[-1] == SOLVED and set(found) == {FAILED, SOLVED}


# In MiB: each of the two copies has 37, each process has 45 already, and 128 must be left.
@pytest.mark.parametrize("available, limit, outcome", [(180, 4000, FAILED), (4000, 275, FAILED),
                                                       (4000, 4000, SOLVED)])
def test_the_copies_of_all_processes_must_fit_together(cluster: Cluster, scratch: Path, available: int,
                                                       limit: int, outcome: str) -> None:
    for name, text in {"proc/meminfo": f"MemAvailable: {available << 10} kB", "proc/self/cgroup": "0::/",
                       "proc/self/status": f"RssAnon: {45 << 10} kB",
                       "sys/fs/cgroup/memory.max": limit << 20}.items():
        (scratch / "root" / name).parent.mkdir(parents=True, exist_ok=True)
        (scratch / "root" / name).write_text(f"{text}\n")
    assert outcomes(cluster, scratch, 2, 3100, 0) == [outcome]


def test_many_loads_are_right_in_any_units_and_for_either_side(cluster: Cluster, scratch: Path) -> None:
    run_without_room(cluster, scratch, """
        n = 777
        real, loads = random.standard_normal((n, n)) + 60 * np.eye(n)[::-1], random.standard_normal((n, 70))
        for each in real, real + 1j * real.T:
            for units in 1, 1e-250, 1e250, random.permutation(np.logspace(-100, 100, n)):
                lu, pivots, found, info = call("gesv", each * units, each @ loads)
                assert info == 0 and abs(found.T * units - loads.T).max() < 1e-12
            lu, pivots, _ = call("getrf", each)
            for trans, matrix in enumerate([each, each.T, each.T.conj()]):
                found, info = call("getrs", lu, pivots, matrix @ loads, trans=trans)
                assert info == 0 and abs(found - loads).max() < 1e-11
        """)


def test_factors_that_equal_a_refused_matrix_are_taken(cluster: Cluster, scratch: Path) -> None:
    run_without_room(cluster, scratch, """
        upper = np.triu(a)
        assert call("gesv", upper, x * np.nan)[-1] == -6
        lu, pivots, info = call("getrf", upper)
        found, later = call("getrs", lu, pivots, upper @ x)
        assert info == later == 0 and (lu == upper).all() and np.allclose(found, x)
        assert call("getrs", upper, 0 * pivots, x)[1] == -4
        """)


# In processor time, against this machine's own for a product of that order in extended precision.
def test_an_inverse_is_not_verified_by_passes_in_extended_precision(
        cluster: Cluster, scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    run_without_room(cluster, scratch, """
        import time
        def seconds(work):
            began = time.process_time()
            work()
            return time.process_time() - began
        large = random.standard_normal((1500, 1500))
        wide = large.astype(np.longdouble)
        one_pass = 15 * seconds(lambda: wide[:100] @ wide.T)
        inverse = seconds(lambda: np.linalg.inv(large))
        assert inverse < 0.75 * one_pass, (inverse, one_pass)
        """)
