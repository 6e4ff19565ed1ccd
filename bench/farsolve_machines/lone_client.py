"""One job that a single machine writes to its disk, sends and checks. It need not have a worker."""

import shutil
import time
from typing import Any

from .machine import Machine
from .report import combined_verdict


def send_alone(machine: Machine, job_id: str, example: str, n: int, seed: int) -> dict[str, Any]:
    folder = machine.folder / job_id
    x_file = folder / "x.npy"
    machine.ask("example", example, n, folder, "--seed", seed)
    began_s = time.monotonic()
    job = machine.ask("solve", folder / "A.npy", folder / "b.npy", "-o", x_file, "--id", job_id)
    total_s = time.monotonic() - began_s
    residual = machine.ask("example", example, n, "--seed", seed, "--check", x_file)
    shutil.rmtree(folder)
    return {"total_s": total_s, "seconds": job["seconds"],
            "sent_mb_per_s": 8 * n * n / 1e6 / job["seconds"]["upload"]} | combined_verdict([residual], n)
