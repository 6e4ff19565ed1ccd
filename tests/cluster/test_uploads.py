"""Bad input, admission, resuming, and matrices that several machines put together."""

import hashlib
import signal
import time
from pathlib import Path

import numpy as np
import pytest
from common import Example, NewCluster, new_id

from farsolve import Client, InvalidInput
from farsolve_lab import Cluster, System, farsolve, issued, wait_until
from farsolve_lab.command import Reply, Running
from farsolve_lab.processes import peak_resident_bytes
from farsolve_lab.system import Array

A = np.random.default_rng(0).standard_normal((80, 80))
B = np.ones(80)
STALL_S = 34  # longer than a health check and an outage together, which is what another client waits


def spoiled(array: Array, where: tuple[int, ...], value: float) -> Array:
    copy = np.array(array, dtype=float)
    copy[where] = value
    return copy


def sparse_matrix(file: Path, n: int) -> System:
    """All zeros, in a file that takes no space."""
    np.lib.format.open_memmap(file / "A.npy", "w+", np.float64, (n, n))  # type: ignore[no-untyped-call]
    np.save(file / "b.npy", np.ones(n))
    return System(file)


@pytest.mark.parametrize("a, b, complaint", [
    (A[:, :79], B, "square"),
    (A[0], B, "square"),
    (A.reshape(80, 8, 10), B, "shape"),
    (A[:0, :0], B[:0], "empty"),
    (A, B[:79], "wrong length"),
    (A.astype(np.float16), B, "dtype"),
    (A.astype("U3"), B, "dtype"),
    (A, np.full(80, 2**53 + 1), "exactly"),
    (spoiled(A, (71, 5), np.nan), B, "NaN at row 71, column 5"),
    (np.asfortranarray(spoiled(A, (71, 5), -np.inf)), B, "infinity at row 71, column 5"),
    (A, spoiled(np.ones((80, 3)), (9, 2), np.nan), "b has a NaN at row 9, column 2"),
], ids=lambda value: value if isinstance(value, str) else "")
def test_bad_input_is_explained_and_leaves_the_id_free(cluster: Cluster, scratch: Path, a: Array, b: Array,
                                                       complaint: str) -> None:
    bad, job_id = System.of(scratch / "bad", a, b), new_id()
    reply = cluster.run("solve", bad.a, bad.b, "-o", bad.x, id=job_id, json=True)
    assert reply.code == 2
    assert complaint in reply.stderr and complaint in reply.json["error"]
    assert not bad.x.exists()
    cluster.solve(System.of(scratch / "good", A.T.copy(), B), id=job_id)


@pytest.mark.parametrize("n", [80, 90])
def test_a_file_that_is_refused_for_a_nan_spoils_no_upload_under_its_id(cluster: Cluster, scratch: Path,
                                                                        n: int) -> None:
    job_id, system, client = new_id(), System.of(scratch, A, B), Client(cluster.config)
    bad = System.of(scratch / "bad", spoiled(np.eye(n), (n - 1, 5), np.nan), np.ones(n))
    run = issued(job_id) if n == 80 else issued(job_id, "another")
    cluster.ask("upload", system.a, id=job_id, n=80, run=issued(job_id))
    for reply in (cluster.run("submit", bad.a, bad.b, id=job_id),
                  cluster.run("upload", bad.a, id=job_id, n=n, share="1/2", run=run)):
        assert reply.code == 2 and f"NaN at row {n - 1}, column 5" in reply.stderr
    with pytest.raises(InvalidInput, match=f"row {n - 1}, column 5"):
        client.submit(bad.a, bad.b, id=job_id)
    with pytest.raises(InvalidInput, match=f"row {n - 1}, column 5"):
        client.upload(np.load(bad.a)[30:], id=job_id, n=n, rows=range(30, n), run=run)
    if n == 80:
        assert cluster.ask("upload", system.a, id=job_id, n=80, run=run)["sent"] == 0
    else:
        assert cluster.run("commit", job_id, system.b, run=run).code == 2
    cluster.ask("commit", job_id, system.b, run=issued(job_id))
    cluster.finish(job_id, system)


