"""Programs that call LAPACK, relinked or with the stand-in preloaded."""

import os
import subprocess
import sys
import textwrap
import uuid
from pathlib import Path

import pytest
from common import NewCluster

from farsolve_lab import Cluster, program

CALLERS = Path(__file__).with_name("callers")
LIB = program().parents[1] / "lib"
LINK = f"$(PKG_CONFIG_PATH={LIB}/pkgconfig pkg-config --libs farsolve-lapack)"


def run(folder: Path, script: str, code: int = 0, **environment: object) -> subprocess.CompletedProcess[str]:
    stated = {"FARSOLVE_FROM_N": "20"} | {name: str(value) for name, value in environment.items()}
    outcome = subprocess.run(["bash", "-ec", script], cwd=folder, env=os.environ | stated,
                             capture_output=True, text=True, timeout=600)
    assert outcome.returncode == code, outcome.stdout + outcome.stderr
    return outcome


def run_python(folder: Path, script: str, config: object) -> str:
    """Returns its standard error."""
    (folder / "script.py").write_text(textwrap.dedent(f"""
        import ctypes, json, os, subprocess, numpy as np, pytest, scipy.linalg as sl
        def farsolve(*words):
            return subprocess.run(["{program()}", *words], check=True, stdout=subprocess.PIPE).stdout
        def jobs():
            return [job for job in json.loads(farsolve("list", "--json")) if "/" not in job["id"]]
        def fortran(routine, *arguments):
            routine(*(np.asarray(each, "i4" if type(each) is int else None).ctypes for each in arguments))
        random = np.random.default_rng(1)
        a, x = random.standard_normal((300, 300)) + 40 * np.eye(300), random.standard_normal(300)
        """) + textwrap.dedent(script))
    return run(folder, f"LD_PRELOAD={LIB}/libfarsolve_lapack.so {sys.executable} script.py",
               FARSOLVE_CONFIG=config, MALLOC_MMAP_THRESHOLD_=1 << 17).stderr  # as for large arrays


@pytest.mark.parametrize("letter, numbers, lapack", [
    ("s", "-DT=real -DK=4", "-llapack"),
    ("d", "-DT=real -DK=8", "-Wl,--as-needed -lopenblas"),
    ("c", "-DT=complex -DK=4", "-lopenblas"),
    ("z", "-DT=complex -DK=8 -fdefault-integer-8", "-l:liblapack64.so.3")])
def test_a_relinked_program_that_traps_on_nans_finds_lapacks_conventions(
        cluster: Cluster, scratch: Path, letter: str, numbers: str, lapack: str) -> None:
    names = " ".join(f"-D{name.upper()}={letter}{name}" for name in "gesv getrf getrs gecon getri".split())
    outcome = run(scratch, f"gfortran -ffpe-trap=invalid,zero,overflow {numbers} {names} {CALLERS}/lapack.F90"
                           f" {LINK} {lapack}; ./a.out", FARSOLVE_CONFIG=cluster.config)
    assert outcome.stdout.endswith("all is well\n")
    assert f"{letter}getri: A stands for no factors" in outcome.stderr


def test_factors_that_lapacke_has_moved_and_transposed_are_kept(cluster: Cluster, scratch: Path) -> None:
    outcome = run(scratch, f"cc {CALLERS}/lapacke.c {LINK} -llapacke; ./a.out",
                  FARSOLVE_CONFIG=cluster.config)
    assert outcome.stdout == "nan -8 1 81.0\nnan -2 0.5 25.0\n"


