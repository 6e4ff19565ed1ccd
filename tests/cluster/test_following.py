"""Following a job: its label, its story, and what a command says when it has to wait or to stop."""

import re
import signal

import pytest
from common import BAD_INPUT, NOT_ALLOWED, Example, NewCluster

from farsolve_lab import Cluster, Json, holds, wait_until

LABEL = "Talsperre Süd, <load> 7"


def messages(story: Json, worker: str | None = None) -> list[str]:
    return [entry["message"] for entry in story["entries"] if worker in (None, entry["worker"])]


def test_a_label_is_shown_from_the_upload_on_and_binds_nothing(cluster: Cluster, example: Example) -> None:
    user, system = cluster.add_user("labeller"), example("random", 50)
    assert user.request("PUT", "/v1/jobs/job", {"n": 50, "label": "draft"}).json["job"]["label"] == "draft"
    assert user.solve(system, id="job", label=LABEL)["label"] == LABEL
    assert user.submit(system, id="job", label="another")["label"] == LABEL
    assert LABEL in user.run("list").stdout and LABEL in user.run("status", "job").stdout
    for bad in ("two\nlines", "\x1b[2J", "\x9b2J", "x" * 201):
        assert user.run("submit", system.a, system.b, label=bad).code == BAD_INPUT
        assert user.request("PUT", "/v1/jobs/other", {"n": 50, "label": bad}).status == 400


def test_a_story_is_told_to_those_who_may_read_the_job_and_has_no_line_of_another(
        cluster: Cluster, example: Example) -> None:
    ann, bob = cluster.add_user("storyteller"), cluster.add_user("listener")
    ann.submit(example("unsupported-balanced", 150), id="job2")
    assert ann.run("wait", "job2").code == 1
    bob.solve(example("random", 60), id="job")
    ann.solve(example("random", 200), id="job", panel_width=8)
    story = ann.ask("logs", "job")
    told = "\n".join(messages(story))
    assert re.search("(?s)began: n = 200.*Acknowledged.*Left the queue.*Attempt 1.*factoring.*Solved", told)
    assert told.count("Attempt") == 1 and story["silent_workers"] == []
    assert "singular" in messages(ann.ask("logs", "job2"), "")[-1]

    assert bob.run("logs", "storyteller/job").code == ann.run("logs", "none").code == NOT_ALLOWED
    ann.ask("share", "job", "listener")
    assert set(messages(story)) <= set(messages(bob.ask("logs", "storyteller/job")))
    assert "Attempt" not in cluster.run("audit", json=True, user="storyteller").checked().stdout
    ann.ask("delete", "job")
    assert ann.run("logs", "job").code == NOT_ALLOWED


@pytest.mark.wan
def test_a_story_outlives_its_coordinator_and_names_the_workers_that_are_down(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(), example("random", 1200)
    holds.hold("job", 149)  # of 150
    cluster.submit(system, id="job", panel_width=8)
    running = cluster.watch("job", lambda job: job["step"] > 25)
    first = running["coordinator"]
    assert any("Attempt 1" in line for line in messages(cluster.ask("logs", "job"), first))
    cluster.watch("job", lambda job: job["step"] > running["step"] + 5)
    cluster.kill(first)
    holds.release("job")
    job = cluster.finish("job", system)
    # The paused worker is still listed as live.
    paused = next(name for name in cluster.workers()
                  if cluster.node(name).site == cluster.node(first).site and name != first)
    cluster.pause(paused)

    story = cluster.ask("logs", "job")
    assert story["silent_workers"] == sorted([first, paused])
    assert any("Attempt 1" in line for line in messages(story, first))
    assert any(line.startswith("Resuming from step") for line in messages(story, job["coordinator"]))
    details = {entry["worker"] for entry in story["entries"] if entry["level"] == "detail"}
    assert len(details) > 1 and not details & {first, paused}
    assert f"may be missing: {', '.join(sorted([first, paused]))}" in cluster.run("logs", "job").stdout

    cluster.restart(first)
    wait_until(lambda: "Holds" in str(messages(cluster.ask("logs", "job"), first)), "its own lines")


@pytest.mark.wan
def test_wait_says_when_the_cluster_is_down_and_ctrl_c_says_how_to_go_on(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(workers=4), example("random", 1000)
    cluster.submit(system, id="job", panel_width=1)
    waiting = cluster.start("wait", "job", json=True)
    cluster.pause(*cluster.voters())
    wait_until(lambda: "waiting for the cluster" in waiting.said(), "word of the lost quorum")
    cluster.resume(*cluster.voters())
    wait_until(lambda: "the cluster is back" in waiting.said(), "word of its return")
    cluster.kill(*cluster.workers())
    wait_until(lambda: "no worker can be reached" in waiting.said(), "word of the lost workers")

    waiting.process.send_signal(signal.SIGINT)
    reply = waiting.wait()
    assert reply.code == -signal.SIGINT and reply.json["id"] == "job"
    assert "job job carries on" in reply.stderr and "`farsolve wait job`" in reply.stderr


@pytest.mark.wan
def test_ctrl_c_during_an_upload_names_the_id_with_which_it_goes_on(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(workers=4, mbit=2), example("random", 1000)
    uploading = cluster.start("submit", system.a, system.b)
    wait_until(lambda: cluster.run("list", json=True).json, "the upload to begin")
    uploading.process.send_signal(signal.SIGINT)
    advice = re.search(r"Repeat the command .*--id ([\w-]+)", uploading.wait().stderr)
    assert advice and cluster.status(advice[1])["state"] == "uploading"
    cluster.shape(mbit=2000)
    cluster.solve(system, id=advice[1])
