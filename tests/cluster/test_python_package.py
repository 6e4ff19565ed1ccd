"""The Python package in processes of its own: installed by pip, watched, and short of memory."""

import os
import pty
import re
import shutil
import subprocess
import sys
import termios
from contextlib import suppress
from pathlib import Path

import pytest
from common import ROOT, NewCluster, check_notices
from jupyter_client.manager import run_kernel

pytestmark = pytest.mark.usefixtures("configured")

SOLVE = "import farsolve; print(farsolve.solve([[1, 2], [0, 4]], [5, 8]{}))"


def run(*command: object, **environment: str) -> subprocess.CompletedProcess[str]:
    done = subprocess.run([str(word) for word in command], env=os.environ | environment, text=True,
                          capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done


PIP = ["-I", "-m", "pip"]
OFFLINE = ["--no-index", "--no-build-isolation", "--no-cache-dir"]
SOLVE_FROM_HDF5 = """
import farsolve, h5py, sys
with h5py.File(sys.argv[1], "w") as file:
    file["A"] = [[1, 2], [0, 4]]
print(farsolve.solve(sys.argv[1] + ":order=C", [5, 8]))
"""


def copy_sources(folder: Path) -> Path:
    """pip builds inside them. They are too few for the command, whose build takes minutes."""
    for name in ("clients", "cmake", "proto", "src"):
        shutil.copytree(ROOT / name, folder / name)
    for name in ("CMakeLists.txt", "pyproject.toml"):
        shutil.copy(ROOT / name, folder)
    return folder


def install_and_solve(what: object, scratch: Path) -> Path:
    run(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", scratch / "venv")
    python = scratch / "venv/bin/python"
    run(python, *PIP, "install", *OFFLINE, what)
    shutil.rmtree(scratch / "source")
    assert run(python, "-I", "-c", SOLVE_FROM_HDF5, scratch / "A.h5", PATH="").stdout == "[1. 2.]\n"
    [typed] = scratch.glob("venv/lib/*/site-packages/farsolve/py.typed")
    check_notices(typed.parent)
    return typed.parent


def test_a_wheel_carries_the_library_the_program_and_what_they_need(scratch: Path) -> None:
    run(sys.executable, *PIP, "wheel", *OFFLINE, "--no-deps", "--wheel-dir", scratch,
        copy_sources(scratch / "source") / "clients/python", FARSOLVE_PREFIX=str(ROOT / "build"))
    [wheel] = scratch.glob("farsolve-*-py3-none-linux_*.whl")
    package = install_and_solve(wheel, scratch)
    here = SOLVE.format(", here=True")
    alone = run(scratch / "venv/bin/python", "-I", "-c", here, PATH="", FARSOLVE_CONFIG="")
    assert alone.stdout == "[1. 2.]\n"
    command, model = scratch / "venv/bin/farsolve", scratch / "model"
    run(command, "example", "dam", 300, model, PATH="")
    run(command, "solve", model / "A.npy", model / "b.npy", "-o", model / "x.npy", PATH="")
    run(command, "example", "dam", 300, "--check", model / "x.npy", PATH="")
    needed = run("ldd", package / "lib/libfarsolve.so", *package.glob("bin/*")).stdout
    foreign = {name for name, path in re.findall(r"lib(\S+)\.so\S* => (.*)", needed) if "venv" not in path}
    assert "c" in foreign and foreign <= {"c", "m", "resolv", "stdc++", "gcc_s", "ssl", "crypto", "z"}


@pytest.mark.parametrize("ending", ["", "#subdirectory=clients/python"])
def test_pip_builds_it_from_a_git_url(scratch: Path, ending: str) -> None:
    """It is quick, since ccache has the library's objects from the checkout's own build."""
    source = copy_sources(scratch / "source")
    for words in (["init"], ["add", "."], ["commit", "-m", "All"]):
        run("git", "-C", source, "-c", "user.name=test", "-c", "user.email=test@farsolve.example", *words)
    install_and_solve(f"git+file://{source}{ending}", scratch)
    assert not (scratch / "venv/bin/farsolve").exists()  # it would hide the one on the PATH


@pytest.mark.parametrize("hidden, named", [("PATH", "CMake"), ("PKG_CONFIG_LIBDIR", "hdf5-serial")])
def test_a_build_says_what_it_lacks_and_how_to_get_it(scratch: Path, hidden: str, named: str) -> None:
    with pytest.raises(AssertionError, match=f"(?s){named}.*apt-get install .*libhdf5-dev"):
        run(sys.executable, *PIP, "wheel", *OFFLINE, "--no-deps", "--wheel-dir", scratch,
            copy_sources(scratch / "source") / "clients/python", **{hidden: str(scratch)})


def test_it_works_in_a_thread_that_outlives_the_main_one() -> None:
    code = ("import farsolve, threading\n"
            f"def late(): threading.main_thread().join(); {SOLVE.format('')}\n"
            "threading.Thread(target=late).start()")
    assert run(sys.executable, "-c", code).stdout == "[1. 2.]\n"


def said_in_a_terminal(code: str) -> str:
    screen, terminal = pty.openpty()
    termios.tcsetwinsize(terminal, (24, 100))
    said = b""
    with subprocess.Popen([sys.executable, "-c", code], stderr=terminal) as script:
        os.close(terminal)
        with open(screen, "rb", buffering=0) as text, suppress(OSError):  # which is how a terminal ends
            while more := text.read(4096):
                said += more
    assert script.returncode == 0
    return said.decode()


def test_progress_shows_in_a_terminal_unless_it_is_not_wanted() -> None:
    assert "uploading" in said_in_a_terminal(SOLVE.format(""))
    assert said_in_a_terminal(SOLVE.format(", progress=False")) == ""


def test_progress_stays_out_of_a_log_unless_it_is_wanted() -> None:
    assert run(sys.executable, "-c", SOLVE.format("")).stderr == ""
    assert "uploading" in run(sys.executable, "-c", SOLVE.format(", progress=True")).stderr


def test_progress_shows_in_a_notebook() -> None:
    shown: list[object] = []
    with run_kernel() as kernel:
        reply = kernel.execute_interactive(  # type: ignore[attr-defined]
            SOLVE.format(""), output_hook=shown.append, timeout=120)
    assert reply["content"]["status"] == "ok"
    assert "uploading" in str(shown) and "Warning" not in str(shown)


# The matrix has 512 MB.
GROWTH = """
import sys, farsolve, h5py, numpy
def blocks():
    return (numpy.eye(50, 8000, first) for first in range(0, 8000, 50))
def raw():
    with open(sys.argv[1] + ".bin", "wb") as numbers:
        numbers.writelines(blocks())
    return numbers.name + ":dtype=float64,order=C"
def peak_mib():
    return int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) // 1024
file = h5py.File(sys.argv[1], "w")
dataset = file.create_dataset("A", (8000, 8000), float, chunks=eval(sys.argv[3]))
for index, block in enumerate(blocks()):
    dataset[50 * index:50 * index + 50] = block
before = peak_mib()
farsolve.submit(eval(sys.argv[2]), numpy.ones(8000), id="bounded").cancel()
print(peak_mib() - before)
"""


def test_memory_does_not_grow_with_the_matrix(new_cluster: NewCluster, scratch: Path) -> None:
    cluster = new_cluster(sites=3, workers=3)
    path = "sys.argv[1] + ':order=C'"
    for a, chunks in [("blocks", None), ("dataset", None), ("raw()", None), (path, None),
                      (path, (50, 8000))]:
        growth = run(sys.executable, "-c", GROWTH, scratch / "A.h5", a, chunks,
                     FARSOLVE_CONFIG=str(cluster.config))
        print(a, chunks, growth.stdout)
        assert int(growth.stdout) < 256 + 2 * 64, (a, chunks)
