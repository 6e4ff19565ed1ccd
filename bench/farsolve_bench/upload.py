"""The same matrix, uploaded through each interface by one client with eight cores."""

import math
import os
import shlex
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import h5py
import numpy as np
from farsolve_lab import Cluster, System, program
from farsolve_lab.processes import processor_seconds
from farsolve_lab.system import Array

from . import peers, sink
from .case import ROOT, Case
from .table import Table

Converter = Callable[[Path, Path], None]  # from the system's A, to a file in another form

CORES = 8
# Like the other programs that first load A, it prints the seconds of the clock and the processor since.
PYTHON = """
import sys, time, farsolve, numpy, h5py
a, b = sys.argv[1:3]
def blocks(whole):
    return lambda: (whole[first:first + 100] for first in range(0, len(whole), 100))
matrix = {}
began, used = time.monotonic(), time.process_time()
try:
    farsolve.submit(matrix, b, id=sys.argv[3])
finally:
    print(time.monotonic() - began, time.process_time() - used)
"""


def _npy(convert: Callable[[Array], Array]) -> Converter:
    def write(a: Path, file: Path) -> None:
        with file.open("wb") as opened:
            np.save(opened, convert(np.load(a, mmap_mode="r")))
    return write


def _hdf5(transposed: bool, chunks: bool | None = None) -> Converter:
    def write(a: Path, file: Path) -> None:
        numbers = np.load(a, mmap_mode="r")
        with h5py.File(file, "w") as root:
            root.create_dataset("A", data=numbers.T if transposed else numbers, chunks=chunks)
    return write


@dataclass(frozen=True)
class Interface:
    command: str  # for the shell, with $F, $A, $B, $ID, $N and $BIN
    convert: Converter | None = None
    is_exact: bool = True  # it sends the system's own numbers, and commits them
    checks_itself: bool = False  # it solves a system of its own, as a job that it names


def _command(items: str = "", convert: Converter | None = None, is_exact: bool = True) -> Interface:
    return Interface(f'"$F" submit "$A{items}" "$B" --id $ID >/dev/null', convert, is_exact)


def _python(matrix: str, convert: Converter | None = None, is_exact: bool = True) -> Interface:
    script = shlex.quote(PYTHON.format(matrix))
    return Interface(f'{sys.executable} -c {script} "$A" "$B" $ID', convert, is_exact)


def _library(way: str) -> Interface:
    return Interface(f'"$BIN/blocks_bench" {way} "$A" "$B" $N $ID')


def _scalapack(rows: int, columns: int) -> Interface:
    """Ranks spin while they wait, so their processor time says nothing."""
    return Interface(f'mpiexec.mpich -n {rows * columns} env UCX_TLS=self,sm FARSOLVE_KEEP=none '
                     f'LD_PRELOAD=libfarsolve_scalapack.so.0 "$PDGESV" $N {peers.BLOCK} {rows} {columns} '
                     '| grep -q PASSED && echo nan nan', is_exact=False, checks_itself=True)


BY_COLUMNS, SINGLES = _npy(np.asfortranarray), _npy(lambda a: a.astype("f4"))
CHUNKED, CONTIGUOUS = _hdf5(False, True), _hdf5(False)
INTERFACES = {
    ".npy": _command(),
    ".npy, open for writing": Interface(_command().command + ' 9>>"$A"'),
    "raw": _command(":dtype=float64,order=C,offset=128"),
    "pipe": Interface('cat "$A" | "$F" upload - --id $ID --n $N --run $("$F" begin $ID) >/dev/null',
                      is_exact=False),
    "generated dam": Interface('"$F" submit --example dam --n $N --id $ID >/dev/null', is_exact=False),
    "Python, a path": _python("a"),
    "Python, an array": _python("numpy.load(a)"),
    "Python, a memory map": _python("numpy.load(a, mmap_mode='r')"),
    "Python, a generator": _python("blocks(numpy.load(a))"),
    "C, farsolve_solve": _library("solve-rows"),
    "C, put whole": _library("whole-rows"),
    "C, put row by row": _library("rows"),
    "C, a callback": _library("callback"),
    "C, put in column order": _library("whole-columns"),
    "C, put 64 columns at a time": _library("columns"),
    "C, put tiles of 256": _library("tiles"),
    "Fortran, farsolve_solve": Interface('"$BIN/fortran_bench" "$A" "$B" $N $ID'),
    "ScaLAPACK, 8 x 1": _scalapack(8, 1),
    "ScaLAPACK, 2 x 4": _scalapack(2, 4),
    ".npy, Fortran order": _command("", BY_COLUMNS),
    "Python, Fortran order": _python("numpy.load(a)", BY_COLUMNS),
    ".npy, float32": _command("", SINGLES, False),
    "Python, float32": _python("numpy.load(a)", SINGLES, False),
    "HDF5": _command(":order=C", CONTIGUOUS),
    "Python, h5py": _python("h5py.File(a)['A']", CONTIGUOUS),
    "HDF5, Fortran order": _command(":order=F", _hdf5(True)),
    "HDF5, in chunks": _command(":order=C", CHUNKED)}


