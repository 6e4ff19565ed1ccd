"""A job's life through the command line: shapes, formats, the queue, and what an id means."""

import contextlib
import hashlib
import os
import pty
import re
import subprocess
from pathlib import Path

import numpy as np
import pytest
from common import Example, NewCluster, new_id

from farsolve_audit.recorder import PROMISED_FIELDS
from farsolve_lab import Cluster, Json, System, farsolve, holds, wait_until
from farsolve_lab.processes import peak_resident_bytes


def random_system(folder: Path, n: int, *rhs_shape: int) -> System:
    random = np.random.default_rng(n)
    return System.of(folder, random.standard_normal((n, n)), random.standard_normal((n, *rhs_shape)))


def occupy(cluster: Cluster, example: Example) -> Json:
    """Starts a job of thousands of wide-area rounds, which runs until it is cancelled."""
    job = cluster.submit(example("random", 4000), panel_width=1)
    holds.hold(job["id"], "refining")
    return cluster.watch(job["id"], lambda job: job["state"] == "running")


@pytest.mark.parametrize("n, panel_width", [
    (1, None), (1, 256), (2, None), (2, 256), (3, 2), (40, 1), (40, 1000), (333, None), (333, 256)])
def test_any_order_and_panel_width_is_solved(cluster: Cluster, scratch: Path, n: int,
                                             panel_width: int | None) -> None:
    assert cluster.solve(random_system(scratch, n), panel_width=panel_width)["state"] == "solved"


@pytest.mark.parametrize("n, rhs_count", [(1, 1), (50, 1), (50, 7), (300, 3600)])
def test_x_has_the_shape_of_b(cluster: Cluster, scratch: Path, n: int, rhs_count: int) -> None:
    system = random_system(scratch, n, rhs_count)
    cluster.solve(system)
    assert np.load(system.x).shape == (n, rhs_count)


def test_right_hand_sides_by_the_ten_thousand_stay_within_a_workers_memory(new_cluster: NewCluster,
                                                                           scratch: Path) -> None:
    cluster = new_cluster(workers=4, rtt_ms=2, settings={"memory_mb": 450})
    assert cluster.solve(random_system(scratch, 200, 50_000))["recoveries"] == []
    assert max(peak_resident_bytes(node.pid) for node in cluster.nodes("worker")) < 450 << 20


@pytest.mark.parametrize("options", [{"workers": 2}, {"workers_per_site": "1,3,1,2"},
                                     {"workers": 4, "settings": {"threads": 3}}], ids=str)
def test_any_cluster_solves(new_cluster: NewCluster, example: Example, options: Json) -> None:
    new_cluster(**options).solve(example("random", 700), panel_width=48)


@pytest.mark.parametrize("options", [{"workers": 1}, {"workers": 2, "sites": 1}], ids=str)
def test_one_site_refuses_a_job_and_says_why(new_cluster: NewCluster, example: Example,
                                             options: Json) -> None:
    cluster, system = new_cluster(**options), example("random", 100)
    reply = cluster.run("submit", system.a, system.b, id="job", timeout=3)
    assert reply.code == 3 and "must be at two sites" in reply.stderr
    assert cluster.run("status", "job").code == 5


def test_a_solved_job_reports_all_that_is_promised(cluster: Cluster, example: Example) -> None:
    system = example("dam", 400)
    job = cluster.solve(system, precision="fp64", panel_width=32)
    assert set(PROMISED_FIELDS) <= job.keys()
    assert job["result_sha256"] == hashlib.sha256(np.load(system.x).tobytes()).hexdigest()
    assert len(job["stored_at_sites"]) >= 2
    assert job["step"] == job["steps"] > 0
    assert job["seconds"]["upload"] > 0 and job["seconds"]["solve"] > 0
    assert job["wan_bytes"]["upload"] >= 8 * 400 * 400
    assert job["attempts"][-1]["passes"] == job["refinement_steps"] + 1
    assert [(a["precision"], a["panel_width"], a["outcome"]) for a in job["attempts"]] == [
        ("fp64", 32, "solved")]


def test_every_worker_serves_the_same_result(cluster: Cluster, example: Example, scratch: Path) -> None:
    system = example("random", 120)
    job = cluster.solve(system)
    for worker in cluster.workers():
        assert cluster.ask("result", job["id"], "-o", scratch / "again.npy", via=worker) == job
        assert (scratch / "again.npy").read_bytes() == system.x.read_bytes()


@pytest.mark.parametrize("dtype, order",
                         [("<f8", "F"), (">f8", "C"), (">f8", "F"), ("<f4", "F"), (">i4", "C")])
