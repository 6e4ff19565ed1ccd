"""The Python package in processes of its own: installed by pip, watched, and short of memory."""

import os
import pty
import shutil
import subprocess
import sys
import termios
from contextlib import suppress
from pathlib import Path

import pytest
from common import NewCluster
from jupyter_client.manager import run_kernel

pytestmark = pytest.mark.usefixtures("configured")

SOLVE = "import farsolve; print(farsolve.solve([[1, 2], [0, 4]], [5, 8]{}))"


def run(*command: object, **environment: str) -> subprocess.CompletedProcess[str]:
    done = subprocess.run([str(word) for word in command], env=os.environ | environment, text=True,
                          capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done


def test_pip_installs_it_offline_and_it_needs_no_program(scratch: Path) -> None:
    source = shutil.copytree(os.environ["PYTHONPATH"], scratch / "source")  # pip builds inside it
    run(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", scratch / "venv")
    python = scratch / "venv/bin/python"
    run(python, "-I", "-m", "pip", "install", "--no-index", "--no-build-isolation", source)
    shutil.rmtree(source)
    assert run(python, "-I", "-c", SOLVE.format(""), PATH="").stdout == "[1. 2.]\n"
    assert list(scratch.glob("venv/lib/*/site-packages/farsolve/py.typed"))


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


# The package's budget is scaled down with the matrix, which has 128 MB.
GROWTH = """
import sys, farsolve, h5py, numpy
farsolve.upload.BYTES_IN_FLIGHT = farsolve.rows.SLAB_BYTES = 8 << 20
def blocks():
    return (numpy.eye(50, 4000, first) for first in range(0, 4000, 50))
def peak_mb():
    return int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) // 1024
with h5py.File(sys.argv[1], "w") as file:
    dataset = file.create_dataset("A", (4000, 4000), float)
    for index, block in enumerate(blocks()):
        dataset[50 * index:50 * index + 50] = block
with open(sys.argv[2], "wb") as file:
    file.writelines(blocks())
before = peak_mb()
for a in blocks, sys.argv[1], sys.argv[2] + ":dtype=float64,order=C":
    farsolve.submit(a, numpy.ones(4000), id="bounded").cancel()
print(peak_mb() - before)
"""


def test_memory_does_not_grow_with_the_matrix(new_cluster: NewCluster, scratch: Path) -> None:
    cluster = new_cluster(sites=3, workers=3)
    growth = run(sys.executable, "-c", GROWTH, scratch / "A.h5", scratch / "A.bin",
                 FARSOLVE_CONFIG=str(cluster.config))
    assert int(growth.stdout) < 64
