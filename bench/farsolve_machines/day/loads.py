"""Right-hand sides that any machine can make for itself."""

import array
import random
from pathlib import Path

from .schedule import Arrival

NPY_HEADER_BYTES = 128


def write_load(folder: Path, job: Arrival) -> Path:
    chance = random.Random(job.id)
    magic = b"\x93NUMPY\x01\x00" + (NPY_HEADER_BYTES - 10).to_bytes(2, "little")
    header = magic + str({"descr": "<f8", "fortran_order": False, "shape": (job.n,)}).encode()
    numbers = array.array("d", (chance.uniform(-1, 1) for _ in range(job.n)))
    file = folder / f"{job.id}.b.npy"
    file.write_bytes(header.ljust(NPY_HEADER_BYTES - 1) + b"\n" + numbers.tobytes())
    return file
