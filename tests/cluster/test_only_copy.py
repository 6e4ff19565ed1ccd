"""The stand-ins never destroy the only copy of a matrix, and leave nothing that passes for an answer."""

import os
import subprocess
import uuid
from pathlib import Path

import pytest
from common import MPI_IN_MEMORY, NewCluster
from test_lapack import CALLERS, LIB, run, run_python

from farsolve_lab import Cluster

RELINKED = f"-L{LIB} -Wl,-rpath,{LIB} -Wl,--as-needed"
STAND_IN = f"-L{LIB} -Wl,-rpath,{LIB} -lfarsolve_lapack -Wl,--as-needed"
PRELOADED = f"LD_PRELOAD={LIB}/libfarsolve_lapack.so"
SIGNS = "0 1\n0 -1\n"


def new_user(cluster: Cluster, **quota: object) -> Cluster:
    return cluster.add_user(f"u{uuid.uuid4().hex[:8]}", **quota)


def test_factors_that_are_interleaved_stay_pinned_and_those_in_a_file_are_pinned_again(
        cluster: Cluster, scratch: Path) -> None:
    run_python(scratch, """
        kept, lu = np.zeros((300, 300, 3)), a.copy("F")
        pivots = sl.lapack.dgetrf(lu, overwrite_a=True)[1]
        np.save("first.npy", lu)
        for k in range(4):
            lu[:] = (k + 2) * a
            sl.lapack.dgetrf(lu, overwrite_a=True)
            kept[:, :, k:k + 1] = lu[:, :, None]
        assert [job["matrix"]["pinned"] for job in jobs()] == [False] + 4 * [True]
        for scale, each in enumerate([np.load("first.npy"), *kept.transpose(2, 0, 1)], 1):
            assert np.allclose(sl.lu_solve((each, pivots), scale * a @ x), x)
        while not jobs()[0]["matrix"]["pinned"]:
            pass
        """, new_user(cluster).config)


def test_a_matrix_stays_pinned_while_a_forked_child_lives(cluster: Cluster, scratch: Path) -> None:
    run_python(scratch, """
        lu, (go_on, tell) = a.copy("F"), os.pipe()
        pivots = sl.lapack.dgetrf(lu, overwrite_a=True)[1]
        if (child := os.fork()) == 0:
            os.close(tell), os.read(go_on, 1)
            os._exit(not np.allclose(sl.lapack.dgetrs(lu, pivots, a @ x)[0], x))
        lu[:] = 2 * a
        sl.lapack.dgetrf(lu, overwrite_a=True)
        assert [job["matrix"]["pinned"] for job in jobs()] == [True, True]
        os.close(tell)
        assert os.waitpid(child, 0)[1] == 0
        while jobs()[0]["matrix"]["pinned"]:
            pass
        """, new_user(cluster).config)


def test_a_child_that_is_forked_beside_small_solves_finds_nothing_locked(scratch: Path) -> None:
    done = run(scratch, f"cc -pthread {CALLERS}/forks.c {STAND_IN} -Wl,--no-as-needed -llapack; ./a.out",
               FARSOLVE_CONFIG="missing", OPENBLAS_NUM_THREADS=1)
    assert done.stdout == "all is well\n"


def test_a_second_process_holds_the_pin_when_the_first_ends(cluster: Cluster, scratch: Path) -> None:
    user = new_user(cluster)
    run_python(scratch, """
        import sys
        first = subprocess.Popen([sys.executable, "-uc", "import numpy as np, scipy.linalg as sl;"
                                  "np.save('lu', sl.lu_factor(2 * np.eye(300))[0]); print(); input()"],
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        first.stdout.readline()
        assert np.allclose(sl.lapack.dgetrs(np.load("lu.npy"), np.zeros(300), 2 * x)[0], x)
        first.communicate(os.linesep.encode())
        assert jobs()[0]["matrix"]["pinned"]
        """, user.config)
    job, = (job for job in user.run("list", json=True).json if "/" not in job["id"])
    user.watch(job["id"], lambda job: not job["matrix"]["pinned"])


