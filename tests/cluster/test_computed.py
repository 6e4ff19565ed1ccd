"""Matrices that workers compute with real programs, submitted over plain HTTP. See tests/models/wayward.c."""

import hashlib
import os
import signal
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from common import NewCluster, new_id
from numpy.typing import NDArray

from farsolve_lab import Cluster, Json, holds, program, wait_until
from farsolve_lab.api import Response
from farsolve_lab.processes import children_of, processor_seconds


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def commit(cluster: Cluster, job_id: str, data: str, b: NDArray | None = None, parameter: float = 0,
           **options: object) -> Response:
    code = (program().parent / "wayward").read_bytes()
    file = code + data.encode()
    body: Json = {"model": {"program_bytes": len(code), "data_bytes": len(data), "parts": [digest(file)],
                            "parameter": parameter}}
    if b is not None:
        body |= {"n": len(b), "dtype": b.dtype.name, "rhs_parts": [digest(b.tobytes())]}
    path = f"/v1/jobs/{job_id}"
    plan = cluster.request("PUT", path, body)
    if plan.status != 200:
        return plan
    if plan.json["model_parts_missing"]:
        assert cluster.request("PUT", f"{path}/model/0?sha256={digest(file)}", file).status == 200
    if b is not None and plan.json["takes_parts"]:
        query = f"n={len(b)}&dtype={b.dtype.name}&sha256={digest(b.tobytes())}"
        assert cluster.request("PUT", f"{path}/rhs/0?{query}", b.tobytes()).status == 200
    return cluster.request("POST", f"{path}/commit", body | options, timeout_s=120)


def matrix(n: int, parameter: float = 0, kind: str = "real") -> NDArray:
    i, j = np.indices((n, n))
    real = (4 + parameter) * (i == j) + 1 / (1 + (i - j) ** 2 + i / n)
    return real + 1j * (i - j) / n**2 if kind == "complex" else real


def own_rhs(n: int, count: int = 1) -> NDArray:
    return 1.0 + np.arange(count) + np.arange(n)[:, None] % 7


def check(cluster: Cluster, job_id: str, a: NDArray, b: NDArray) -> Json:
    job = cluster.ask("wait", job_id)
    live = next(node.name for node in cluster.nodes("worker") if node.pid)
    reply = cluster.request("GET", f"/v1/jobs/{job_id}/result", via=live)
    x = np.frombuffer(reply.body, job["dtype"]).reshape(b.shape)
    assert np.abs(a @ x - b).max() < 1e-13 * np.abs(b).max()
    return job


@pytest.mark.parametrize("method", ["dense", "low-rank"])
@pytest.mark.parametrize("kind, transpose", [("real", False), ("complex", True), ("no-points", False)])
def test_a_model_is_solved_and_serves_load_cases(cluster: Cluster, scratch: Path, method: str, kind: str,
                                                 transpose: bool) -> None:
    first, second, a = new_id(), new_id(), matrix(900, 0.5, kind)
    job = commit(cluster, first, f"900 {kind}", parameter=0.5, method=method, transpose=transpose).json
    assert job["acknowledged"] and job["n"] == 900 and len(job["stored_at_sites"]) >= 2
    solved = check(cluster, first, a.T if transpose else a, own_rhs(900))
    assert [attempt["method"] for attempt in solved["attempts"]] == [method]

    b = np.random.default_rng(1).standard_normal((900, 7))
    np.save(scratch / "b.npy", b)
    cluster.ask("submit", scratch / "b.npy", matrix_of=first, id=second, transpose=transpose)
    assert check(cluster, second, a.T if transpose else a, b)["attempts"][0]["reused_factors"]


def test_each_parameter_is_a_matrix_of_its_own_and_the_model_is_stored_once(cluster: Cluster) -> None:
    first, second, b = new_id(), new_id(), np.exp(1j * np.arange(3300))
    commit(cluster, first, "3300 real 3", parameter=1)
    model = commit(cluster, second, "3300 real 3", b, parameter=2).json["model"]
    assert check(cluster, first, matrix(3300, 1), own_rhs(3300, 3))["model"]["sha256"] == model["sha256"]
    cluster.ask("delete", first)
    assert check(cluster, second, matrix(3300, 2), b)["matrix"]["stored"]


def test_an_id_is_bound_to_the_data_the_parameter_and_b(cluster: Cluster) -> None:
    job_id, b = new_id(), np.ones(50)
    assert commit(cluster, job_id, "50 real", np.ones(49)).status == 400
    assert commit(cluster, job_id, "50 real", b).status == 200
    assert commit(cluster, job_id, "50 real", b).status == 200
    assert commit(cluster, job_id, "50 real", b, parameter=1e-300).status == 409
    assert commit(cluster, job_id, "50 real ", b).status == 409
    assert commit(cluster, job_id, "50 real", 2 * b).status == 409
    assert commit(cluster, job_id, "50 real").status == 409


def test_a_bad_program_fails_only_its_own_job(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, settings={"model_request_cpu_s": 1, "model_memory_mb": 64})
    deeds = {"crash": "element 7 has no area", "open-crash": "segmentation fault", "spin": "CPU time",
             "nan": "NaN for row 199", "nan-rhs": "row 199 of b", "by-process": "not deterministic",
             "hoard": "limit of 64 MiB"}
    with holds.held("good", "refining"):
        commit(cluster, "good", "200 by-shape")
        for deed, words in deeds.items():
            commit(cluster, deed, f"200 {deed}")
            assert cluster.run("wait", deed).code == 1
            assert words in cluster.status(deed)["reason"]
    assert cluster.ask("wait", "good")["state"] == "solved"


def test_other_jobs_go_on_beside_a_program_that_spins(new_cluster: NewCluster, scratch: Path) -> None:
    cluster = new_cluster(workers=4, settings={"threads": 1, "model_request_cpu_s": 3000})
    commit(cluster, "spinning", "900 spin-midway", method="dense")

    def spins() -> bool:
        programs = [child for node in cluster.nodes("worker") if node.pid for child in children_of(node.pid)]
        with suppress(FileNotFoundError, ProcessLookupError):  # a trial's program has just ended
            return processor_seconds(programs) > 1
        return False

    wait_until(spins, "the program spins")
    np.save(scratch / "A.npy", matrix(900))
    np.save(scratch / "b.npy", own_rhs(900))
    cluster.ask("submit", scratch / "A.npy", scratch / "b.npy", id="stored")
    commit(cluster, "sound", "900 real")
    for job_id in ("stored", "sound"):
        check(cluster, job_id, matrix(900), own_rhs(900))
    assert cluster.status("spinning")["state"] == "running"
    cluster.ask("cancel", "spinning")


def test_a_job_outlives_killed_programs_and_its_coordinator(new_cluster: NewCluster) -> None:
    cluster = new_cluster()
    with holds.held("job", "refining"):
        commit(cluster, "job", "1200 real", method="low-rank", panel_width=150)
        coordinator = holds.await_coordinator("job")
        programs = [child for node in cluster.nodes("worker") if node.pid for child in children_of(node.pid)]
        assert programs
        for child in programs:
            os.kill(child, signal.SIGKILL)
        cluster.wipe(coordinator)
    check(cluster, "job", matrix(1200), own_rhs(1200))


def test_useless_points_cost_one_attempt(cluster: Cluster) -> None:
    job_id = new_id()
    assert commit(cluster, job_id, "900 one-point", method="low-rank").json["acknowledged"]
    job = check(cluster, job_id, matrix(900), own_rhs(900))
    assert [attempt["outcome"] for attempt in job["attempts"]] == ["scattered", "solved"]
