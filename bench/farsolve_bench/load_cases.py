"""New right-hand sides for a matrix that the cluster has already factored."""

import time
from dataclasses import dataclass

import numpy as np
from farsolve_lab import Cluster, Json, System


@dataclass(frozen=True)
class LoadCases:
    count: int
    job: Json
    client_s: float  # from submitting b to having x
    backward_error: float  # the worst, by numpy


def solve_load_cases(cluster: Cluster, matrix_of: str, system: System, count: int) -> LoadCases:
    loads = System(system.folder / f"{count}-load-cases")
    loads.folder.mkdir(exist_ok=True)
    loads.a.unlink(missing_ok=True)
    loads.a.symlink_to(system.a)
    np.save(loads.b, np.random.default_rng(count).standard_normal((len(np.load(system.b)), count)))

    job_id = f"{matrix_of}-{count}"
    start = time.monotonic()
    cluster.ask("submit", "--matrix-of", matrix_of, loads.b, id=job_id)
    job = cluster.ask("wait", job_id)
    cluster.ask("result", job_id, "-o", loads.x)
    return LoadCases(count, job, time.monotonic() - start, loads.check().normwise)
