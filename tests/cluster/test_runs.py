"""A script is started again after a crash, and its model has changed."""

import subprocess
from io import BytesIO
from pathlib import Path

import c_library as c
import numpy as np
import pytest
from by_hand import ByHand
from common import BAD_INPUT, TAKEN, new_id

import farsolve
from farsolve_lab import Cluster, Running, System, wait_until

N = 80
OLD = np.random.default_rng(1).standard_normal((N, N)) + N * np.eye(N)
NEW, B = 2 * OLD, np.ones(N)


class Script:
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.id = cluster, new_id()
        self.old, self.new = System.of(folder / "old", OLD, B), System.of(folder / "new", NEW, B)
        self.start()

    def start(self) -> None:
        self.run = self.cluster.run("begin", self.id).checked().stdout.strip()

    def send(self, file: object, **options: object) -> Running:
        return self.cluster.start("upload", file, id=self.id, n=N, run=self.run, **options)

    def stay(self, file: Path, share: str) -> Running:
        sender = self.send(file, share=share, stay=True)
        wait_until(lambda: "staying" in sender.said(), "its rows to be sent")
        return sender

    def commit(self) -> Running:
        return self.cluster.start("commit", self.id, self.new.b, run=self.run)


@pytest.fixture
def script(cluster: Cluster, scratch: Path) -> Script:
    return Script(cluster, scratch)


@pytest.mark.parametrize("fault", ["was-not-written.npy", "/dev/null", "A.bin:dtype=unknown", "complex",
                                   "rows past n", "never started"])
def test_a_sender_that_fails_is_not_stood_in_for_by_its_earlier_self(script: Script, scratch: Path,
                                                                     fault: str) -> None:
    script.send(script.old.a, share="0/2").wait().checked()
    script.start()
    script.send(script.new.a, share="1/2").wait().checked()
    file = {"complex": System.of(scratch, 1j * NEW, B).a, "rows past n": script.new.a}.get(fault, fault)
    if fault != "never started":
        assert script.send(file, first_row=int(fault == "rows past n")).wait().code == BAD_INPUT
    refusal = script.commit().wait()
    assert refusal.code == BAD_INPUT and "missing rows 0-39" in refusal.stderr
    script.send(script.new.a, share="0/2").wait().checked()
    script.commit().wait().checked()
    script.cluster.finish(script.id, script.new)


@pytest.mark.parametrize("name", ["nightly", "run-" + "0" * 32, None])
def test_a_sender_that_leaves_needs_a_run_that_was_issued_for_its_job(script: Script,
                                                                      name: str | None) -> None:
    client = farsolve.Client(script.cluster.config)
    script.run = name or client.begin(new_id())
    for file in script.new.a, "-":
        refusal = script.send(file).wait()
        assert refusal.code == BAD_INPUT and f"farsolve begin {script.id}" in refusal.stderr
    with pytest.raises(farsolve.InvalidInput, match="client.begin"):
        client.upload(NEW, id=script.id, n=N, rows=range(N), run=script.run)


@pytest.mark.usefixtures("configured")
def test_a_pipe_that_ends_early_is_not_continued_by_its_earlier_self(script: Script) -> None:
    def pipe(rows, first_row):
        np.save(array := BytesIO(), rows)
        words = [f"--id={script.id}", f"--n={N}", f"--run={script.run}", f"--first-row={first_row}"]
        subprocess.run([script.cluster.program, "upload", "-", *words], input=array.getvalue(), check=True)

    pipe(OLD[:40], 0)
    script.start()
    pipe(NEW[:10], 0)
    pipe(NEW[40:], 40)
    refusal = script.commit().wait()
    assert refusal.code == BAD_INPUT and "missing rows" in refusal.stderr
    pipe(NEW[10:40], 10)
    script.commit().wait().checked()
    script.cluster.finish(script.id, script.new)


def test_cancel_with_a_run_drops_only_its_rows(script):
    script.send(script.old.a).wait().checked()
    earlier = script.run
    script.start()
    script.send(script.new.a).wait().checked()
    assert script.cluster.run("cancel", script.id, run="monday").code == BAD_INPUT
    for _ in range(2):
        assert script.cluster.ask("cancel", script.id, run=earlier)["ended"]
    assert script.cluster.run("commit", script.id, script.old.b, run=earlier).code != 0
    script.commit().wait().checked()
    script.cluster.finish(script.id, script.new)
    assert script.cluster.run("cancel", script.id, run=script.run).code == TAKEN