@pytest.mark.parametrize("keep, complaint", [(0, "not a .npy"), (40, "truncated"), (-1, "truncated")])
def test_a_truncated_file_is_refused(cluster: Cluster, scratch: Path, keep: int, complaint: str) -> None:
    system = System.of(scratch, A, B)
    system.a.write_bytes(system.a.read_bytes()[:keep])
    reply = cluster.run("submit", system.a, system.b)
    assert reply.code == 2 and complaint in reply.stderr


@pytest.mark.parametrize("words", [
    ["submit", "A.npy"], ["submit", "missing.npy", "b.npy"], ["solve", "A.npy", "b.npy"],
    ["solve", "A.npy", "b.npy", "-o", "no/folder/x.npy"], ["submit", "A.npy", "b.npy", "--id", "a/b"],
    ["submit", "A.npy", "b.npy", "--panel-width", "0"], ["submit", "A.npy", "b.npy", "--precision", "fp8"],
    ["submit", "A.npy", "b.npy", "--method", "sparse"],
    ["submit", "A.npy", "b.npy", "--method", "low-rank", "--precision", "fp64"],
    ["list", "--via", "nobody"], ["frobnicate"], ["example", "nothing", "5", "here"],
], ids=" ".join)
def test_bad_usage_is_exit_2(cluster: Cluster, scratch: Path, words: list[str]) -> None:
    System.of(scratch, A, B)
    reply = cluster.run(*[scratch / word if word.endswith(".npy") else word for word in words], json=True)
    assert (reply.code, reply.json["exit"]) == (2, 2)


def test_a_job_too_large_is_refused_before_the_upload(cluster: Cluster, scratch: Path) -> None:
    system, job_id = sparse_matrix(scratch, 900_000), new_id()
    reply = cluster.run("submit", system.a, system.b, id=job_id)
    assert reply.code == 2
    assert "too large" in reply.stderr and "needs" in reply.stderr and "workers have" in reply.stderr
    assert cluster.run("status", job_id).code == 5


def test_so_is_a_share_of_it_and_a_call_from_python(cluster: Cluster, scratch: Path) -> None:
    """Reading these 6 TB through would take far longer than any of them is given."""
    system, n = sparse_matrix(scratch, 900_000), 900_000
    reply = cluster.run("upload", system.a, n=n, id=(job_id := new_id()), run=issued(job_id))
    assert reply.code == 2 and "too large" in reply.stderr
    client = Client(cluster.config)
    with pytest.raises(InvalidInput, match="too large"):
        client.submit(system.a, system.b, timeout=30)
    with pytest.raises(InvalidInput, match="too large"):
        client.upload(system.a, id=job_id, n=n, rows=range(n), timeout=30, run=issued(job_id))


@pytest.mark.parametrize("hog_n", [4000, 4200], ids=["no room to solve it", "no room to store it"])
def test_an_upload_waits_for_disk_space_with_a_reason(new_cluster: NewCluster, example: Example,
                                                      hog_n: int) -> None:
    cluster = new_cluster(workers=4, settings={"disk_mb": 256})
    hogs = ["hog1", "hog2", "hog3"]
    for hog in hogs:
        cluster.ask("upload", example="random", n=hog_n, id=hog, run=issued(hog))
    system = example("random", 4000)
    client = cluster.start("solve", system.a, system.b, "-o", system.x, id="late")
    assert cluster.watch("late", lambda job: "short of space" in job["reason"])["state"] == "uploading"
    for hog in hogs:
        cluster.ask("delete", hog)
    assert "short of space" in client.wait().checked().stderr
    system.check()


def test_a_second_upload_sends_only_what_is_missing(cluster: Cluster, example: Example) -> None:
    system, job_id = example("random", 500), new_id()
    half = cluster.ask("upload", system.a, id=job_id, n=500, share="0/2", run=issued(job_id))
    whole = cluster.ask("upload", system.a, id=job_id, n=500, run=issued(job_id))
    assert 0 < half["sent"] == whole["parts"] - whole["sent"] < whole["parts"]
    assert cluster.status(job_id)["state"] == "uploading"
    cluster.solve(system, id=job_id)


