"""If pins leave no room, a stand-in leaves A to the real library, and every x still gets the verdict."""

from pathlib import Path

import pytest
from common import MPI_IN_MEMORY
from test_lapack import CALLERS, LINK, run, run_python
from test_only_copy import RELINKED, new_user

from farsolve_lab import Cluster


def run_without_room(cluster: Cluster, scratch: Path, script: str) -> None:
    assert "left to the real library" in run_python(scratch, """
        kept = sl.lapack.dgesv(a, x)
        def call(name, a, *others, **options):
            *results, info = sl.get_lapack_funcs(name, [a])(a, *others, **options)
            return *results, info
        """ + script, new_user(cluster, max_stored_gb=0.0008).config)


def test_a_floating_body_gets_no_x_and_stays_as_it_was(cluster: Cluster, scratch: Path) -> None:
    run_without_room(cluster, scratch, """
        springs = random.random((300, 300))
        exact = np.diag(springs.sum(1)) - springs
        noisy = exact * (1 + 1e-9 * random.standard_normal((300, 300)))
        for body in exact, exact.round(6), noisy, exact.astype("f"), ((1 + 2j) * exact).round(5), 0 * a:
            *_, found, info = call("gesv", body, x)
            assert info == -2000 and np.isnan(found).all()
            lu, pivots, info = call("getrf", body)
            assert info == -2000 and (lu == body).all() and call("getrs", lu, pivots, x)[1] < 0
        """)


def test_sound_systems_are_solved_and_leave_lapacks_factors(cluster: Cluster, scratch: Path) -> None:
    run_without_room(cluster, scratch, """
        units = np.logspace(-20, 20, 300)
        chain = 2.5 * (2 * np.eye(300) - np.eye(300, k=1) - np.eye(300, k=-1))
        turned = a[::-1] + 1j * a.T
        for each in a, turned:
            *_, found, info = call("gesv", each * units, each @ x)
            assert info == 0 and np.allclose(found * units, x)
        many = random.standard_normal((300, 260))
        assert np.allclose(call("gesv", a, a @ many)[2], many)
        u, _, v = np.linalg.svd(a)
        soft = (u * np.logspace(0, -4, 300) @ v).astype("f")
        assert np.allclose(call("getrs", *call("getrf", soft)[:2], soft @ x)[0], x, atol=0.01)
        for each in a[::-1], a.round(3), chain, turned, a[::-1].astype("f"), turned.astype("F"):
            lu, pivots, info = call("getrf", each)
            assert info == 0 and np.isclose(np.log(abs(lu.diagonal())).sum(), np.linalg.slogdet(each)[1])
            for trans, matrix in enumerate([each, each.T, each.T.conj()]):
                found, info = call("getrs", lu, pivots, matrix @ many[:, :9], trans=trans)
                assert not info and abs(found - many[:, :9]).max() < 1e4 * np.finfo(lu.dtype).eps + 1e-9
        """)


def test_a_later_solve_gets_no_x_that_its_loads_do_not_determine(cluster: Cluster, scratch: Path) -> None:
    run_without_room(cluster, scratch, """
        u, _, v = np.linalg.svd(a)
        soft = u * np.logspace(0, -10, 300) @ v
        lu, pivots, info = call("getrf", soft)
        for trans, matrix in enumerate([soft, soft.T]):
            found = call("getrs", lu, pivots, matrix @ x, trans=trans)[0]
            assert info == 0 and np.allclose(found, x, atol=1e-3)
            found, refusal = call("getrs", lu, pivots, (matrix @ x).astype("f").astype("d"), trans=trans)
            assert refusal == -2000 and np.isnan(found).all()
        os.environ["FARSOLVE_ENTRY_ERROR"] = "1e-8"
        assert call("gesv", soft, soft @ x)[-1] == -2000
        """)


def test_a_harmless_first_load_does_not_clear_a_rounded_matrix(cluster: Cluster, scratch: Path) -> None:
    run_without_room(cluster, scratch, """
        u, _, v = np.linalg.svd(a[:150, :150])
        exact = sl.block_diag(a[150:, 150:] / 40, u * np.logspace(0, -9.5, 150) @ v)
        for load in 0 * x, x * (np.arange(300) < 150):
            for matrix, wanted in (exact, 0), (exact.astype("f").astype("d"), -2000):
                lu, pivots, _, info = call("gesv", matrix, load)
                assert info == 0 and call("getrs", lu, pivots, exact @ x)[1] == wanted
        """)