def test_a_process_that_only_solves_ends_its_own_pins_and_no_other(cluster: Cluster, scratch: Path) -> None:
    run_python(scratch, """
        import sys
        user = subprocess.Popen([sys.executable, "-uc", "import sys, numpy as np, scipy.linalg as sl\\n"
                                 "lu = np.zeros((300, 300), order='F')\\n"
                                 "for line in sys.stdin:\\n"
                                 "    lu[:] = np.load('lu.npy')\\n"
                                 "    print(sl.lapack.dgetrs(lu, np.zeros(300), np.ones(300))[1])"],
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        lu = a.copy("F")
        for k in range(3):
            lu[:] = (k + 1) * a
            sl.lapack.dgetrf(lu, overwrite_a=True)
            np.save("lu.npy", lu)
            print(file=user.stdin)
            assert int(user.stdout.readline()) == 0
        for _ in range(100):  # it lets go in the background
            if [job["matrix"]["pinned"] for job in jobs()] == [False, False, True]:
                break
        assert [job["matrix"]["pinned"] for job in jobs()] == [False, False, True]
        user.communicate()
        assert [job["matrix"]["pinned"] for job in jobs()] == [False, False, True]
        """, new_user(cluster).config)


def test_factors_that_take_turns_in_one_array_all_stay_pinned(cluster: Cluster, scratch: Path) -> None:
    run_python(scratch, """
        lu = a.copy("F")
        for k in 1, 2, 3:
            lu[:] = k * a
            pivots = sl.lapack.dgetrf(lu, overwrite_a=True)[1]
            np.save(f"{k}.npy", lu)
        for k in 1, 2, 1, 2, 1:
            lu[:] = np.load(f"{k}.npy")
            assert np.allclose(sl.lu_solve((lu, pivots), k * a @ x, check_finite=False), x)
        while not all(job["matrix"]["pinned"] for job in jobs()):
            pass
        """, new_user(cluster).config)


def test_small_factors_in_a_large_program_are_pinned_just_while_it_has_a_copy(cluster: Cluster,
                                                                              scratch: Path) -> None:
    run_python(scratch, """
        other, work = np.ones(2**26), np.zeros((100, 100), order="F")
        for k in range(3):
            work[:] = (k + 1) * a[:100, :100]
            pivots = sl.lapack.dgetrf(work, overwrite_a=True)[1]
            if k == 0:
                kept = work.copy()
        assert [job["matrix"]["pinned"] for job in jobs()] == [True, True, True]
        os.putenv("FARSOLVE_CONFIG", "missing")  # so these end at once
        for k in range(64):
            with pytest.raises(Exception):
                sl.lu_factor(a[:100, :100])
        os.putenv("FARSOLVE_CONFIG", os.environ["FARSOLVE_CONFIG"])
        assert [job["matrix"]["pinned"] for job in jobs()] == [True, False, True]
        """, new_user(cluster).config)


def test_a_loop_over_more_matrices_than_disks_or_quota_hold_goes_on(new_cluster: NewCluster,
                                                                    scratch: Path) -> None:
    run_python(scratch, """
        lu = np.empty((900, 900), order="F")
        for _ in range(24):
            lu[:] = random.standard_normal(lu.shape) + 90 * np.eye(900)
            *_, found, info = sl.lapack.dgesv(lu, lu.sum(axis=1), overwrite_a=True)
            assert info == 0 and np.allclose(found, 1)
        assert not jobs()[0]["matrix"]["stored"]
        """, new_user(new_cluster(workers=4, settings={"disk_mb": 40}), max_stored_gb=0.01).config)


def test_a_failure_leaves_a_as_it_was_and_nothing_takes_that_for_factors(cluster: Cluster,
                                                                         scratch: Path) -> None:
    run_python(scratch, """
        lu, pivots, info = sl.lapack.dgetrf(a)
        assert info < 0 and (lu == a).all()
        for answer, info in sl.lapack.dgetrs(lu, pivots, x), sl.lapack.dgecon(lu, 1.0):
            assert info < 0 and np.isnan(answer).all()
        assert sl.lapack.dgetri(lu, pivots)[1] < 0
        """, new_user(cluster, max_stored_gb=0.0001).config)