def test_a_small_share_that_was_begun_before_sends_only_what_is_missing(cluster: Cluster) -> None:
    options = {"example": "random", "id": (job_id := new_id()), "n": 133, "run": issued(job_id)}  # 34 parts
    assert cluster.ask("upload", **options, share="0/34")["sent"] == 1
    assert cluster.ask("upload", **options, share="1/34")["sent"] == 1
    assert cluster.ask("upload", **options, share="1/34")["sent"] == 0


def test_a_pinned_client_that_is_under_way_outwaits_its_stalled_worker(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4)
    client = cluster.start("upload", example="dam", id="rows", n=5000, via="worker2", run=issued("rows"))

    def has_a_part_while_frozen() -> bool:
        """The client runs only between the looks, so it cannot end during a slow one."""
        client.process.send_signal(signal.SIGSTOP)
        try:
            if has_a_part := bool(cluster.request("GET", "/v1/jobs/rows/parts").json.get("matrix")):
                cluster.pause("worker2")
        finally:
            client.process.send_signal(signal.SIGCONT)
        return has_a_part

    wait_until(has_a_part_while_frozen, "the first part")
    assert not client.done
    time.sleep(STALL_S)
    cluster.resume("worker2")
    client.wait().checked()


@pytest.mark.parametrize("n", [200, 199, 400])
def test_an_abandoned_upload_does_not_taint_the_id(cluster: Cluster, example: Example, n: int) -> None:
    job_id = new_id()
    cluster.ask("upload", example="random", seed=9, id=job_id, n=n, share="0/2", run=issued(job_id))
    cluster.solve(example("random", 200), id=job_id)


def test_several_machines_upload_their_own_rows(cluster: Cluster, example: Example, scratch: Path) -> None:
    system, job_id = example("dam", 500), new_id()
    for i in range(3):
        rows = farsolve("rows", n=500, share=f"{i}/3", json=True).checked().json
        np.save(scratch / f"{i}.npy", np.load(system.a)[rows["first_row"]:rows["end_row"]])
    clients = [cluster.start("upload", scratch / f"{i}.npy", id=job_id, n=500, share=f"{i}/3",
                             run=issued(job_id))
               for i in (0, 2)]
    for client in clients:
        client.wait().checked()
    early = cluster.run("commit", job_id, system.b, run=issued(job_id))
    assert early.code == 2 and "parts 11-21 of A are missing" in early.stderr

    too_far = cluster.run("upload", scratch / "1.npy", id=job_id, n=500, first_row=336, run=issued(job_id))
    assert too_far.code == 2 and "past n" in too_far.stderr
    cluster.ask("upload", scratch / "1.npy", id=job_id, n=500, first_row=165, run=issued(job_id))
    cluster.ask("commit", job_id, system.b, run=issued(job_id))
    job = cluster.finish(job_id, system)
    assert cluster.ask("commit", job_id, example="dam",
                       run=issued(job_id)) == cluster.submit(system, id=job_id) == job
    assert cluster.run("upload", scratch / "1.npy", id=job_id, n=500, first_row=165,
                       run=issued(job_id)).code == 4


def test_each_worker_s_machine_generates_the_rows_that_it_will_hold(cluster: Cluster, example: Example,
                                                                    scratch: Path) -> None:
    job_id = new_id()
    pieces = {worker: scratch / f"{worker}.npy" for worker in cluster.workers()}
    for client in [cluster.start("upload", example="dam", seed=3, id=job_id, n=400, share="home", via=worker,
                                 rhs_out=piece, run=issued(job_id)) for worker, piece in pieces.items()]:
        client.wait().checked()
    cluster.ask("commit", job_id, *pieces.values(), run=issued(job_id))
    cluster.finish(job_id, example("dam", 400, 3))


