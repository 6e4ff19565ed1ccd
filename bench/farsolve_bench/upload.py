"""The same matrix, uploaded by the command line and by the Python package."""

import os
import subprocess
import sys

from farsolve_lab import Cluster, System

from .case import ROOT, Case
from .table import Table

PACKAGE = ROOT / "clients/python"
SCRIPT = """
import sys, farsolve, numpy
a, b = sys.argv[1:3]
def blocks(n=len(numpy.load(b))):
    with open(a, "rb") as file:
        file.seek(-8 * n * n, 2)
        buffer = numpy.empty((100, n))
        while size := file.readinto(buffer):
            yield buffer[:size // (8 * n)]
farsolve.submit({}, b, id=sys.argv[3])
"""
CLIENTS = {"command line": None, "Python, a path": "a", "Python, a function": "blocks"}


def _measure(cluster: Cluster, system: System, client: str) -> dict[str, str]:
    job_id, matrix = f"upload-{list(CLIENTS).index(client)}", CLIENTS[client]
    command: list[object] = [cluster.program, "submit", system.a, system.b, "--id", job_id]
    if matrix:
        command = [sys.executable, "-c", SCRIPT.format(matrix), system.a, system.b, job_id]
    process = subprocess.Popen([str(word) for word in command], stdout=subprocess.DEVNULL, env={
        **os.environ, "FARSOLVE_CONFIG": str(cluster.config), "PYTHONPATH": str(PACKAGE)})
    _, process.returncode, usage = os.wait4(process.pid, 0)
    job = cluster.finish(job_id, system)
    return {"client": client, "upload s": f"{job['seconds']['upload']:.1f}",
            "client CPU s": f"{usage.ru_utime + usage.ru_stime:.1f}", "client MB": str(usage.ru_maxrss >> 10)}


def benchmark(case: Case, repeats: int) -> list[Table]:
    table = Table(str(case))
    clients = list(CLIENTS)
    for repeat in range(repeats):
        with case.system(seed=repeat + 1) as system:
            for client in clients:
                with case.cluster() as cluster:
                    table.add(_measure(cluster, system, client))
        clients.append(clients.pop(0))
    return [table]