def test_every_layout_of_one_matrix_is_the_same_job(cluster: Cluster, scratch: Path, dtype: str,
                                                    order: str) -> None:
    random = np.random.default_rng(1)
    a, b = random.integers(-99, 99, (90, 90)).astype(float), random.integers(-99, 99, (90, 3)).astype(float)
    plain = System.of(scratch / "plain", a, b)
    arrange = np.asfortranarray if order == "F" else np.ascontiguousarray
    job = cluster.solve(System.of(scratch / "other", arrange(a.astype(dtype)), arrange(b.astype(dtype))))
    plain.check(scratch / "other/x.npy")
    assert cluster.submit(plain, id=job["id"])["result_sha256"] == job["result_sha256"]


def test_the_same_data_is_the_same_job_and_other_data_is_refused(cluster: Cluster, scratch: Path) -> None:
    system = random_system(scratch, 100)
    job = cluster.solve(system)
    assert cluster.solve(system, id=job["id"], panel_width=3) == job

    a, b = np.load(system.a), np.load(system.b)
    nudged = a.copy()
    nudged[99, 98] = np.nextafter(nudged[99, 98], 9)
    for other_a, other_b in [(nudged, b), (a, -b), (a, b[:, None]), (a[:50, :50], b[:50])]:
        other = System.of(scratch / "other", other_a, other_b)
        assert cluster.run("solve", other.a, other.b, "-o", other.x, id=job["id"]).code == 4
        assert not other.x.exists()
    assert cluster.status(job["id"]) == job


@pytest.mark.parametrize("orders", [(200, 200), (200, 150)], ids=str)
def test_one_of_two_racing_clients_gets_the_id(cluster: Cluster, example: Example,
                                               orders: tuple[int, int]) -> None:
    systems = [example("random", n, seed) for seed, n in enumerate(orders)]
    doors = [cluster.workers("site1")[0], cluster.workers("site3")[0]]
    for _ in range(4):
        job_id = new_id()
        clients = [cluster.start("submit", system.a, system.b, id=job_id, via=door)
                   for system, door in zip(systems, doors)]
        codes = [client.wait().code for client in clients]
        assert sorted(codes) == [0, 4]
        cluster.finish(job_id, systems[codes.index(0)])


def test_racing_clients_with_the_same_data_share_one_job(cluster: Cluster, example: Example) -> None:
    system, job_id = example("random", 200), new_id()
    clients = [cluster.start("solve", system.a, system.b, "-o", system.folder / worker, id=job_id, via=worker)
               for worker in cluster.workers()]
    for client in clients:
        client.wait().checked()
    assert len({(system.folder / worker).read_bytes() for worker in cluster.workers()}) == 1
    system.check(system.folder / cluster.workers()[0])