@pytest.mark.parametrize("returns", [True, False], ids=["a worker comes", "a worker goes"])
def test_shares_by_home_fit_together_whichever_workers_come_and_go(
        new_cluster: NewCluster, example: Example, scratch: Path, returns: bool) -> None:
    cluster = new_cluster(workers=4)
    files = {worker: scratch / f"{worker}.npy" for worker in cluster.workers()}

    def set_live(live: bool) -> None:
        cluster.restart("worker4") if live else cluster.kill("worker4")
        wait_until(lambda: any(node["name"] == "worker4" and node["live"] == live
                               for node in cluster.ask("cluster", via="worker1")["nodes"]), "the change")

    if returns:
        set_live(False)
    parts = 0
    for worker, file in files.items():
        parts += cluster.ask("upload", example="dam", id="dam", n=400, share="home", via=worker,
                             rhs_out=file, run=issued("dam"))["parts"]
        if worker == "worker1":
            set_live(returns)
    assert parts == 34
    cluster.ask("commit", "dam", *files.values(), run=issued("dam"))
    cluster.finish("dam", example("dam", 400))


def test_nor_does_a_sender_that_begins_again_take_another_share(new_cluster: NewCluster,
                                                                scratch: Path) -> None:
    cluster = new_cluster(workers=4, settings={"upload_expiry_s": 10})

    def live() -> int:
        nodes = cluster.ask("cluster", via="worker1")["nodes"]
        return sum(node["live"] for node in nodes if node["name"].startswith("worker"))

    def stored() -> list[int]:
        return [part["part"] for part in cluster.request("GET", "/v1/jobs/dam/parts").json["matrix"]]

    cluster.kill("worker4")
    wait_until(lambda: live() == 3, "the worker to be down")
    sender = cluster.start("upload", example="dam", id="dam", n=400, share="home", via="worker1", stay=True,
                           rhs_out=scratch / "b.npy")
    try:
        wait_until(lambda: "staying" in sender.said(), "its rows to be sent")
        share = stored()
        assert len(share) > 34 / 4 + 1
        sender.process.send_signal(signal.SIGSTOP)
        cluster.restart("worker4")
        wait_until(lambda: live() == 4 and cluster.run("status", "dam").code == 5, "the upload to expire")
        assert cluster.request("PUT", "/v1/jobs/dam", {"n": 400}).status == 200
        sender.process.send_signal(signal.SIGCONT)
        wait_until(lambda: stored() == share, "the same share")
    finally:
        sender.kill()


def test_shares_of_b_that_leave_a_gap_give_no_x(new_cluster: NewCluster, scratch: Path) -> None:
    cluster = new_cluster(workers=4, rtt_ms=2, settings={"upload_expiry_s": 10})
    files = {worker: scratch / f"{worker}.npy" for worker in cluster.workers()}

    def is_draining() -> bool:
        nodes = cluster.ask("cluster", via="worker4")["nodes"]
        return any(node["state"].startswith("drain") for node in nodes)

    for worker, file in files.items():
        if worker == "worker4":
            wait_until(lambda: cluster.run("status", "dam").code == 5, "the upload to expire")
            cluster.ask("drain", worker, via=worker)
            wait_until(is_draining, "the drain to be known")
        cluster.ask("upload", example="dam", id="dam", n=400, share="home", via=worker, rhs_out=file,
                    run=issued("dam"))
    cluster.ask("upload", example="dam", id="dam", n=400, only_missing=True, run=issued("dam"))
    assert cluster.run("commit", "dam", *files.values(), run=issued("dam")).code != 0