def test_exact_entries_do_not_make_the_factors_exact(cluster: Cluster, scratch: Path) -> None:
    run_without_room(cluster, scratch, """
        os.environ["FARSOLVE_ENTRY_ERROR"] = "0"
        growing = np.eye(300, dtype="f")
        growing[:30, :30] -= np.tril(1 - 0.01 * random.random((30, 30)), -1)
        growing[:30, 29] = 1 + 0.1 * random.random(30)
        for matrix, wanted in (a.astype("f"), 0), (growing, -2000):
            lu, pivots, info = call("getrf", matrix)
            assert info == 0 and call("getrs", lu, pivots, matrix @ x)[1] == wanted
        """)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a later solve has only the factors, and not A")
def test_a_later_solve_passes_the_gate_with_rows_in_mixed_units(cluster: Cluster, scratch: Path) -> None:
    run_without_room(cluster, scratch, """
        band = np.triu(np.tril(random.standard_normal((300, 300)), 1), -1) + 5 * np.eye(300)
        band *= random.permutation(np.logspace(-6, 6, 300))[:, None]
        b = band @ (x * 10 ** (6 * random.random(300)))
        found = call("getrs", *call("getrf", band)[:2], b)[0]
        assert (abs(band @ found - b) <= 100 * 300 * 2. ** -52 * (abs(band) @ abs(found) + abs(b))).all()
        """)


def test_a_program_that_traps_on_nans_and_has_wide_integers_goes_on(cluster: Cluster, scratch: Path) -> None:
    (scratch / "p.f90").write_text("""
        real(8) :: a(300, 300, 3), b(300)
        integer :: pivots(300), info(4)
        call random_seed(size=n)
        call random_seed(put=[(k, k=1, n)])
        call random_number(a)
        a(:, 1, 3) = a(:, 2, 3)
        do k = 1, 3
          b = sum(a(:, :, k), 2)
          call dgesv(300, 1, a(:, :, k), 300, pivots, b, 300, info(k))
          if (k /= 2) cycle
          if (any(abs(b - 1) > 1d-8)) error stop
          call dgetrs("T", 300, 1, a(:, :, k), 300, pivots, b, 300, info(4))
        end do
        print "(4(i0, 1x))", info
        end""")
    done = run(scratch, f"gfortran -ffpe-trap=invalid,zero,overflow -fdefault-integer-8 p.f90 {LINK}"
                        " -l:liblapack64.so.3; ./a.out",
               FARSOLVE_CONFIG=new_user(cluster, max_stored_gb=0.0008).config)
    assert done.stdout.split() == ["0", "0", "-2000", "0"] and "left to the real library" in done.stderr


# ScaLAPACK itself takes only a submatrix that begins a block, as the first does.
@pytest.mark.parametrize("letter, numbers, ranks, rows, first",
                         [("d", "real", 2, 2, 6), ("d", "real", 2, 1, 3), ("z", "complex", 4, 2, 4)])
def test_scalapack_judges_every_matrix_and_keeps_its_pins_in_any_layout(
        cluster: Cluster, scratch: Path, monkeypatch: pytest.MonkeyPatch, letter: str, numbers: str,
        ranks: int, rows: int, first: int) -> None:
    monkeypatch.setenv(*MPI_IN_MEMORY)
    names = " ".join(f"-D{name.upper()}=p{letter}{name}" for name in ("gesv", "getrf", "getrs"))
    done = run(scratch, f"mpif90.mpich -cpp -DT={numbers} {names} {CALLERS}/no_room.f90 {RELINKED}"
                        f" -lfarsolve_scalapack -lscalapack-mpich;"
                        f"mpiexec.mpich -n {ranks} ./a.out {rows} {first}",
               FARSOLVE_CONFIG=new_user(cluster, max_stored_gb=0.001 if letter == "d" else 0.002).config)
    assert done.stdout.splitlines() == 2 * ["0 x"] + 2 * ["-2000 ?"] + 3 * ["0 x"] + ["-4 ?", "-2000 ?"]
    assert "left to the real library" in done.stderr
