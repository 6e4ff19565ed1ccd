"""A low-rank job under each kind of fault. As in test_faults.py, `verify` checks every promise."""

import random
from collections import Counter

import pytest
from common import NewTrial

from farsolve_audit.damage import corrupt_copies_in_memory, stored_bytes
from farsolve_audit.injector import is_whole
from farsolve_audit.trial import Trial
from farsolve_lab import Json, holds, wait_until

pytestmark = pytest.mark.wan

JOB = "running"
N = 1600


def start(trial: Trial, tile: int = 16) -> None:
    """The job is held when half of its steps are done."""
    trial.submit("published", 300, options=["--method", "low-rank"]).result()
    holds.hold(JOB, N // tile // 2)
    trial.submit(JOB, N, options=["--method", "low-rank", "--panel-width", str(tile)], load_cases=200)
    trial.watch(JOB, lambda job: job["state"] == "running")


def await_checkpoint(trial: Trial) -> Json:
    job = trial.watch(JOB, lambda job: job["checkpoint_step"] > 0)
    assert job["state"] == "running", "the job ended before the fault"
    return job


def members_of_team(trial: Trial) -> tuple[list[str], list[str]]:
    """By the timeline: the workers that update columns, and then the others, by the panels they received."""
    events = trial.cluster.request("GET", f"/v1/jobs/{JOB}/timeline").json["traceEvents"]
    names = {event["pid"]: event["args"]["name"].split()[0] for event in events
             if event["name"] == "process_name"}
    holders = sorted({names[event["pid"]] for event in events if event["name"] == "update"})
    received: Counter[str] = Counter()
    for event in events:
        if event["name"] == "MB/s" and names[event["pid"]] not in holders:
            received[names[event["pid"]]] += event["args"]["received"]
    return holders, [name for name, _ in received.most_common()]


def expect_resumed(trial: Trial, before: Json, via: str = "") -> Json:
    holds.release(JOB)
    outcome = trial.outcome(JOB, via)
    assert outcome["attempts"] == ["solved"]
    for recovery in outcome.get("recoveries", []):
        assert recovery["resumed_from_step"] >= before["checkpoint_step"]
    return outcome


@pytest.mark.essential
def test_a_job_survives_the_crash_of_a_team_member_and_then_of_its_coordinator(trial: Trial) -> None:
    start(trial)
    job = await_checkpoint(trial)
    member = next(name for name in members_of_team(trial)[0] if name != job["coordinator"])
    trial.cluster.kill(member)
    holds.hold(JOB, "refining")
    later = trial.watch(JOB, lambda now: now["checkpoint_step"] > job["checkpoint_step"]
                        and now.get("phase") == "refining")
    assert later["state"] == "running", "the job ended before the second fault"
    trial.cluster.kill(later["coordinator"])
    assert expect_resumed(trial, job)["recoveries"][-1]["resumed_from_step"] >= later["checkpoint_step"]
    trial.verify(left_down=[member, later["coordinator"]])


def test_a_job_ends_while_a_site_of_its_team_is_cut_off(trial: Trial) -> None:
    start(trial)
    job = await_checkpoint(trial)
    site = trial.cluster.node(members_of_team(trial)[0][-1]).site
    isolated = trial.cluster.workers(site)
    trial.cluster.cut(site)
    with trial.faults.during("cut", [site], isolated):
        expect_resumed(trial, job, next(name for name in trial.cluster.workers() if name not in isolated))
    trial.cluster.heal()
    wait_until(lambda: is_whole(trial.recorder), "the site to rejoin")
    trial.verify()


def test_a_job_resumes_from_the_store_when_a_minority_with_its_whole_team_is_wiped(
        new_trial: NewTrial) -> None:
    trial = new_trial(workers=16, settings={"ring_size": 2})
    start(trial)
    job = await_checkpoint(trial)
    holders, others = members_of_team(trial)
    team = holders + others[:2]  # only the twins of the slab receive every panel
    assert len(team) == trial.cluster.status(JOB)["workers"] == 6
    victims = sorted({*team, job["coordinator"]})
    trial.cluster.wipe(*victims)
    assert expect_resumed(trial, job).get("recoveries"), "the job ended before the fault"
    trial.verify(left_down=victims)


def test_bits_flipped_in_the_panels_in_memory_never_give_a_wrong_answer(trial: Trial) -> None:
    start(trial, tile=200)
    workers = trial.cluster.nodes("worker")
    job = await_checkpoint(trial)
    trial.cluster.pause(*trial.cluster.workers())
    bucket = f"panel.{JOB.encode().hex()}".encode()  # a segment has one, which its first record names
    panels = [content for content in stored_bytes(workers).values() if bucket in content[:256]]
    assert corrupt_copies_in_memory(workers, panels, random.Random(1))
    trial.cluster.resume(*trial.cluster.workers())
    holds.release(JOB)
    outcome = trial.outcome(JOB)
    trial.verify()
    assert outcome["state"] == "solved"
    assert len(outcome["attempts"]) > 1 or outcome["epoch"] > job["epoch"], "the flips missed the panels"
