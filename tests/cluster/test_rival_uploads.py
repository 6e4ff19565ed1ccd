"""Before the commit an id is bound to nothing. What belongs to an upload goes with it."""

import copy
import json
import threading
from hashlib import sha256
from pathlib import Path

import c_library as c
import numpy as np
import pytest
from by_hand import ByHand
from common import TAKEN, UNAVAILABLE, NewCluster, new_id
from tap import Tap

import farsolve
from farsolve_lab import Cluster, Response, Running, System, wait_until

N = 20
A, B = np.random.default_rng(0).standard_normal((N, N)) + N * np.eye(N), np.ones(N)
NAMES = {"label": "trial", "group": "trials"}


def belongings(user: Cluster, job_id: str) -> list[object]:
    job = user.status(job_id)
    return [job["label"], job["group"], job["shared_with"]]


def test_small_jobs_that_race_for_one_id_end_no_worker(new_cluster: NewCluster, scratch: Path) -> None:
    cluster = new_cluster(workers=4)
    ann = cluster.add_user("ann")
    systems = [System.of(scratch / str(n), n * np.eye(n) + 1, np.ones(n))
               for n in range(100, 250, 5)]
    for job_id in (new_id() for _ in range(8)):
        rivals = [ann.start("submit", system.a, system.b, id=job_id, timeout=60) for system in systems]
        codes = [rival.wait().code for rival in rivals]
        assert all(node.state == "running" for node in cluster.nodes())
        assert set(codes) <= {0, TAKEN, UNAVAILABLE} and codes.count(0) == 1
        ann.finish(job_id, systems[codes.index(0)])


def test_other_numbers_inherit_nothing_from_an_abandoned_upload(cluster: Cluster, scratch: Path) -> None:
    ByHand(cluster, job_id := new_id(), N, **NAMES)
    cluster.ask("share", job_id, "everyone")
    cluster.solve(System.of(scratch, A, B), id=job_id)
    assert belongings(cluster, job_id) == ["", "", []]


def test_nor_do_they_under_the_same_name_and_shape(cluster: Cluster) -> None:
    ByHand(cluster, job_id := new_id(), N, **NAMES).put_matrix(2 * A)
    cluster.ask("share", job_id, "everyone")
    upload = ByHand(cluster, job_id, N)
    assert upload.commit(B, matrix_parts=upload.put_matrix(A)).status == 200
    assert belongings(cluster, job_id) == ["", "", []]


@pytest.mark.parametrize("rows_sent", [0, 5])
def test_nor_if_nothing_that_differs_was_sent(cluster: Cluster, rows_sent: int) -> None:
    ByHand(cluster, job_id := new_id(), N).put_matrix(A[:rows_sent])
    cluster.ask("share", job_id, "admin")
    upload = ByHand(cluster, job_id, N)
    assert upload.commit(B, matrix_parts=upload.put_matrix(A)).status == 200
    assert cluster.status(job_id)["shared_with"] == []


def test_a_request_that_is_known_for_a_repetition_keeps_the_share(cluster: Cluster) -> None:
    for job_id, origin in (new_id(), {}), (new_id(), {"origin": "mesh 7"}):
        run = "" if origin else cluster.ask("begin", job_id)["run"]
        ByHand(cluster, job_id, N, run, **origin)
        cluster.ask("share", job_id, "admin")
        upload = ByHand(cluster, job_id, N, run, **origin)
        assert upload.commit(B, matrix_parts=upload.put_matrix(A)).status == 200
        assert cluster.status(job_id)["shared_with"] == ["admin"]


def test_an_upload_keeps_its_own_though_a_rival_has_come_between(cluster: Cluster) -> None:
    first = ByHand(cluster, job_id := new_id(), N, "first", **NAMES)
    cluster.ask("share", job_id, "everyone", "admin")
    ByHand(cluster, job_id, N, "second", label="rival")
    assert belongings(cluster, job_id) == ["rival", "", []]
    cluster.ask("unshare", job_id, "everyone")
    assert first.commit(B, matrix_parts=first.put_matrix(A)).status == 200
    assert belongings(cluster, job_id) == ["trial", "trials", ["admin"]]


@pytest.mark.usefixtures("configured")
@pytest.mark.parametrize("is_abandoned", [False, True])
def test_a_share_before_the_first_block_is_for_that_handle(cluster: Cluster, is_abandoned: bool) -> None:
    job = c.Job(job_id := new_id(), N, c.REAL)
    cluster.ask("share", job_id, "everyone")
    if is_abandoned:
        job = c.Job(job_id, N, c.REAL)
    job.put(0, 0, A)
    job.commit(B)
    assert cluster.status(job_id)["shared_with"] == ([] if is_abandoned else ["everyone"])
    cluster.ask("unshare", job_id, "everyone")  # or other tests' users would see it


