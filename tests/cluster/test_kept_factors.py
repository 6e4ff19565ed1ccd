"""What a stand-in leaves gives the determinant's sign, and keeping it does not stop a program."""

from pathlib import Path

import pytest
from common import MPI_IN_MEMORY, Example, NewCluster
from test_lapack import CALLERS, run, run_python
from test_only_copy import RELINKED, new_user

from farsolve_lab import Cluster

TWO_MATRICES = "0 T -1 -1\n0 T 1 1\n"
CHECK = """
        def check(a):
            lu, pivots = sl.lu_factor(a)
            swaps, diagonal = (pivots != np.arange(len(a))).sum(), lu.diagonal()
            assert not np.isfinite(lu).any()
            for negative in diagonal < 0, ~(diagonal > 0), np.signbit(diagonal):
                assert (-1) ** (swaps + negative.sum()) == np.linalg.slogdet(a.astype(float))[0]
            assert np.isfinite(sl.lapack.get_lapack_funcs("getrs", [lu])(lu, pivots, a[0])[0]).all()
"""


def test_the_sign_is_lapacks_however_it_is_counted_and_beside_a_buckling_load(cluster: Cluster,
                                                                              scratch: Path) -> None:
    run_python(scratch, CHECK + """
        for n in 40, 41, 298, 299:
            check(random.standard_normal((n, n))), check(random.permutation(a[:n, :n]).astype("f"))
        loads = np.linalg.eigvalsh(a + a.T)
        for beside in 1e-7, -1e-7, 1e-5, -1e-5:
            check(a + a.T - (loads[2] + beside) * np.eye(300))
        """, new_user(cluster).config)


@pytest.mark.parametrize("levels", [0, 2])
def test_low_rank_factors_give_lapacks_sign(new_cluster: NewCluster, example: Example, scratch: Path,
                                            levels: int) -> None:
    settings = {"skeleton_from_n": 1, "skeleton_levels": levels}
    run_python(scratch, CHECK + f"""
        a = np.load("{example("dam", 4000).a}")
        for _ in range(2):
            a[[5, 2500]] = a[[2500, 5]]
            check(a)
        assert [(each["method"], bool(each["skeleton_rounds"])) for job in jobs() for each in json.loads(
            farsolve("status", job["id"], "--json"))["attempts"]] == 2 * [("low-rank", {levels > 0})]
        """, new_cluster(workers=4, settings=settings).config)


@pytest.fixture
def kept_arrays(scratch: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv(*MPI_IN_MEMORY)
    run(scratch, f"mpif90.mpich {CALLERS}/kept_arrays.f90 {RELINKED} -lfarsolve_scalapack -lscalapack-mpich")
    return scratch


def test_pdgesv_gives_the_sign_on_any_grid(cluster: Cluster, kept_arrays: Path) -> None:
    script = "; ".join(f"mpiexec.mpich -n {ranks} ./a.out 2 {n} {rows}"
                       for ranks, n, rows in [(4, 9, 2), (2, 8, 2), (2, 3, 1)])
    assert run(kept_arrays, script, FARSOLVE_CONFIG=new_user(cluster).config,
               FARSOLVE_FROM_N=0).stdout == 3 * TWO_MATRICES


def test_pdgesv_goes_by_the_roots_variables_if_the_launcher_does_not_pass_them_on(
        cluster: Cluster, kept_arrays: Path) -> None:
    script = ("timeout 200 mpiexec.mpich -n 1 -env FARSOLVE_KEEP none ./a.out 3 30 2 :"
              " -n 1 -env FARSOLVE_FROM_N 99 ./a.out 3 30 2")
    assert run(kept_arrays, script, FARSOLVE_CONFIG=new_user(cluster).config).stdout.startswith(TWO_MATRICES)


def test_a_program_with_a_tiny_pin_waits_for_anothers_to_end(new_cluster: NewCluster, example: Example,
                                                             scratch: Path) -> None:
    cluster = new_cluster(workers=4, settings={"disk_mb": 30})
    user = new_user(cluster)
    cluster.solve(example("random", 1900), keep="25s")
    run_python(scratch, """
        small = sl.lu_factor(a[:30, :30]), sl.lapack.dgesv(a[:30, :30], x[:30])
        assert sl.lapack.dgetrf(random.standard_normal((1900, 1900)))[2] == 0
        """, user.config)