def test_jobs_queue_and_can_be_cancelled(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(workers=4, settings={"max_running_jobs": 1})
    running = occupy(cluster, example)["id"]
    unwanted, wanted = example("random", 60, 1), example("random", 60, 2)
    cluster.submit(unwanted, id="unwanted")
    cluster.submit(wanted, id="wanted")
    listed = cluster.run("list", json=True).checked().json
    assert [(job["id"], job["state"]) for job in listed] == [
        (running, "running"), ("unwanted", "queued"), ("wanted", "queued")]
    assert cluster.status("wanted")["reason"]
    assert cluster.submit(wanted, id="wanted")["state"] == "queued"

    assert cluster.run("result", "wanted", "-o", wanted.x).code == 3
    late = cluster.run("wait", "wanted", timeout=2, json=True)
    assert (late.code, late.json["state"]) == (3, "queued")

    assert cluster.ask("cancel", "unwanted")["state"] == "cancelled"
    assert cluster.ask("cancel", running)["state"] == "cancelled"
    cluster.finish("wanted", wanted)
    assert cluster.ask("cancel", "wanted")["state"] == "solved"
    assert cluster.run("wait", running).code == 1
    assert cluster.run("solve", unwanted.a, unwanted.b, "-o", unwanted.x, id="unwanted").code == 1
    assert sorted(path.name for path in unwanted.folder.iterdir()) == ["A.npy", "b.npy"]


def test_a_deleted_id_is_gone_and_never_used_again(cluster: Cluster, example: Example) -> None:
    system, other = example("random", 50, 1), example("random", 50, 2)
    job_id = cluster.solve(system)["id"]
    cluster.ask("delete", job_id)
    cluster.ask("delete", job_id)
    assert cluster.run("status", job_id).code == 5
    assert cluster.run("result", job_id, "-o", other.x).code == 5
    assert job_id not in cluster.run("list").checked().stdout
    assert [cluster.run("submit", each.a, each.b, id=job_id).code for each in (system, other)] == [4, 4]


def test_a_deleted_job_has_no_timeline(cluster: Cluster, example: Example) -> None:
    path = f"/v1/jobs/{cluster.solve(example('random', 50))['id']}"
    assert cluster.request("GET", f"{path}/timeline").status == 200
    assert cluster.request("DELETE", path).status == 200
    assert cluster.request("GET", f"{path}/timeline").status == 404


@pytest.mark.parametrize("verb", ["status", "wait", "cancel", "delete"])
def test_an_unknown_job_is_exit_5(cluster: Cluster, verb: str) -> None:
    reply = cluster.run(verb, "nobody-made-this", json=True)
    assert (reply.code, reply.json["exit"]) == (5, 5)


def test_a_failed_job_has_a_reason_and_no_x(cluster: Cluster, scratch: Path) -> None:
    system = System.of(scratch, np.ones((30, 30)), np.arange(30.0))
    reply = cluster.run("solve", system.a, system.b, "-o", system.x, json=True)
    assert (reply.code, reply.json["state"], reply.json["result_sha256"]) == (1, "failed", None)
    assert "singular" in reply.json["reason"]
    assert not system.x.exists()


def test_new_load_cases_share_a_stored_matrix(cluster: Cluster, scratch: Path) -> None:
    first = random_system(scratch / "first", 150)
    owner = cluster.solve(first)["id"]
    second = System.of(scratch / "second", np.load(first.a), np.eye(150)[:, :4])
    job = cluster.ask("submit", second.b, matrix_of=owner)
    assert job["wan_bytes"]["upload"] < 8 * 150 * 150
    assert cluster.run("submit", first.b, matrix_of=owner, id=job["id"]).code == 4
    assert cluster.submit(second, id=job["id"])["matrix_of"] == owner

    np.save(scratch / "short.npy", np.ones(149))
    assert cluster.run("submit", scratch / "short.npy", matrix_of=owner).code == 2
    cluster.ask("delete", owner)
    cluster.finish(job["id"], second)
    assert cluster.ask("submit", second.b, matrix_of=owner, id=job["id"])["state"] == "solved"
    assert cluster.run("submit", second.b, matrix_of=owner).code == 5


@pytest.mark.parametrize("n", [64, 1000])
def test_an_evicted_matrix_is_refused_with_advice(new_cluster: NewCluster, example: Example, n: int) -> None:
    cluster = new_cluster(workers=4, settings={"cache_retention_s": 0})
    system = example("random", n)
    holds.hold(owner := new_id(), "publishing")
    cluster.submit(system, id=owner)

    def too_little_is_left() -> bool:
        usage = subprocess.run(["du", "--bytes", "--total", *cluster.folder.glob("data/worker*/store")],
                               capture_output=True, text=True)
        return int(usage.stdout.split()[-2]) < system.a.stat().st_size / 2

    def no_piece_is_left() -> bool:
        # A segment's header names its bucket. Job records name it too, further on, and stay.
        header = rb"(?s).{20,32}matrix\." + owner.encode().hex().encode()
        for segment in cluster.folder.glob("data/worker*/store/*.segment"):
            with contextlib.suppress(FileNotFoundError):
                if re.match(header, segment.read_bytes()):
                    return False
        return True

    assert not no_piece_is_left(), "the search is blind"
    holds.release(owner)
    cluster.finish(owner, system)
    # The records alone outweigh the small matrix.
    wait_until(lambda: no_piece_is_left() and (n == 64 or too_little_is_left()), "the eviction", every_s=0.5)
    reply = cluster.run("submit", system.b, matrix_of=owner)
    assert reply.code == 5 and "evicted" in reply.stderr


def test_a_terminal_gets_the_id_and_a_progress_bar(cluster: Cluster, example: Example) -> None:
    system = example("random", 100)
    screen, terminal = pty.openpty()
    subprocess.run([cluster.program, "solve", system.a, system.b, "-o", system.x], stderr=terminal,
                   env={"FARSOLVE_CONFIG": str(cluster.config)}, check=True, timeout=600)
    shown = os.read(screen, 1 << 16).decode()
    assert shown.index("job ") < shown.index("uploading") < shown.index("%")


def test_an_example_checks_an_answer_without_the_service(example: Example) -> None:
    system = example("random", 300, 5)
    x = np.linalg.solve(np.load(system.a), np.load(system.b))
    np.save(system.x, x)
    command = ["example", "random", 300, "--seed", 5, "--check", system.x]
    shares = [farsolve(*command, share=f"{i}/3", json=True).checked().json for i in range(3)]
    assert [share["first_row"] for share in shares] + [300] == [0] + [share["end_row"] for share in shares]
    matrix_norm = np.abs(np.load(system.a)).sum(axis=1).max()
    assert max(share["matrix_norm"] for share in shares) == pytest.approx(matrix_norm)
    for wrong in (x[7] * (1 + 1e-4), np.nan):
        np.save(system.x, np.where(np.arange(300) == 7, wrong, x))
        assert farsolve(*command).code == 1