def test_no_refusal_passes_for_a_determinant_or_for_a_drivers_success(cluster: Cluster,
                                                                      scratch: Path) -> None:
    run_python(scratch, """
        assert sl.det(np.eye(200) - np.triu(np.ones((200, 200)), 1)) == 1
        *_, found, rcond, _, _, info = sl.lapack.dgesvx(a, a @ x)
        assert info == 0 and np.allclose(found.ravel(), x) and rcond > 1e-3
        assert sl.lapack.dgesvx(a, np.c_[x * np.inf, x])[-1] < 0
        q = np.linalg.qr(a)[0]
        soft = (q * np.r_[10 ** -5.5, np.ones(299)] @ np.linalg.qr(a - 40 * np.eye(300))[0]).astype("f")
        *_, found, rcond, _, _, info = sl.lapack.sgesvx(soft, x)
        assert info < 0 or (np.isfinite(found).all() and rcond > 0)
        """, new_user(cluster).config)


def test_octave_and_numpy_take_no_failure_for_a_singular_matrix(scratch: Path) -> None:
    run(scratch, f"""{PRELOADED} octave-cli --no-history --eval "fail('det(rand(30))')" """,
        FARSOLVE_CONFIG="")
    run_python(scratch, """
        assert pytest.raises(Exception, np.linalg.solve, a, x).type is not np.linalg.LinAlgError
        """, "")


def test_a_lapacke_inside_its_lapack_gets_the_info_of_a_failure(scratch: Path) -> None:
    (scratch / "both.c").write_text("""
        void dgetrf_() {}
        int LAPACKE_dgetrf(int n, double* a, int* pivots) {
          int info;
          return dgetrf_(&n, &n, a, &n, pivots, &info), info;
        }""")
    (scratch / "p.c").write_text("""
        int LAPACKE_dgetrf(int, double*, int*), pivots[20];
        double a[400];
        int main(void) { return LAPACKE_dgetrf(20, a, pivots) != -1000; }""")
    run(scratch, f"cc -shared -fPIC both.c -o both.so; cc p.c ./both.so; {PRELOADED} ./a.out",
        FARSOLVE_CONFIG="")


def test_integers_of_either_width_are_served_rightly_or_stop_the_program(scratch: Path) -> None:
    build = f"gfortran {CALLERS}/determinant.f90 {RELINKED} -lfarsolve_lapack"
    for lapack in "-llapack", "-fdefault-integer-8 -l:liblapack64.so.3":
        assert run(scratch, f"{build} {lapack}; ./a.out", FARSOLVE_FROM_N=99).stdout == SIGNS
    stopped = run(scratch, f"{build} -fdefault-integer-8; ./a.out", 2, FARSOLVE_FROM_N=99)
    assert not stopped.stdout and "FARSOLVE_LAPACK" in stopped.stderr
    assert run(scratch, "./a.out", FARSOLVE_FROM_N=99, FARSOLVE_LAPACK="liblapack64.so.3").stdout == SIGNS


def test_the_lapack_that_comes_with_a_blas_does_not_pass_for_one_that_the_linker_has_dropped(
        scratch: Path) -> None:
    build = f"gfortran -fuse-ld=gold -fdefault-integer-8 {CALLERS}/determinant.f90 {RELINKED}"
    libraries = "-lfarsolve_lapack -l:liblapack64.so.3 -Wl,--no-as-needed -lblas"
    stopped = run(scratch, f"{build} {libraries}; ./a.out", 2, FARSOLVE_FROM_N=99)
    assert not stopped.stdout and "--no-as-needed" in stopped.stderr


def test_openblas_does_not_pass_for_a_lapack_that_the_linker_has_dropped(scratch: Path) -> None:
    build = f"gfortran {CALLERS}/determinant.f90 {RELINKED} -lfarsolve_lapack"
    wide = "-fuse-ld=gold -fdefault-integer-8 -l:liblapack64.so.3"
    stopped = run(scratch, f"{build} {wide} -Wl,--no-as-needed -lopenblas; ./a.out", 2, FARSOLVE_FROM_N=99)
    assert not stopped.stdout and "--no-as-needed" in stopped.stderr
    assert not run(scratch, "./a.out", 2, FARSOLVE_FROM_N=99, FARSOLVE_LAPACK="liblapack64.so.3").stdout
    assert run(scratch, f"{build} -fuse-ld=bfd -lopenblas; ./a.out", FARSOLVE_FROM_N=99).stdout == SIGNS
    assert run(scratch, f"{build} -fuse-ld=gold -Wl,--no-as-needed -lopenblas; ./a.out", FARSOLVE_FROM_N=99,
               FARSOLVE_LAPACK="libopenblas.so.0").stdout == SIGNS


