"""The CPU-seconds of a job that is sent as a model, beside those of hmat-oss with the same kernel."""

import re
import subprocess
from pathlib import Path

from farsolve_lab import farsolve
from farsolve_lab.processes import peak_resident_bytes, processor_seconds

from . import peers
from .case import JOB, ROOT, TIMEOUT_S, Case
from .measurement import MB
from .table import Table

REPORT = re.compile(r"^hmat-oss (\S+) s, (\S+) CPU-seconds.* (\d+) passes.* error (\S+): PASSED", re.M)


def _with_models(workers: list[int]) -> float:
    models = [int(child) for pid in workers for listing in Path(f"/proc/{pid}/task").glob("*/children")
              for child in listing.read_text().split()]
    return processor_seconds(workers + models, with_ended_children=True)


def _ours(case: Case, seed: int) -> dict[str, str]:
    with case.folder() as folder:
        farsolve("example", case.example, case.n, folder, model=True, seed=seed).checked()
        with case.cluster() as cluster:
            workers = [node.pid for node in cluster.nodes("worker") if node.pid]
            before_s = _with_models(workers)
            job = cluster.ask("solve", "-o", folder / "x.npy", model=ROOT / "build/share/farsolve/models/dam",
                              data=folder / "mesh.bin", id=JOB, timeout=TIMEOUT_S)
            used_s, peak = _with_models(workers) - before_s, max(map(peak_resident_bytes, workers))
        check = farsolve("example", case.example, case.n, check=folder / "x.npy", seed=seed, json=True)
    return {"solver": "farsolve", "seconds": f"{job['seconds']['solve']:.1f}", "CPU-seconds": f"{used_s:.1f}",
            "passes": str(job["attempts"][-1]["passes"]),
            "componentwise error": f"{check.checked().json['componentwise_error']:.1e}",
            "largest worker, MB": f"{peak / MB:.0f}"}


def benchmark(case: Case, repeats: int, tolerances: list[float], alone: bool) -> list[Table]:
    subprocess.run([ROOT / "scripts/build", "models"], check=True, stdout=subprocess.DEVNULL)
    table = Table(f"As a model: {case}. The workers' CPU includes their models'.")
    for seed in range(case.seed + 1, case.seed + repeats + 1):
        table.add(_ours(case, seed))
        report = "" if alone else peers.hmat_report(case.example, case.n, seed, *tolerances)
        for seconds, used_s, passes, error in REPORT.findall(report):
            table.add({"solver": "hmat-oss", "seconds": seconds, "CPU-seconds": used_s, "passes": passes,
                       "componentwise error": error, "largest worker, MB": ""})
    return [table]
