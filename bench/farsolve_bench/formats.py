"""What it costs the client to read one matrix from each kind of file."""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from farsolve_lab import Cluster
from farsolve_lab.processes import peak_resident_bytes
from numpy.typing import NDArray

from .case import JOB, Case
from .table import Table

Matrix = NDArray[np.float64]


def _hdf5(a: Matrix, path: Path, matlab: bool = False, **options: Any) -> None:
    with h5py.File(path, "w") as file:
        dataset = file.create_dataset("A", data=a.T if matlab else a, **options)
        if matlab:
            dataset.attrs["MATLAB_class"] = "double"


def _matrix_market(a: Matrix, path: Path) -> None:
    with path.open("w") as file:
        print("%%MatrixMarket matrix array real general", f"{len(a)} {len(a)}", sep="\n", file=file)
        for column in a.T:
            print("\n".join(map(repr, column.tolist())), file=file)


def _writers(n: int) -> dict[str, Callable[[Matrix, Path], None]]:
    gzip = partial(_hdf5, compression="gzip", compression_opts=1)
    return {".npy": lambda a, path: np.save(path.open("wb"), a),
            ".npy, Fortran order": lambda a, path: np.save(path.open("wb"), np.asfortranarray(a)),
            "HDF5, contiguous": _hdf5,
            "HDF5, gzip, h5py's chunks": gzip,
            "MATLAB, contiguous": partial(_hdf5, matlab=True),
            "MATLAB, gzip, a chunk a column": partial(gzip, matlab=True, chunks=(1, n)),
            "Matrix Market": _matrix_market}


def _bytes_read() -> int:
    """By this process, and by its descendants that have ended."""
    return int(Path("/proc/self/io").read_text().split()[1])


def _read(cluster: Cluster, file: Path, items: str, b: Path) -> dict[str, str]:
    """Submitting an acknowledged job again reads and hashes all of it, and fails if a bit differs."""
    before, began = _bytes_read(), time.monotonic()
    client = cluster.start("submit", f"{file}{items}", b, id=JOB)
    pid = client.process.pid
    peaks: dict[int, int] = {}
    while not client.done:
        with suppress(OSError):
            helpers = " ".join(each.read_text() for each in Path(f"/proc/{pid}/task").glob("*/children"))
            peaks |= {each: peak for each in [pid, *map(int, helpers.split())]
                      if (peak := peak_resident_bytes(each))}
        time.sleep(0.05)
    client.wait().checked()
    return {"seconds": f"{time.monotonic() - began:.1f}", "file, MB": f"{file.stat().st_size / 1e6:.0f}",
            "read, with scratch, MB": f"{(_bytes_read() - before) / 1e6:.0f}",
            "peak memory, with helpers, MB": f"{sum(peaks.values()) / 1e6:.0f}"}


def benchmark(case: Case) -> list[Table]:
    table = Table(f"Reading and hashing `{case.example}`, n = {case.n:,}.")
    with case.system(seed=1) as system, case.cluster() as cluster:
        cluster.submit(system, id=JOB)
        cluster.ask("cancel", JOB)
        file = system.folder / "matrix"
        for name, write in _writers(case.n).items():
            write(np.load(system.a, mmap_mode="r"), file)
            items = ":order=C" if name.startswith("HDF5") else ""
            table.add({"format": name} | _read(cluster, file, items, system.b))
    return [table]