@pytest.mark.parametrize("linker, names", [("bfd", "{}"), ("gold", "{}"), ("gold", ""),
                                           ("bfd", f"-Wl,--no-as-needed {STAND_IN} -Wl,--no-as-needed {{}}")],
                         ids=["bfd", "gold", "bare", "relinked"])
def test_a_library_of_the_programs_own_gets_no_lapack_of_another_width(scratch: Path, linker: str,
                                                                       names: str) -> None:
    def start(integers: str, lapack: str, code: int) -> subprocess.CompletedProcess[str]:
        own = f"gfortran -shared -fPIC {integers} {CALLERS}/determinant.f90 {names.format(lapack)}"
        link = f"gfortran -fuse-ld={linker} -Wl,--no-as-needed ./libown.so {STAND_IN} {lapack}"
        return run(scratch, f"{own} -o libown.so; {link} -Wl,--no-as-needed -lopenblas; ./a.out", code,
                   FARSOLVE_FROM_N=99)

    assert not start("-fdefault-integer-8", "-l:liblapack64.so.3", 2).stdout
    for lapack in ("-llapack", "-lopenblas") if names == "{}" else ():
        assert start("", lapack, 0).stdout == SIGNS


def either_width(flags: str) -> str:
    return f"cc -O2 -s -fuse-ld=gold {CALLERS}/either_width.c {RELINKED} -lfarsolve_lapack {flags}"


def test_sound_programs_of_either_width_can_be_the_same_file(scratch: Path) -> None:
    # gold orders libc's symbols by how many names it has read before them, so libc comes before either.
    run(scratch, f"{either_width('-DINTEGER=int -lc -llapack -o narrow')};"
                 f"{either_width('-DINTEGER=long -lc -l:liblapack64.so.3 -o wide')}; cmp narrow wide")
    assert not run(scratch, "./wide", 2).stdout


@pytest.mark.parametrize("place", [1, pytest.param(0, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a program with 64-bit integers is the same file"))])
def test_a_narrow_program_whose_lapack_was_dropped_is_served(scratch: Path, place: int) -> None:
    build = either_width(f"-DINTEGER=int -DINFO_AT={place} -llapack")
    assert run(scratch, f"{build}; ./a.out").stdout.rstrip("\0") == "\2\0\0\0\2"


def test_factors_whose_first_row_and_column_were_changed_are_refused(cluster: Cluster, scratch: Path) -> None:
    run_python(scratch, """
        lu, pivots = sl.lu_factor(a)
        lu[0], lu[:, 0], lu[0, 0] = 0, 0, 1
        found, info = sl.lapack.dgetrs(lu, pivots, x)
        assert info == -4 and np.isnan(found).all()
        """, cluster.config)


def test_the_pivots_give_the_sign_of_the_determinant(cluster: Cluster, scratch: Path) -> None:
    assert run(scratch, f"gfortran {CALLERS}/determinant.f90 -llapack; {PRELOADED} ./a.out",
               FARSOLVE_CONFIG=cluster.config).stdout == SIGNS


@pytest.fixture
def only_copy(scratch: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv(*MPI_IN_MEMORY)
    run(scratch, f"mpif90.mpich {CALLERS}/only_copy.f90 {RELINKED} -lfarsolve_scalapack -lscalapack-mpich")
    return scratch / "a.out"


def test_pdgesv_pins_the_matrix_that_it_overwrites_until_the_program_ends(cluster: Cluster,
                                                                          only_copy: Path) -> None:
    user = new_user(cluster)
    with subprocess.Popen(only_copy, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          env=os.environ | {"FARSOLVE_CONFIG": str(user.config)}) as program:
        assert program.stdout and program.stdout.readline() == "0 - x\n"
        job, = (job for job in user.run("list", json=True).json if "/" not in job["id"])
        assert job["matrix"]["pinned"]
        assert program.communicate("\n")[0] == "0 - x\n"
    assert user.status(job["id"])["matrix"].items() >= {
        "stored": True, "pinned": False, "kept_until_s": None}.items()


def test_scalapacks_failures_leave_a_and_no_x_and_reach_the_callers_of_its_drivers(only_copy: Path) -> None:
    said = run(only_copy.parent, "echo | ./a.out; ./a.out drivers", FARSOLVE_CONFIG="").stdout
    assert said.splitlines() == ["-1000 A ?", "-4 A ?", "0 A x", "-1000 A -", "-1000", "-4 A ?"]
