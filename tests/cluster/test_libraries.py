"""Programs in C, C++, Fortran, Octave and Python, built against the libraries as their users would."""

import json
import platform
import re
import shutil
import subprocess
import sys
import textwrap
import uuid
from pathlib import Path

import numpy as np
import pytest
from common import BUILD_EXAMPLE, MPI_IN_MEMORY, ROOT, new_id

from farsolve_lab import Cluster, issued, program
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
    # Its input stays open: mpiexec dies of SIGPIPE if it forwards the end to ranks that have already exited.
    started = run("mkfifo input && unshare --net sh -c"
                  " 'ip -batch commands && mpiexec.mpich -n 2 echo started <>input'")
    assert started.stdout.split() == ["started", "started"]


def test_the_c_library_brings_no_mpi_or_blas_and_shows_only_its_own_names() -> None:
    library, header = PREFIX / "lib/libfarsolve.so", (PREFIX / "include/farsolve.h").read_text()
    header += (ROOT / "clients/c/calls/farsolve_calls.h").read_text()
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


def test_fortran_and_octave_factor_now_and_solve_later() -> None:
    run(f"gfortran {CALLERS}/held.f90 $(pkg-config --cflags --libs farsolve-fortran)")
    assert run(f"./a.out && octave-cli {CALLERS}/held.m").stdout == 2 * "all is well\n"


def test_the_rows_of_a_call_that_broke_off_in_octave_fill_no_gap(cluster: Cluster) -> None:
    """A is asked for 1,398 rows, and then for the rest."""
    job_id, n = new_id(), 1500
    Path("half.m").write_text(f"function a = half(rows)\n assert(rows(1) == 1); a = eye({n})(rows, :);\n")
    Path("broken.m").write_text(f"try; farsolve(@half, ones({n}, 1), 'id', '{job_id}'); catch; disp(7); end")
    assert run("octave-cli broken.m").stdout == "7\n"
    np.save("bottom.npy", 2 * np.eye(n)[1398:])
    np.save("b.npy", np.ones(n))
    cluster.ask("upload", Path("bottom.npy").resolve(), id=job_id, n=n, first_row=1398, run=issued(job_id))
    reply = cluster.run("commit", job_id, Path("b.npy").resolve(), run=issued(job_id))
    assert reply.code == 2 and "missing rows 0-1397" in reply.stderr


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
    assert (theirs["singular"][0], ours["singular"][0]) == (7, -2000)
    assert ours["negative"][0] == theirs["negative"][0] == -2
    assert ours["nan"][0] == -3
    for name in ("singular", "nan"):
        assert np.isnan(ours[name][1]).all() and np.size(ours[name][1]) > 0
    both = gesv_entries(101, 106)
    np.testing.assert_allclose(ours["unaligned"][1], np.linalg.solve(both[:, :101], both[:, 101:]).T.ravel(),
                               rtol=0, atol=1e-9)


def test_after_the_stand_in_a_program_gets_the_right_x_or_an_error_and_nans() -> None:
    run(f"mpif90.mpich -c {CALLERS}/after_gesv.f90 -o gesv.o")
    theirs = gesv_cases("-lscalapack-mpich")
    ours = gesv_cases("$(pkg-config --libs farsolve-scalapack) -lscalapack-mpich")
    for name in "complex-N", "complex-T", "complex-c", "without-loads", "transposed", "copied", "own-getrs":
        for info, error in ours[name], theirs[name]:
            assert info == 0 and abs(error) < 1e-9, name
    for name, info in {"part": -4, "scaled": -4, "gecon": -3, "getri": -2}.items():
        assert ours[name][0] == info and np.isnan(ours[name][1]), name
    assert np.isnan(ours["pivot"][1])
    for name in "own-gecon", "own-getri":
        assert ours[name][0] == 0 and ours[name][1] == pytest.approx(theirs[name][1])