def test_python_begins_a_new_run_at_each_call(script: Script) -> None:
    client = farsolve.Client(script.cluster.config)
    client.upload(OLD[:40], id=script.id, n=N, rows=range(40), run=client.begin(script.id))
    client.upload(NEW[40:], id=script.id, n=N, rows=range(40, N), run=(run := client.begin(script.id)))
    with pytest.raises(farsolve.InvalidInput):
        client.upload(NEW[:30], id=script.id, n=N, rows=range(40), run=run)
    with pytest.raises(farsolve.Error, match="missing rows 0-39"):
        client.commit(script.id, B, run=run)
    client.upload(NEW[:40], id=script.id, n=N, rows=range(40), run=run)
    assert np.allclose(NEW @ client.commit(script.id, B, run=run).result(), B)


@pytest.mark.usefixtures("configured")
def test_handles_share_the_run_that_one_of_them_gets_and_no_chosen_name() -> None:
    job_id = new_id()
    top, bottom = (c.Job(job_id, N, c.REAL, run="nightly") for _ in range(2))
    top.put(0, 0, OLD[:40])
    for leave in top.flush, top.close:
        with pytest.raises(c.Refusal, match="farsolve_get"):
            leave()
    bottom.put(40, 0, NEW[40:])
    with pytest.raises(c.Refusal, match="missing rows 0-39"):
        bottom.commit(B)

    top, bottom = (c.Job(job_id, N, c.REAL) for _ in range(2))
    bottom.set("run", top.get("run"))
    top.put(0, 0, NEW[:40])
    assert top.get("run") == bottom.get("run")
    top.close()
    bottom.put(40, 0, NEW[40:])
    assert np.allclose(NEW @ bottom.solve(B), B)


@pytest.mark.usefixtures("configured")
def test_a_handle_that_sends_all_and_commits_may_choose_a_name() -> None:
    job = c.Job(new_id(), N, c.REAL, run="nightly")
    job.put(0, 0, NEW)
    assert np.allclose(NEW @ job.solve(B), B)


def test_over_http_a_chosen_name_s_rows_count_only_by_their_digests(script: Script) -> None:
    upload = ByHand(script.cluster, script.id, N, run="nightly")
    digests = upload.put_matrix(NEW)
    refusal = upload.commit(B)
    assert refusal.status == 400 and "/runs" in refusal.json["message"]
    assert upload.commit(B, matrix_parts=digests).status == 200
    script.cluster.finish(script.id, script.new)


def test_under_a_chosen_name_a_commit_waits_for_the_senders_of_this_start(script: Script) -> None:
    script.run = "nightly"
    script.stay(script.old.a, "0/2").kill()
    bottom, commit = script.stay(script.new.a, "1/2"), script.commit()
    wait_until(lambda: "waiting: the senders" in commit.said(), "the commit to wait")
    for command in script.send(script.new.a, share="0/2", stay=True), bottom, commit:
        command.wait().checked()
    script.cluster.finish(script.id, script.new)


def test_a_sender_that_stays_takes_up_the_same_rows_after_it_was_killed(script: Script) -> None:
    script.stay(script.new.a, "0/2").kill()
    senders = [script.stay(script.new.a, share) for share in ("0/2", "1/2")]
    for command in script.commit(), *senders:
        command.wait().checked()
    script.cluster.finish(script.id, script.new)


def test_only_missing_does_not_take_the_earlier_model_s_rows_for_its_own(script: Script) -> None:
    script.send(script.old.a, share="0/2").wait().checked()
    script.send(script.new.a, only_missing=True).wait().checked()
    assert script.commit().wait().code == TAKEN


def test_an_upload_goes_on_in_its_run_after_a_repeated_sender_has_failed(script: Script) -> None:
    script.send(script.new.a, share="0/2").wait().checked()
    assert script.send("was-cleaned-up.npy", share="0/2").wait().code == BAD_INPUT
    script.send(script.new.a, share="1/2").wait().checked()
    script.commit().wait().checked()
    script.cluster.finish(script.id, script.new)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sound upload makes the same requests")
def test_a_run_that_is_given_to_the_senders_of_two_matrices_is_refused(script: Script) -> None:
    script.send(script.old.a, share="0/2").wait().checked()
    script.send(script.new.a, share="1/2").wait().checked()
    assert script.commit().wait().code != 0


def test_a_list_says_how_much_has_arrived_of_more_uploads_than_it_measures_at_once(cluster: Cluster) -> None:
    ids = [new_id() for _ in range(10)]
    for job_id in ids:
        run = cluster.run("begin", job_id).checked().stdout.strip()
        cluster.run("upload", example="dam", n=128, id=job_id, run=run, share="0/2").checked()

    def fractions() -> list[float | None]:
        return [job["fraction"] for job in cluster.ask("list") if job["id"] in ids]

    wait_until(lambda: fractions() == len(ids) * [0.5], "half of each to be listed")
    for job_id in ids:
        cluster.ask("cancel", job_id)
