"""A script with a fixed --run is started again after a crash, and its model has changed."""

import subprocess
from io import BytesIO
from pathlib import Path

import numpy as np
import pytest
from common import new_id

import farsolve
from farsolve_lab import Cluster, Running, System, wait_until
from farsolve_lab.command import flags
from farsolve_lab.system import Array

N = 80
OLD = np.random.default_rng(1).standard_normal((N, N)) + N * np.eye(N)
NEW, B = 2 * OLD, np.ones(N)


class Script:
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.id = cluster, new_id()
        self.old, self.new = System.of(folder / "old", OLD, B), System.of(folder / "new", NEW, B)

    def send(self, file: object, **options: object) -> Running:
        return self.cluster.start("upload", file, id=self.id, n=N, run="nightly", **options)

    def stay(self, file: Path, share: str) -> Running:
        sender = self.send(file, share=share, stay=True)
        wait_until(lambda: "staying" in sender.said(), "its rows to be sent")
        return sender

    def commit(self) -> Running:
        return self.cluster.start("commit", self.id, self.new.b, run="nightly")

    def is_refused(self) -> bool:
        reply = self.commit().wait()
        return reply.code == 2 and "earlier use of this run's name" in reply.stderr


@pytest.fixture
def script(cluster: Cluster, scratch: Path) -> Script:
    return Script(cluster, scratch)


@pytest.mark.parametrize("file", ["was-not-written.npy", "/dev/null", "A.bin:dtype=unknown"])
def test_a_sender_that_fails_is_not_stood_in_for_by_its_earlier_self(script: Script, file: str) -> None:
    script.send(script.old.a, share="0/2").wait().checked()
    assert script.send(file, first_row=0).wait().code == 2
    script.send(script.new.a, share="1/2").wait().checked()
    assert script.is_refused()


def test_nor_is_one_that_is_refused_for_its_numbers(script: Script, scratch: Path) -> None:
    script.send(script.old.a, share="0/2").wait().checked()
    script.send(script.new.a, share="1/2").wait().checked()
    assert script.send(System.of(scratch, 1j * NEW, B).a, share="0/2").wait().code != 0
    assert script.is_refused()


def test_nor_is_one_in_python_whose_rows_have_the_wrong_shape(script: Script) -> None:
    client = farsolve.Client(script.cluster.config)
    client.upload(OLD[:40], id=script.id, n=N, rows=range(40), run="nightly")
    with pytest.raises(farsolve.InvalidInput):
        client.upload(NEW[:30], id=script.id, n=N, rows=range(40), run="nightly")
    client.upload(NEW[40:], id=script.id, n=N, rows=range(40, N), run="nightly")
    assert script.is_refused()


@pytest.mark.usefixtures("configured")
def test_a_pipe_that_ends_early_is_not_continued_by_its_earlier_self(script: Script) -> None:
    def pipe(rows: Array, first_row: int) -> None:
        np.save(array := BytesIO(), rows)
        words = flags(id=script.id, n=N, run="nightly", first_row=first_row)
        subprocess.run([script.cluster.program, "upload", "-", *words], input=array.getvalue(), check=True)

    pipe(NEW[:40], 0)
    pipe(NEW[:10], 0)
    pipe(NEW[40:], 40)
    assert script.is_refused()
    pipe(NEW[10:40], 10)
    script.commit().wait().checked()
    script.cluster.finish(script.id, script.new)


def test_a_commit_waits_for_a_sender_that_stays_although_its_earlier_rows_are_there(script: Script) -> None:
    script.stay(script.old.a, "0/2").kill()
    bottom, commit = script.stay(script.new.a, "1/2"), script.commit()
    wait_until(lambda: "waiting: the senders" in commit.said(), "the commit to wait")
    top = script.send(script.new.a, share="0/2", stay=True)
    assert commit.wait().code == 4
    top.kill()
    bottom.kill()


def test_a_sender_that_stays_takes_up_the_same_rows_after_it_was_killed(script: Script) -> None:
    script.stay(script.new.a, "0/2").kill()
    senders = [script.stay(script.new.a, share) for share in ("0/2", "1/2")]
    for command in script.commit(), *senders:
        command.wait().checked()
    script.cluster.finish(script.id, script.new)


def test_rows_from_an_earlier_start_of_the_batch_job_count_only_once_they_are_offered_again(
        script: Script, monkeypatch: pytest.MonkeyPatch) -> None:
    def launch(name: str, number: int) -> None:
        monkeypatch.setenv("SLURM_JOB_NAME", name)
        monkeypatch.setenv("SLURM_JOB_ID", str(number))

    launch("dam.sh", 1)
    script.send(script.new.a, share="0/3").wait().checked()
    launch("ground.sh", 2)
    script.send(script.new.a, share="1/3").wait().checked()
    launch("dam.sh", 3)
    script.send(script.new.a, share="2/3").wait().checked()
    assert script.is_refused()
    assert script.send(script.new.a, share="0/3", json=True).wait().json["sent"] == 0
    script.commit().wait().checked()
    script.cluster.finish(script.id, script.new)


def test_only_missing_does_not_take_the_earlier_model_s_rows_for_its_own(script: Script) -> None:
    script.send(script.old.a, share="0/2").wait().checked()
    script.send(script.new.a, only_missing=True).wait().checked()
    assert script.commit().wait().code == 4