def test_getrf_pins_a_large_matrix_in_the_cluster_until_the_program_ends(
        cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    user = cluster.add_user(f"u{uuid.uuid4().hex[:8]}")
    monkeypatch.setenv("FARSOLVE_CONFIG", str(user.config))
    monkeypatch.setenv("FARSOLVE_FROM_N", "21")
    run(f"mpif90.mpich -c {CALLERS}/after_gesv.f90 -o gesv.o")
    ours = gesv_cases("$(pkg-config --libs farsolve-scalapack) -lscalapack-mpich", "only-getrf")
    for name in "own-getrs", "complex-C":
        assert ours[name][0] == 0 and abs(ours[name][1]) < 1e-9, name
    for name, info in {"own-gecon": -3, "own-getri": -2, "after-singular": -4}.items():
        assert ours[name][0] == info and np.isnan(ours[name][1]), name
    assert ours["singular"][0] == -2000
    left = [job["matrix"] for job in user.run("list", json=True).json if "/" not in job["id"]]
    assert [(a["stored"], a["pinned"], a["kept_until_s"]) for a in left] == 3 * [(True, False, None)]


def test_the_stand_in_can_pin_the_matrix_that_it_overwrites(cluster: Cluster) -> None:
    user = cluster.add_user(f"u{uuid.uuid4().hex[:8]}")
    setting = f"export FARSOLVE_CONFIG={user.config} FARSOLVE_KEEP"
    assert "keep is none, or a time" in run(f"{setting}=7; {EXAMPLES['circle_scalapack.f90']}", 1).stderr
    run(f"{setting}=7d; mpiexec.mpich -n 1 ./a.out")
    assert [job["matrix"]["pinned"] for job in user.run("list", json=True).json if "/" not in job["id"]] == [
        True]


def test_the_stand_in_sets_info_and_says_why_if_it_has_no_cluster() -> None:
    outcome = run(f"unset FARSOLVE_CONFIG; {EXAMPLES['circle_scalapack.f90']}", 1)
    assert "set FARSOLVE_CONFIG" in outcome.stderr and "pdgesv failed" in outcome.stderr


def test_the_stand_in_blames_no_argument_for_a_job_that_is_too_large() -> None:
    build = f"cc {CALLERS}/gesv_refused.c $(pkg-config --cflags --libs farsolve-scalapack farsolve)"
    outcome = run(f"{build} && ./a.out")
    assert outcome.stdout.split() == ["-1000", "-8", "-3"] and "b is too large" in outcome.stderr
    assert run(f"{build} -DNO_ROOM_FOR_A && ./a.out").stdout.split() == ["-1000", "-1000", "-3"]


def run_in_a_process_of_its_own(script: str) -> None:
    Path("caller.py").write_text(f"import sys\nsys.path[:0] = {sys.path!r}\n" + textwrap.dedent("""
        import ctypes, resource, numpy as np, pytest, c_library as c, farsolve
        from common import new_id
        libm = ctypes.CDLL("libm.so.6")
        HARD = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    """) + textwrap.dedent(script))
    run(f"{sys.executable} caller.py")


def test_handles_that_are_kept_leave_a_program_its_files() -> None:
    run_in_a_process_of_its_own("""
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, HARD))
        jobs = []
        for k in range(1, 13):
            jobs.append(c.Job(new_id(), 200, c.REAL))
            jobs[-1].put(0, 0, k * np.eye(200))
            jobs[-1].commit(np.full(200, float(k)))
        own_files = [open("/dev/null") for _ in range(512)]
        for job in jobs:
            job.result(x := np.zeros(200))
            assert np.allclose(x, 1)
    """)


def test_a_commit_without_files_fails_and_leaves_no_x_of_another_b() -> None:
    run_in_a_process_of_its_own("""
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, HARD))  # so it keeps 64 idle connections
        first = c.Job(name := new_id(), 8, c.REAL)
        first.put(0, 0, np.eye(8))
        first.solve(np.ones(8))
        c.Job(name + "-case", name, how="open_on").solve(np.ones(8))
        again = c.Job(name + "-case", name, how="open_on")
        others = [c.Job(name, how="attach") for _ in range(64)]  # they take the place of its idle connection
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, HARD))
        try:
            again.commit(np.full(8, 2.0))
        except c.Refusal as refusal:
            told = str(refusal)
        resource.setrlimit(resource.RLIMIT_NOFILE, (HARD, HARD))
        assert told.startswith(f"{c.UNAVAILABLE}: "), told
        with pytest.raises(c.Refusal, match=f"^{c.CONFLICT}: .*latest commit"):
            again.result(np.zeros(8))
    """)


def test_a_commit_without_memory_fails_and_leaves_no_x_of_another_b() -> None:
    """Unlike a want of files, this is no Failure inside the library."""
    run_in_a_process_of_its_own("""
        first = c.Job(name := new_id(), 8, c.REAL)
        first.put(0, 0, np.eye(8))
        first.solve(np.ones(8))
        c.Job(name + "-case", name, how="open_on").solve(np.ones(8))
        again = c.Job(name + "-case", name, how="open_on")
        usual = resource.getrlimit(resource.RLIMIT_AS)
        mapped = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
        with pytest.raises(c.Refusal, match=f"^{c.UNAVAILABLE}: .*out of memory"):
            resource.setrlimit(resource.RLIMIT_AS, (mapped + (8 << 20), usual[1]))
            try:
                again.commit(np.full(8, 2.0))
            finally:
                resource.setrlimit(resource.RLIMIT_AS, usual)
        with pytest.raises(c.Refusal, match=f"^{c.CONFLICT}: .*latest commit"):
            again.result(np.zeros(8))
    """)


@pytest.mark.parametrize("when", ["", "first"])
def test_a_call_while_every_allocation_fails_returns_a_code(when: str) -> None:
    run(f"cc {CALLERS}/without_memory.c $(pkg-config --cflags --libs farsolve)")
    assert run(f"ulimit -c 0; ./a.out {when}").stdout.endswith("" if when else "out of memory\n")


@pytest.mark.parametrize("width", [800, 50])
def test_a_program_with_little_address_space_gets_its_x_or_a_code(width: int) -> None:
    run(f"cc {CALLERS}/short_of_memory.c $(pkg-config --cflags --libs farsolve)")
    assert int(run(f"./a.out 1 {width}").stdout) == 1
    for spare_mb in (140, 170, 190):
        run(f"./a.out {spare_mb} {width}")
    for spare_mb in (300, 600, 1000):
        assert int(run(f"./a.out {spare_mb} {width}").stdout) == 0


def test_a_program_without_threads_sends_its_blocks_before_it_asks_for_more_memory() -> None:
    run(f"cc {CALLERS}/large_without_threads.c $(pkg-config --cflags --libs farsolve) && ./a.out")


def test_one_failed_allocation_in_a_flush_does_not_end_the_program() -> None:
    run(f"cc {CALLERS}/one_allocation_fails.c $(pkg-config --cflags --libs farsolve)")
    for allocation in range(15, 26):
        run(f"ulimit -c 0; ./a.out {allocation}")


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the numbers of the rounding modes are its own")
def test_a_sender_in_python_knows_its_upload_under_any_rounding_mode() -> None:
    """Downward or upward, the time at which the upload was created could be misread."""
    run_in_a_process_of_its_own("""
        client = farsolve.Client()
        for mode in [0x400, 0x800] * 3:
            libm.fesetround(mode)
            client.upload(np.eye(8), id=(name := new_id()), n=8, rows=range(8))
            client.attach(name).delete()
    """)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the numbers of the rounding modes are its own")
def test_the_callers_rounding_mode_changes_no_jobs_name_and_stays_the_callers() -> None:
    run_in_a_process_of_its_own("""
        seen = []
        note_mode = c.CALLBACK(lambda *_: seen.append(libm.fegetround()) or 1)
        for mode in [0x400, 0x800] * 6:
            libm.fesetround(mode)
            job = c.Job(new_id(), 8, c.REAL)
            with pytest.raises(c.Refusal, match="the callback returned 1"):
                job.fill(0, 0, 8, 8, c.ROW_MAJOR, note_mode, None)
            job.delete()
            assert seen.pop() == libm.fegetround() == mode
            c.Job(name := new_id(), 8, c.REAL)
            farsolve.Client().attach(name).delete()
    """)


@pytest.mark.parametrize("point", ["\u066b", ","], ids=["of two bytes", "a comma"])
def test_the_callers_decimal_point_changes_no_reply_and_stays_the_callers(point: str) -> None:
    """The locale is made here from nothing, since a machine may have none but C."""
    letters = [f"<U{ord(letter):04X}> " + "".join(f"/x{byte:02x}" for byte in letter.encode())
               for letter in [*map(chr, range(128)), "\u066b"]]
    Path("letters").write_text("\n".join(["<code_set_name> UTF-8", "<escape_char> /", "<mb_cur_min> 1",
                                          "<mb_cur_max> 6", "CHARMAP", *letters, "END CHARMAP", ""]))
    Path("numbers").write_text(f'LC_NUMERIC\ndecimal_point "<U{ord(point):04X}>"\nthousands_sep ""\n'
                               "grouping -1\nEND LC_NUMERIC\n")
    run("localedef -c -f ./letters -i ./numbers ./made_up || test -s made_up/LC_NUMERIC")
    run_in_a_process_of_its_own(f"""
        import locale, os
        os.environ["LOCPATH"] = os.getcwd()
        locale.setlocale(locale.LC_NUMERIC, "made_up")
        job = c.Job(new_id(), 8, c.REAL)
        job.put(0, 0, 2 * np.eye(8))
        assert np.allclose(job.solve(np.ones(8)), 0.5)
        created_at_s = float(job.get("created_at_s"))
        text = ctypes.create_string_buffer(9)
        ctypes.CDLL(None).snprintf(text, 9, b"%.1f", ctypes.c_double(0.5))
        assert text.value.decode() == "0" + chr({ord(point)}) + "5"
        locale.setlocale(locale.LC_NUMERIC, "C")
        assert float(job.get("created_at_s")) == created_at_s
    """)


def test_octave_refuses_integers_that_a_double_cannot_hold() -> None:
    Path("long.m").write_text("""
        odd = int64(2)^53 + 1;
        [x, job] = farsolve(int64(2)^60, uint64(2)^63);
        disp(x);
        for given = {{odd, 1}, {1, -odd}, {@(rows) odd, 1}, {job.id, odd}, {1, intmax('uint64')}}
          try; farsolve(given{1}{:}); catch problem; disp(problem.identifier); end
        end""")
    assert run("octave-cli long.m").stdout.split() == ["8"] + 5 * ["farsolve:invalid"]


def test_octave_takes_the_least_integer_and_leaves_no_upload_of_a_refused_one(cluster: Cluster) -> None:
    def states() -> dict[str, str]:
        return {job["id"]: job["state"] for job in json.loads(cluster.run("list", json=True).stdout)}

    before = states()
    Path("least.m").write_text("""
        odd = int64(2)^53 + 1;
        try; farsolve(1, odd); end
        try; farsolve(odd, 1); end
        disp(farsolve(-2^63, intmin('int64')));""")
    assert run("octave-cli least.m").stdout.split() == ["1"]
    assert [state for job_id, state in states().items() if job_id not in before] == ["solved"]
