"""If a program's own pins leave no room, those that it cannot use end. Failing that, the call fails."""

from pathlib import Path

import pytest
from common import MPI_IN_MEMORY, NewCluster
from test_lapack import CALLERS, LINK, run, run_python
from test_only_copy import RELINKED, new_user

from farsolve_lab import Cluster

NO_ROOM = "this program's among them, and A is as it was"


@pytest.fixture(params=["disks", "quota"])
def short(request: pytest.FixtureRequest, new_cluster: NewCluster) -> Cluster:
    """It has room for two matrices of order 1,400, and not for six."""
    cluster = new_cluster(workers=4, settings={"disk_mb": 30})
    return cluster if request.param == "disks" else new_user(cluster, max_stored_gb=0.035)


def test_a_call_without_room_fails_loses_no_matrix_and_works_once_factors_are_freed(short: Cluster,
                                                                                    scratch: Path) -> None:
    assert NO_ROOM in run_python(scratch, """
        a, x, kept = random.standard_normal((1400, 1400)) + 90 * np.eye(1400), np.ones(1400), []
        for k in range(1, 7):
            lu, pivots, found, info = sl.lapack.dgesv(k * a, k * a @ x)
            if info != 0:
                break
            kept.append((lu, pivots))
        assert info == -1000 and (lu == k * a).all() and np.isnan(found).all()
        found, info = sl.lapack.dgetrs(lu, pivots, x)
        assert info == -4 and np.isnan(found).all()
        assert kept and [job["matrix"]["pinned"] for job in jobs()] == len(kept) * [True]
        assert all(np.allclose(sl.lu_solve(each, k * a @ x), x) for k, each in enumerate(kept, 1))
        kept.clear()
        assert np.allclose(sl.lu_solve(sl.lu_factor(a), a @ x), x)
        """, short.config)


def test_a_loop_of_pdgesv_that_keeps_its_arrays_and_has_no_pdgetrs_goes_on(short: Cluster,
                                                                           scratch: Path) -> None:
    done = run(scratch, f"""sed '/pdgetrs/s/call.*/b = 1/' {CALLERS}/kept_arrays.f90 >p.f90
        mpif90.mpich -O2 p.f90 {RELINKED} -lfarsolve_scalapack -lscalapack-mpich
        mpiexec.mpich -n 2 ./a.out 6 1400 2 3""", FARSOLVE_CONFIG=short.config, **dict([MPI_IN_MEMORY]))
    assert done.stdout == 3 * "0 T -1 -1\n0 T 1 1\n"


def test_a_loop_of_pdgesv_does_not_wait_for_pins_that_it_has_asked_to_keep(new_cluster: NewCluster,
                                                                           scratch: Path) -> None:
    cluster = new_cluster(workers=4, rtt_ms=0, settings={"disk_mb": 30})
    done = run(scratch, f"""sed -e '/pdgetrs/s/call.*/b = 1/' -e '/) print/a if (info /= 0) exit' \\
            {CALLERS}/kept_arrays.f90 >p.f90
        mpif90.mpich -O2 p.f90 {RELINKED} -lfarsolve_scalapack -lscalapack-mpich
        mpiexec.mpich -n 1 ./a.out 6 1400 1""", FARSOLVE_CONFIG=cluster.config, FARSOLVE_KEEP="7d",
               **dict([MPI_IN_MEMORY]))
    *solved, last = (int(line.split()[0]) for line in done.stdout.splitlines())
    assert set(solved) == {0} and last == -1000 and NO_ROOM in done.stderr
    assert sum(job["matrix"]["pinned"] for job in cluster.ask("list")) == len(solved)


def test_no_pin_gives_way_in_a_program_that_has_pdgetrs(cluster: Cluster, scratch: Path) -> None:
    done = run(scratch, f"mpif90.mpich {CALLERS}/kept_arrays.f90 {RELINKED} -lfarsolve_scalapack"
                        " -lscalapack-mpich; mpiexec.mpich -n 2 ./a.out 4 700 2",
               FARSOLVE_CONFIG=new_user(cluster, max_stored_gb=0.01).config, **dict([MPI_IN_MEMORY]))
    assert [int(line.split()[0]) for line in done.stdout.splitlines()] == [0, 0, -1000, -4]
    assert NO_ROOM in done.stderr


def test_a_loop_of_dgesv_that_keeps_its_arrays_and_has_no_dgetrs_goes_on(cluster: Cluster,
                                                                         scratch: Path) -> None:
    (scratch / "p.f90").write_text("""
        real(8) :: a(300, 300, 3), b(300)
        integer :: pivots(300)
        a = reshape([(((sin(1d0*i*j + k) + merge(40, 0, i == j), i=1, 300), j=1, 300), k=1, 3)], shape(a))
        do k = 1, 3
          b = sum(a(:, :, k), 2)
          call dgesv(300, 1, a(:, :, k), 300, pivots, b, 300, info)
          if (info /= 0 .or. .not. all(abs(b - 1) < 1d-9)) error stop
        end do
        end""")
    run(scratch, f"gfortran p.f90 {LINK} -llapack; ./a.out",
        FARSOLVE_CONFIG=new_user(cluster, max_stored_gb=0.0008).config)


def test_a_loop_over_one_small_array_in_a_large_program_goes_on(cluster: Cluster, scratch: Path) -> None:
    run_python(scratch, """
        ballast, lu = np.ones(1 << 25), np.empty((40, 40), order="F")
        for k in 1, 2, 3:
            lu[:] = k * a[:40, :40]
            pivots, info = sl.lapack.dgetrf(lu, overwrite_a=True)[1:]
            assert info == 0 and np.allclose(sl.lu_solve((lu, pivots), k * a[:40, :40] @ x[:40]), x[:40])
        """, new_user(cluster, max_stored_gb=2e-5).config)