@contextmanager
def _sink(case: Case, cores: set[int]) -> Iterator[Path]:
    with case.folder() as folder, subprocess.Popen(
            [sys.executable, "-I", sink.__file__, folder], stdout=subprocess.PIPE, start_new_session=True,
            preexec_fn=lambda: os.sched_setaffinity(0, cores)) as process:
        try:
            assert process.stdout and process.stdout.readline(), "the sink did not start"
            yield folder / "client.toml"
        finally:
            os.killpg(process.pid, signal.SIGKILL)


@contextmanager
def _metering(cluster: Cluster) -> Iterator[list[tuple[float, float]]]:
    """Samples of the Unix time, and of the workers' processor seconds until then."""
    workers = [node.pid for node in cluster.nodes("worker") if node.pid]
    samples: list[tuple[float, float]] = []
    over = threading.Event()

    def sample() -> None:
        while not over.wait(0.02):
            samples.append((time.time(), processor_seconds(workers)))

    meter = threading.Thread(target=sample)
    meter.start()
    try:
        yield samples
    finally:
        over.set()
        meter.join()


def _run(interface: Interface, names: dict[str, object], cores: set[int]) -> tuple[float, float, str]:
    """The seconds of the clock and of the processor, and what it complained of."""
    began = time.monotonic()
    process = subprocess.Popen(
        interface.command, shell=True, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
        env=os.environ | {name: str(value) for name, value in names.items()},
        preexec_fn=lambda: os.sched_setaffinity(0, cores))
    assert process.stdout and process.stderr
    complaint, own = process.stderr.read(), process.stdout.read().split()
    _, process.returncode, usage = os.wait4(process.pid, 0)
    took, used = map(float, own or (time.monotonic() - began, usage.ru_utime + usage.ru_stime))
    return took, used, (complaint or "it failed") if process.returncode else ""


def _measure(case: Case, system: System, file: Path, interface: Interface, alone: bool,
             checkout: Path | None) -> tuple[float, float, float] | None:
    """Seconds of the clock, the client and the workers. Nothing if an older checkout lacks the interface."""
    binaries = checkout / "build/bin" if checkout else program().parent
    names = {"F": binaries / "farsolve", "A": file, "B": system.b, "ID": "upload", "N": case.n,
             "BIN": program().parent, "LD_LIBRARY_PATH": binaries.parent / "lib",
             "PYTHONPATH": (checkout or ROOT) / "clients/python",
             "PDGESV": peers.pdgesv_program() if interface.checks_itself else ""}
    with ExitStack() as running:
        cluster = None if alone else running.enter_context(case.cluster())
        spare = sorted(os.sched_getaffinity(0))
        cores = set(spare[-CORES:])
        others = set(spare[:-CORES]) or cores
        config = cluster.config if cluster else running.enter_context(_sink(case, others))
        samples = running.enter_context(_metering(cluster)) if cluster else []
        took, used, complaint = _run(interface, names | {"FARSOLVE_CONFIG": config}, cores)
        if complaint and sink.REFUSAL not in complaint:
            if checkout:
                return None
            raise RuntimeError(complaint)
        if not cluster or not (interface.is_exact or interface.checks_itself):
            return took, used, math.nan
        job = (cluster.finish("upload", system) if interface.is_exact
               else cluster.status(cluster.run("list", json=True).checked().json[0]["id"]))
    began, took = job["created_at_s"], job["seconds"]["upload"]
    before, after = np.interp([began, began + took], [at for at, _ in samples], [cpu for _, cpu in samples])
    return took, used, after - before


def _names(word: str, name: str) -> bool:
    return word == name if word in INTERFACES else word in name


def benchmark(case: Case, repeats: int, alone: bool, only: list[str], baseline: Path | None) -> list[Table]:
    where = "a sink, over TLS" if alone else f"a cluster: {case}"
    table = Table(f"{case.matrix_bytes / 1e9:.3g} GB from the page cache or memory to {where}; "
                  f"the median and the range of {repeats} runs")
    versions: dict[str, Path | None] = {"": None, "before: ": baseline} if baseline else {"": None}
    size, converted = case.matrix_bytes / 1e9, None
    with case.system(seed=1) as system:
        for name, interface in INTERFACES.items():
            if (only and not any(_names(word, name) for word in only)) or (alone and interface.checks_itself):
                continue
            file = system.folder / "converted" if interface.convert else system.a
            if interface.convert and interface.convert is not converted:
                (converted := interface.convert)(system.a, file)
            os.sync()
            runs = [[_measure(case, system, file, interface, alone, checkout)
                     for checkout in versions.values()] for _ in range(repeats)]
            row = {"interface": name}
            for prefix, of_version in zip(versions, zip(*runs)):
                if all(of_version):
                    took, client_s, workers_s = np.array(of_version).T / size
                    row[prefix + "GB/s"] = _spread(1 / took)
                    row[prefix + "CPU s a GB"] = _spread(client_s)
                    row[prefix + "the workers'"] = _spread(workers_s)
            table.add(row)
    return [table]


def _spread(values: Array) -> str:
    if np.isnan(values).any():
        return ""
    extremes = f" ({min(values):.2f} to {max(values):.2f})" if len(values) > 1 else ""
    return f"{statistics.median(values):.2f}{extremes}"
