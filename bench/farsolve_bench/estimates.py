"""What `farsolve estimate` says as each matrix of a day arrives, beside what then happens."""

import time
from concurrent.futures import ThreadPoolExecutor

from farsolve_lab import Cluster, Json
from farsolve_machines.day.arrival import Arrival
from farsolve_machines.day.report import Record

from .table import Table

AIM = 0.3


def ask_at_arrivals(cluster: Cluster, arrivals: list[Arrival]) -> dict[str, Json]:
    """By job. One that a fault keeps from being answered is left out."""
    origin = time.monotonic()

    def ask(job: Arrival) -> Json | None:
        time.sleep(max(0, origin + job.at_s - time.monotonic()))
        reply = cluster.run("estimate", job.n, rhs_count=job.loads, json=True,
                            dtype="complex128" if job.example == "valley" else "float64")
        return reply.json["seconds"] if reply.code == 0 else None

    matrices = [job for job in arrivals if not job.matrix_of]
    with ThreadPoolExecutor(1 + len(matrices)) as threads:
        return {job.id: seconds for job, seconds in zip(matrices, threads.map(ask, matrices)) if seconds}


def table(record: Record) -> Table:
    """Without the upload, which takes as long as its sender needs to generate the rows."""
    rows, near = [], 0
    for job in record["jobs"]:
        if (said := record["estimates"].get(job["id"])) and job["status"]:
            took = job["status"]["seconds"]
            error = (said["queued"] + said["solve"]) / (took["queued"] + took["solve"]) - 1
            near += abs(error) <= AIM
            rows.append({"matrix": job["example"], "n": str(job["n"]), "loads": str(job["loads"]),
                         **{phase: f"{said[phase]:.1f} for {took[phase]:.1f}"
                            for phase in ("queued", "solve")}, "off by": f"{error:+.0%}"})
    return Table(f"Estimated and measured seconds: {near} of {len(rows)} are within {AIM:.0%}.", rows)