def test_scipy_keeps_the_factors_that_it_has_and_unpins_the_others(cluster: Cluster, scratch: Path) -> None:
    user = cluster.add_user(f"u{uuid.uuid4().hex[:8]}")
    run_python(scratch, """
        from concurrent.futures import ThreadPoolExecutor
        first = sl.lu_factor(a)
        first = first[0].copy("C"), first[1]
        for scale in 2, 3:
            assert np.allclose(sl.lu_solve(sl.lu_factor(scale * a), scale * a @ x), x)
            assert [job["matrix"]["pinned"] for job in jobs()] == [True, *(scale - 2) * [False], True]
        if os.fork() == 0:
            raise SystemExit(not np.allclose(sl.lu_solve(first, a @ x), x))
        assert os.wait()[1] == 0
        with ThreadPoolExecutor() as threads:
            found = [threads.submit(np.linalg.solve, 1j * a, 1j * a @ x),
                     threads.submit(sl.lu_solve, first, a @ x), threads.submit(sl.lu_solve, first, x @ a, 1)]
        assert all(np.allclose(each.result(), x) for each in found)
        for letter, norm in ("1", 1), ("I", np.inf):
            rcond, info = sl.lapack.dgecon(first[0], np.linalg.norm(a, norm), letter)
            exact = np.linalg.norm(a, norm) * np.linalg.norm(np.linalg.pinv(a), norm)
            assert info == 0 and 0.999 < rcond * exact < 2
        np.save("factors.npy", first[0])
        """, user.config)
    run_python(scratch, """
        assert [(job["matrix"]["stored"], job["matrix"]["pinned"]) for job in jobs()] == 3 * [(True, False)]
        assert np.allclose(sl.lu_solve((np.load("factors.npy"), np.arange(300)), a @ x), x)
        """, user.config)


def test_neither_a_remnant_in_a_workspace_nor_numpy_keeps_a_matrix(cluster: Cluster, scratch: Path) -> None:
    run_python(scratch, """
        workspace = np.zeros((300, 300), order="F")
        for n in 300, 280:
            workspace[:n, :n] = a[:n, :n]
            fortran(ctypes.CDLL(None).dgetrf_, n, n, workspace, 300, np.zeros(n, "i4"), 0)
        assert np.allclose(np.linalg.solve(a, a @ x), x)
        assert [(job["n"], job["matrix"]["pinned"]) for job in jobs()] == [(300, False), (280, True)]
        """, cluster.add_user(f"u{uuid.uuid4().hex[:8]}").config)


def test_a_matrix_travels_coded_if_the_environment_asks(cluster: Cluster, scratch: Path) -> None:
    run_python(scratch, """
        os.environ["FARSOLVE_CODING"] = "coded"
        assert np.allclose(sl.lu_solve(sl.lu_factor(a), a @ x), x)
        assert [job["matrix"]["coded"] for job in jobs()] == [True]
        """, cluster.add_user(f"u{uuid.uuid4().hex[:8]}").config)


def test_without_a_cluster_small_orders_work_and_no_large_one_seems_to(scratch: Path) -> None:
    assert "set FARSOLVE_CONFIG" in run_python(scratch, """
        small = a[:19, :19]
        assert np.allclose(sl.solve(small, small @ x[:19]), x[:19])
        assert np.allclose(sl.inv(small), np.linalg.inv(small)) and np.linalg.det(small) > 0
        lu, pivots, found, info = sl.lapack.dgesv(a, x)
        assert info == -1000 and np.isnan(found).all() and (lu == a).all()
        found, info = sl.lapack.dgetrs(lu, pivots, x)
        assert info == -4 and np.isnan(found).all() and np.linalg.det(np.eye(300)) == 1
        *_, found, _, _, _, info = sl.lapack.dgesvx(a, x)
        assert info < 0 and np.isnan(found).all()
        assert sl.det(np.eye(300)) == 1
        fortran(ctypes.CDLL("liblapack.so.3").dsgesv_, 300, 1, a.copy("F"), 300, pivots, a @ x, 300, found,
                300, np.zeros(300), np.zeros((301, 300), "f4"), 0, 0)
        assert np.allclose(found.ravel(), x)
        """, "")


def test_a_program_gets_its_x_after_the_cluster_has_lost_its_power_and_a_disk(new_cluster: NewCluster,
                                                                              scratch: Path) -> None:
    cluster = new_cluster(workers=4)
    run_python(scratch, f"""
        lu = sl.lu_factor(a)
        nodes = {[node.name for node in cluster.nodes()]}
        farsolve("local", "kill", "{cluster.folder}", *nodes)
        farsolve("local", "wipe", "{cluster.folder}", "worker1")
        farsolve("local", "restart", "{cluster.folder}", *nodes)
        assert np.allclose(sl.lu_solve(lu, a @ x), x)
        farsolve("delete", jobs()[0]["id"])
        found, info = sl.lapack.dgetrs(*lu, x)
        assert info == -1000 and np.isnan(found).all()
        """, cluster.config)