def test_a_share_follows_the_same_files_through_a_repetition_and_the_loss_of_the_voters(
        new_cluster: NewCluster, scratch: Path) -> None:
    cluster, n = new_cluster(workers=4, client_mbit=8), 1000
    a = np.random.default_rng(0).standard_normal((n, n)) + n * np.eye(n)
    system = System.of(scratch / "same", a, np.ones(n))
    a[-1] *= 2
    changed = System.of(scratch / "changed", a, np.ones(n))

    def begin(files: System, label: str) -> Running:
        sender = cluster.start("submit", files.a, files.b, id="job", label=label)
        wait_until(lambda: label in cluster.run("status", "job").stdout, "the upload to begin")
        return sender

    begin(system, "first try").kill()
    assert cluster.ask("share", "job", "everyone")["state"] == "uploading"
    begin(changed, "another last row").kill()
    assert cluster.status("job")["shared_with"] == []
    cluster.wipe(*cluster.voters())
    cluster.restart(*cluster.voters())
    wait_until(lambda: cluster.run("submit", system.a, system.b, id="job").code == 0, "the submission")
    assert belongings(cluster, "job") == ["", "", ["everyone"]]


@pytest.mark.parametrize("rows", [range(N), range(N - 1, N)])
def test_a_run_with_two_versions_of_one_entry_gets_no_job(cluster: Cluster, rows: range) -> None:
    run = cluster.ask("begin", job_id := new_id())["run"]
    changed = A.copy()
    changed[-1, 3] = np.nextafter(A[-1, 3], 0)
    for a, sent in (A, range(N)), (changed, rows):
        with farsolve.Client(cluster.config) as sender:
            sender.upload(a[sent], id=job_id, n=N, rows=sent, run=run)
    with farsolve.Client(cluster.config) as client, pytest.raises(farsolve.IdTaken, match="different"):
        client.commit(job_id, B, run=run)
    assert cluster.ask("cancel", job_id)["input_sha256"] is None


def test_a_job_is_in_the_group_of_every_submission_that_succeeds(cluster: Cluster, scratch: Path) -> None:
    system, loose, member = System.of(scratch, A, B), new_id(), new_id()
    cluster.submit(system, id=loose)
    for group in "one", "one", None:
        assert cluster.submit(system, id=member, group=group)["group"] == "one"
    for job_id in loose, member:
        refusal = cluster.run("submit", system.a, system.b, id=job_id, group="other")
        assert refusal.code == TAKEN and "cannot join the group other" in refusal.stderr


def test_ending_a_group_spares_an_id_that_has_gone_to_another_meanwhile(
        cluster: Cluster, scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    group, job_id, member, request = new_id(), new_id(), new_id(), cluster.request
    for each in job_id, member:
        ByHand(cluster, each, N, group=group)

    def submit_after_the_list(method: str, target: str, body: bytes) -> Response:
        reply = request(method, target, body)
        if target.startswith("/v1/jobs?"):
            cluster.submit(System.of(scratch, A, B), id=job_id, group=new_id())
        return reply

    with Tap(copy.copy(cluster), scratch) as tap:
        monkeypatch.setattr(tap.cluster, "request", submit_after_the_list)
        threading.Thread(target=tap.serve_forever, daemon=True).start()
        tap.client.group(group).delete()
        tap.shutdown()
    assert [request("GET", f"/v1/jobs/{each}").status for each in (job_id, member)] == [200, 404]


def test_a_complex_patch_is_told_that_a_real_matrix_has_its_id(cluster: Cluster, scratch: Path) -> None:
    real = System.of(scratch / "real", A, B)
    cluster.submit(real, id=(job_id := new_id()))
    cluster.solve(System.of(scratch / "complex", 1j * A, B), id=(base := new_id()))
    np.save(indices := scratch / "I.npy", [3])
    np.save(rows := scratch / "R.npy", 2j * A[[3]])
    assert cluster.run("submit", real.b, "--rows", indices, rows, matrix_of=base, id=job_id).code == TAKEN


def test_a_load_case_that_is_refused_in_one_request_leaves_no_job(cluster: Cluster, scratch: Path) -> None:
    cluster.solve(System.of(scratch, 1j * A, B), id=(base := new_id()))
    document = json.dumps({"n": N, "matrix_of": base, "rhs_parts": [sha256(B.tobytes()).hexdigest()]})
    path = f"/v1/jobs/{new_id()}"
    body = B.tobytes() + document.encode()
    refusal = cluster.request("POST", f"{path}/submit?document_bytes={len(document)}", body)
    assert "dtype of that matrix" in refusal.json["message"]
    assert cluster.request("GET", path).status == 404