def test_the_shares_of_b_must_have_each_row_of_one_example_once(cluster: Cluster, example: Example,
                                                                scratch: Path) -> None:
    job_id, system = new_id(), example("dam", 400, 3)
    top, bottom, even, odd, other = (scratch / name for name in ("top", "bottom", "e.npy", "o.npy", "other"))
    for folder, share, seed in ((top, "0/2", 3), (bottom, "1/2", 3), (other, "1/2", 4)):
        farsolve("example", "dam", 400, folder, share=share, seed=seed).checked()
    for file, share in ((even, "0/2"), (odd, "1/2")):
        cluster.ask("upload", example="dam", seed=3, id=job_id, n=400, share=share, rhs_out=file,
                    run=issued(job_id))
    assert np.array_equal(np.load(even) + np.load(odd), np.load(system.b))
    for files, complaint in [([even], "gap"), ([even, even], "overlap"), ([even, odd, even, odd], "overlap"),
                             ([top / "b.npy", odd], "overlap"), ([top / "b.npy", other / "b.npy"], "seed")]:
        reply = cluster.run("commit", job_id, *files, run=issued(job_id))
        assert reply.code == 2 and complaint in reply.stderr
    unnamed = cluster.run("upload", example="dam", id=job_id, n=400, share="home", via="worker1",
                          rhs_out=scratch / "b.mtx", run=issued(job_id))
    assert unnamed.code == 2 and ".npy" in unnamed.stderr
    unnamed = cluster.run("upload", example="dam", id=job_id, n=400, share="0/3", rhs_out=scratch / "b.h5",
                          run=issued(job_id))
    assert unnamed.code == 2 and ".npy" in unnamed.stderr
    cluster.ask("commit", job_id, odd, even, run=issued(job_id))
    cluster.ask("commit", job_id, top / "b.npy", bottom / "b.npy", run=issued(job_id))
    cluster.finish(job_id, system)


def test_files_of_b_that_overlap_are_not_added(cluster: Cluster, scratch: Path) -> None:
    job_id, rows, system = new_id(), np.arange(80), System.of(scratch, A, B)
    cluster.ask("upload", system.a, id=job_id, n=80, run=issued(job_id))

    def commit(one: Array, other: Array) -> Reply:
        np.save(scratch / "one.npy", one)
        np.save(scratch / "other.npy", other)
        return cluster.run("commit", job_id, scratch / "one.npy", scratch / "other.npy", run=issued(job_id))

    for files in (B * (rows < 41), B * (rows >= 40)), (B, B), (B, B + 1e-15), (B + 0j, 1j * B):
        reply = commit(*files)
        assert reply.code == 2 and "overlap" in reply.stderr and "give only one" in reply.stderr
    commit(B * (rows < 40), B * (rows >= 40)).checked()
    cluster.finish(job_id, system)


def test_rows_count_only_for_a_commit_of_their_run(cluster: Cluster, scratch: Path) -> None:
    job_id, system, old = new_id(), System.of(scratch, A, B), System.of(scratch / "old", 2 * A, B)
    for words in "", "--only-missing", "--run a/b", "--run ~mine":
        unnamed = cluster.run("upload", old.a, *words.split(), "--id", job_id, "--n", 80)
        assert unnamed.code == 2 and "--run" in unnamed.stderr
    cluster.ask("upload", old.a, id=job_id, n=80, run=issued(job_id, "monday"))
    cluster.ask("upload", system.a, id=job_id, n=80, share="1/2", run=issued(job_id, "tuesday"))
    monday, tuesday, friday = (issued(job_id, day) for day in ("monday", "tuesday", "friday"))
    for words, complaint in [("", "no --run"), (f"--run {friday}", f"{monday}, {tuesday}"),
                             (f"--run {tuesday}", "missing rows 0-39,")]:
        reply = cluster.run("commit", job_id, system.b, *words.split())
        assert reply.code == 2 and complaint in reply.stderr
    cluster.ask("upload", system.a, id=job_id, n=80, only_missing=True, run=issued(job_id, "tuesday"))
    cluster.ask("commit", job_id, system.b, run=issued(job_id, "tuesday"))
    cluster.finish(job_id, system)
    assert cluster.run("commit", job_id, system.b, run=issued(job_id, "monday")).code == 4
    assert cluster.run("commit", job_id, system.b).code == 4


