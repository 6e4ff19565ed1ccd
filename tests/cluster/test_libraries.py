"""Programs in C, C++, Fortran, Octave and Python, built against the libraries as their users would."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from common import BUILD_EXAMPLE, MPI_IN_MEMORY, ROOT, new_id

from farsolve_lab import Cluster, program
from farsolve_lab.system import Array

CALLERS = Path(__file__).with_name("callers")
PREFIX = program().parents[1]
pytestmark = pytest.mark.usefixtures("configured", "workshop")


@pytest.fixture
def workshop(scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    shutil.copytree(ROOT / "examples", scratch, dirs_exist_ok=True)
    monkeypatch.chdir(scratch)
    monkeypatch.setenv(*MPI_IN_MEMORY)
    # Each of the other tests' clusters adds eight addresses to this machine.
    launcher = scratch / "launcher/mpiexec.mpich"
    launcher.parent.mkdir()
    launcher.write_text(f'#!/bin/sh\nLD_PRELOAD={PREFIX}/bin/few_addresses.so '
                        f'exec {shutil.which(launcher.name)} "$@"\n')
    launcher.chmod(0o755)
    monkeypatch.setenv("PATH", str(launcher.parent), prepend=":")
    monkeypatch.setenv("PKG_CONFIG_PATH", str(PREFIX / "lib/pkgconfig"))
    monkeypatch.setenv("CMAKE_PREFIX_PATH", str(PREFIX))
    monkeypatch.setenv("OCTAVE_PATH", str(PREFIX / "share/farsolve/matlab"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "cache"))


def run(script: str, code: int = 0) -> subprocess.CompletedProcess[str]:
    outcome = subprocess.run(["bash", "-ec", script], capture_output=True, text=True, timeout=600,
                             stdin=subprocess.DEVNULL)
    assert outcome.returncode == code, outcome.stdout + outcome.stderr
    return outcome


EXAMPLES = {
    "circle.c": f"{BUILD_EXAMPLE} && ./a.out",
    "circle.c, static": "cc circle.c $(pkg-config --cflags --libs --static farsolve"
                        " | sed 's/-lfarsolve/-l:libfarsolve.a/') && ! ldd a.out | grep farsolve && ./a.out",
    "circle.cpp": "cmake -B build && cmake --build build && build/circle",
    "circle.f90": "mpif90.mpich circle.f90 $(pkg-config --cflags --libs farsolve-fortran)"
                  " && mpiexec.mpich -n 3 ./a.out",
    "circle_scalapack.f90": "mpif90.mpich circle_scalapack.f90 $(pkg-config --libs farsolve-scalapack)"
                            " -lscalapack-mpich && mpiexec.mpich -n 1 ./a.out",
    "circle.m": "octave-cli circle.m",
    "circle.py": f"{sys.executable} circle.py",
}


@pytest.mark.parametrize("example", EXAMPLES)
def test_an_example_finds_the_charge_of_the_circle(example: str) -> None:
    assert {file.name for file in Path().glob("circle*")} <= EXAMPLES.keys()
    *_, word, charge = run(EXAMPLES[example]).stdout.split()
    assert word == "charge" and float(charge) == pytest.approx(2 * np.pi / np.log(2), rel=1e-3)


@pytest.mark.wan
def test_mpi_programs_start_on_a_machine_with_many_addresses() -> None:
    Path("commands").write_text("link set lo up\n" + "".join(
        f"address add 10.99.0.{host}/32 dev lo\n" for host in range(1, 250)))
    started = run("unshare --net sh -c 'ip -batch commands && mpiexec.mpich -n 2 echo started'")
    assert started.stdout.split() == ["started", "started"]


def test_the_c_library_brings_no_mpi_or_blas_and_shows_only_its_own_names() -> None:
    library, header = PREFIX / "lib/libfarsolve.so", (PREFIX / "include/farsolve.h").read_text()
    assert not re.search("mpi|blas|lapack|protobuf", run(f"ldd {library} | cut -d= -f1").stdout)
    exported = run(f"nm --dynamic --defined-only -j {library}").stdout.split()
    declared = re.findall(r"^\w.* (farsolve_\w+)\(", header, re.MULTILINE)
    assert sorted(exported) == sorted(declared)


def test_the_fortran_module_takes_sections_and_callbacks_and_stops_without_info() -> None:
    run(f"gfortran -ffpe-trap=invalid,zero,overflow {CALLERS}/module.f90"
        " $(pkg-config --cflags --libs farsolve-fortran)")
    outcome = run("./a.out", 2)
    assert outcome.stdout == "all is well\n" and "handle has been closed" in outcome.stderr


def test_octave_solves_complex_transposed_and_computed_systems_and_names_its_errors() -> None:
    assert run(f"octave-cli {CALLERS}/caller.m").stdout == "all is well\n"


def test_the_rows_of_a_call_that_broke_off_in_octave_fill_no_gap(cluster: Cluster) -> None:
    """A is asked for 1,398 rows, and then for the rest."""
    job_id, n = new_id(), 1500
    Path("half.m").write_text(f"function a = half(rows)\n assert(rows(1) == 1); a = eye({n})(rows, :);\n")
    Path("broken.m").write_text(f"try; farsolve(@half, ones({n}, 1), 'id', '{job_id}'); catch; disp(7); end")
    assert run("octave-cli broken.m").stdout == "7\n"
    np.save("bottom.npy", 2 * np.eye(n)[1398:])
    np.save("b.npy", np.ones(n))
    cluster.ask("upload", Path("bottom.npy").resolve(), id=job_id, n=n, first_row=1398)
    reply = cluster.run("commit", job_id, Path("b.npy").resolve())
    assert reply.code == 2 and "unfinished upload" in reply.stderr


def test_octave_compiles_its_gateway_into_a_folder_of_any_name(
        scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch / "Ada's $cache [1]"))
    assert run("octave-cli --eval 'disp(farsolve(2, 6))'").stdout == "3\n"


def gesv_cases(libraries: str, arguments: str = "") -> dict[str, tuple[int, Array]]:
    printed = run(f"mpif90.mpich gesv.o {libraries} && mpiexec.mpich -n 4 ./a.out {arguments}")
    lines = [line.split()[1:] for line in printed.stdout.splitlines() if line.startswith("case ")]
    return {name: (int(info), np.array(x, float).view(complex)) for name, info, *x in lines}


def gesv_entries(rows: int, columns: int) -> Array:
    i, j = np.ogrid[1:rows + 1, 1:columns + 1]
    return np.sin(i * i * j + 3 * j * j + i)


def test_one_program_gets_the_same_answers_from_scalapack_and_after_relinking() -> None:
    run(f"mpif90.mpich -c {CALLERS}/gesv.f90")
    theirs = gesv_cases("-lscalapack-mpich")
    ours = gesv_cases("$(pkg-config --libs farsolve-scalapack) -lscalapack-mpich", "more")
    for name in ("real", "complex", "tiny", "empty"):
        assert ours[name][0] == theirs[name][0] == 0
        np.testing.assert_allclose(ours[name][1], theirs[name][1], rtol=0, atol=1e-9)
    assert (theirs["singular"][0], ours["singular"][0]) == (7, 40)
    assert ours["negative"][0] == theirs["negative"][0] == -2
    assert ours["nan"][0] == -3
    for name in ("singular", "nan"):
        np.testing.assert_allclose(ours[name][1], gesv_entries(40, 41)[:, 40])  # b is left as it was
    both = gesv_entries(101, 106)
    np.testing.assert_allclose(ours["unaligned"][1], np.linalg.solve(both[:, :101], both[:, 101:]).T.ravel(),
                               rtol=0, atol=1e-9)


def test_the_stand_in_sets_info_and_says_why_if_it_has_no_cluster() -> None:
    outcome = run(f"unset FARSOLVE_CONFIG; {EXAMPLES['circle_scalapack.f90']}", 1)
    assert "set FARSOLVE_CONFIG" in outcome.stderr and "pdgesv failed" in outcome.stderr