def test_a_sweep_that_is_under_way_waits_for_the_quorum(new_cluster: NewCluster, scratch: Path) -> None:
    cluster = new_cluster(workers=4)
    run_python(scratch, f"""
        from concurrent.futures import ThreadPoolExecutor
        from time import sleep
        sl.lu_factor(a)
        farsolve("local", "kill", "{cluster.folder}", *{cluster.voters()})
        (said, pipe), terminal = os.pipe(), os.dup(2)
        os.dup2(pipe, 2)
        found = ThreadPoolExecutor().submit(lambda: sl.lu_solve(sl.lu_factor(a), a @ x))
        lines = open(said)
        tries = [next(lines) for _ in range(8)]
        os.dup2(terminal, 2)
        farsolve("local", "restart", "{cluster.folder}", *{cluster.voters()})
        assert all("trying again" in line for line in tries) and np.allclose(found.result(), x)
        while jobs()[0]["matrix"]["pinned"]:  # the first was let go during the outage
            sleep(0.5)
        """, cluster.config)


@pytest.mark.parametrize("lack", [0, pytest.param(1, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="glibc allocates a thread's variables"))])
def test_after_dlopen_a_small_factorisation_needs_no_memory(scratch: Path, lack: int) -> None:
    (scratch / "p.c").write_text("""
        #include <dlfcn.h>
        void* __libc_malloc(size_t size);
        volatile int exhausted;
        void* malloc(size_t size) { return exhausted ? 0 : __libc_malloc(size); }
        int main(int count, char** words) {
          dlopen("liblapack.so.3", RTLD_NOW);
          void (*dgetrf)() = dlsym(dlopen(words[1], RTLD_NOW), "dgetrf_");
          int n = 0, lda = 1, pivot, info;
          double a;
          return exhausted = LACK, dgetrf(&n, &n, &a, &lda, &pivot, &info), info;
        }""")
    run(scratch, f"cc -DLACK={lack} p.c; ./a.out {LIB}/libfarsolve_lapack.so")


def test_a_program_can_vouch_for_its_numbers(cluster: Cluster, scratch: Path) -> None:
    run_python(scratch, """
        a[:, 7] *= 1e-17
        assert sl.lapack.dgesv(a, x)[-1] == -2000
        os.environ["FARSOLVE_ENTRY_ERROR"] = "0"
        *_, found, info = sl.lapack.dgesv(a, x)
        assert info == 0 and np.allclose(a @ found, x)
        """, cluster.config)


def test_whatever_uses_the_factors_is_right_or_fails_aloud(cluster: Cluster, scratch: Path) -> None:
    said = run_python(scratch, """
        for each in a, (a + 1j * a.T).astype("F"):
            assert abs(sl.inv(each) @ each - np.eye(300)).max() < 100 * np.finfo(each.dtype).eps
        assert np.allclose(np.linalg.multi_dot(sl.lu(a)), a)
        assert np.isclose(sl.det(a / 40), np.linalg.det(a / 40))
        lu, _ = sl.lu_factor(a)
        for lower in False, True:
            assert sl.lapack.dtrtri(lu, lower)[1] == -4 and sl.lapack.dtrtrs(lu, x, lower)[1] == -6
        upper = np.triu_indices(300)
        lu[upper] = a[upper]
        assert np.allclose(sl.lapack.dtrtrs(lu, np.triu(a) @ x)[0], x)
        """, cluster.config)
    assert "dtrtrs: A holds no factors" in said


def test_scipys_compiled_code_cannot_drop_a_failure(scratch: Path) -> None:
    (scratch / "scipy").mkdir()
    (scratch / "p.c").write_text("""
        void dgetrf_();
        int factor(double* a, int* pivots) { int n = 300, info; dgetrf_(&n, &n, a, &n, pivots, &info); }""")
    run(scratch, "cc -shared -fPIC p.c -llapack -o scipy/module.so")
    run_python(scratch, """
        with pytest.raises(ValueError, match="dgetrf has failed"):
            ctypes.PyDLL("./scipy/module.so").factor(a.ctypes, np.zeros(300, "i4").ctypes)
        """, "")