@pytest.mark.parametrize("left", [slice(0, 80), slice(41, 42)], ids=["whole parts", "a piece"])
def test_senders_that_stay_are_not_held_up_by_the_rows_of_one_that_was_killed(
        cluster: Cluster, scratch: Path, left: slice) -> None:
    job_id, system = new_id(), System.of(scratch, A, B)

    def send(a: Array, rows: slice) -> Running:
        np.save(file := scratch / f"{new_id()}.npy", a[rows])
        sender = cluster.start("upload", file, id=job_id, n=80, first_row=rows.start, stay=True)
        wait_until(lambda: "staying" in sender.said(), "its rows to be sent")
        return sender

    send(2 * A, left).kill()
    senders = [send(A, slice(0, 41)), send(A, slice(41, 80))]
    cluster.ask("commit", job_id, system.b)
    for sender in senders:
        sender.wait().checked()
    cluster.finish(job_id, system)


@pytest.mark.parametrize("kind", [None, "chosen", "issued"])
def test_only_the_commit_of_an_issued_run_passes_for_a_repetition(cluster: Cluster, scratch: Path,
                                                                  kind: str | None) -> None:
    """Any other may as well be the commit of a changed matrix, whose senders have yet to begin."""
    job_id, system = new_id(), System.of(scratch, A, B)
    run = issued(job_id) if kind == "issued" else kind
    sender = cluster.start("upload", system.a, id=job_id, n=80, stay=True, run=run)
    wait_until(lambda: "staying" in sender.said(), "its rows to be sent")
    cluster.ask("commit", job_id, system.b, run=run)
    sender.wait().checked()
    again = cluster.run("commit", job_id, system.b, run=run)
    assert (again.code, "--run" in again.stderr) == ((0, False) if kind == "issued" else (4, True))
    cluster.finish(job_id, system)


def runs_beside_a_matrix_that_only_begins_alike(cluster: Cluster, scratch: Path,
                                                **options: object) -> tuple[str, str]:
    """Of that matrix, and of the job that is then solved and checked under its id."""
    job_id, system = new_id(), System.of(scratch, A, B)
    run = cluster.solve(system, id=new_id(), **options)["uploads"][0]["run"]
    other = (2 * A[10:12]).tobytes()
    cluster.request("PUT", f"/v1/jobs/{job_id}", {"n": 80, "run": run})
    path = f"/v1/jobs/{job_id}/matrix/5?n=80&run={run}&sha256={hashlib.sha256(other).hexdigest()}"
    assert cluster.request("PUT", path, other).status == 200
    return run, cluster.solve(system, id=job_id, **options)["uploads"][0]["run"]


def test_a_submission_leaves_the_upload_of_a_matrix_that_only_begins_alike(cluster: Cluster,
                                                                           scratch: Path) -> None:
    np.save(scratch / "S.npy", np.ones(80))  # so that it comes in parts
    first, second = runs_beside_a_matrix_that_only_begins_alike(cluster, scratch, scales=scratch / "S.npy")
    assert first != second


def test_one_request_takes_no_part_of_a_matrix_that_only_begins_alike(cluster: Cluster,
                                                                      scratch: Path) -> None:
    runs_beside_a_matrix_that_only_begins_alike(cluster, scratch)
    assert np.allclose(A @ np.load(scratch / "x.npy"), B)


def test_rows_uploaded_with_two_contents_are_named(cluster: Cluster) -> None:
    job_id = new_id()
    cluster.ask("upload", example="random", seed=1, id=job_id, n=64, run=issued(job_id))
    cluster.ask("upload", example="random", seed=2, id=job_id, n=64, share="5/20", run=issued(job_id))
    reply = cluster.run("commit", job_id, example="random", run=issued(job_id))
    assert reply.code == 4 and "parts 5, 25 of A" in reply.stderr
    assert "rows 10-11, 50-51, columns 0-63" in reply.stderr


def test_the_client_s_memory_does_not_grow_with_the_matrix(new_cluster: NewCluster, scratch: Path) -> None:
    cluster, system = new_cluster(workers=2), sparse_matrix(scratch, 8000)
    client = cluster.start("upload", system.a, id="big", n=8000, run=issued("big"))
    peaks = []

    def ended() -> bool:
        peaks.append(peak_resident_bytes(client.process.pid))
        return client.done

    wait_until(ended, "the upload", 600)
    client.wait().checked()
    assert 0 < max(peaks) < 0.75 * system.a.stat().st_size
