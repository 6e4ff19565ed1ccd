"""Acknowledged data stays safe over time: through repair, collection and the sharing of a matrix."""

import pytest
from common import UNAVAILABLE, Example, NewCluster, NewTrial

from farsolve_audit.data import Recipe
from farsolve_audit.history import Call
from farsolve_audit.injector import is_whole
from farsolve_audit.trial import ON_ALL_SITES, Trial, is_factoring
from farsolve_lab import holds, wait_until

FIRST_LOSS = ["worker1", "worker4", "worker6"]
SECOND_LOSS = ["worker2", "worker3", "worker7"]
ONE_AT_A_TIME = {"max_running_jobs": 1}


@pytest.fixture
def trial(new_trial: NewTrial) -> Trial:
    return new_trial(settings=ONE_AT_A_TIME)


def hold_the_queue(trial: Trial, steps: int = 250) -> None:
    """Later jobs wait behind this one, so they must read their input after the fault."""
    holds.hold("ahead", steps - 1)
    trial.submit("ahead", options=["--panel-width", str(1500 // steps)]).result()
    trial.watch("ahead", lambda job: is_factoring(job, 0))


def live_workers(trial: Trial) -> int:
    view = trial.recorder.cluster()
    nodes = view["nodes"] if view and view["quorum"] else []
    return sum(node["role"] == "worker" and node["live"] for node in nodes)


def submit_load_cases(trial: Trial, job_id: str, first: Call) -> Call:
    assert first.recipe
    with trial.recorder.data(Recipe(first.recipe.family, first.recipe.n, first.recipe.seed, 2, 1)) as data:
        return trial.recorder.call("submit", job_id, data, matrix_of=first.id, options=ON_ALL_SITES)


def test_repair_makes_a_second_minority_safe_to_lose(trial: Trial) -> None:
    trial.submit("published").result()
    trial.outcome("published")
    hold_the_queue(trial, steps=500)
    trial.submit("queued").result()
    trial.cluster.wipe(*FIRST_LOSS)
    wait_until(lambda: not is_whole(trial.recorder), "the loss to be noticed")
    trial.cluster.restart(*FIRST_LOSS)
    wait_until(lambda: is_whole(trial.recorder), "repair")
    trial.cluster.wipe(*SECOND_LOSS)
    holds.release("ahead")
    trial.verify(left_down=SECOND_LOSS)


def test_a_minority_may_be_wiped_although_another_was_down_at_the_upload(trial: Trial) -> None:
    trial.cluster.kill(*FIRST_LOSS)
    hold_the_queue(trial, steps=60)
    trial.submit("fresh").result()
    trial.cluster.wipe(*SECOND_LOSS)
    trial.cluster.restart(*FIRST_LOSS)
    holds.release("ahead")
    trial.verify(left_down=SECOND_LOSS)


def test_with_too_few_workers_live_neither_a_submission_nor_a_revocation_is_confirmed(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(), example("random", 100)
    ann, token = cluster.add_user("ann"), cluster.ask("token", "add", "ann")
    cluster.kill(*FIRST_LOSS, *SECOND_LOSS[1:])
    wait_until(lambda: sum(not node["live"] for node in cluster.ask("cluster")["nodes"]) == 5, "the roll")
    submission = cluster.start("submit", system.a, system.b, timeout=8)
    revocation = ann.start("token", "revoke", "ann", token["token_id"], timeout=8)
    for reply in submission.wait(), revocation.wait():
        assert reply.code == UNAVAILABLE and "only 3 of the 8 workers" in reply.stderr


@pytest.mark.wan
def test_what_is_acknowledged_or_published_during_a_cut_outlives_seven_of_the_other_sites(
        new_trial: NewTrial) -> None:
    trial = new_trial(workers=16, family="random")
    isolated = trial.cluster.workers("site4")
    via, *others = [name for name in trial.cluster.workers() if name not in isolated]
    trial.cluster.cut("site4")
    wait_until(lambda: live_workers(trial) == 12, "the site to be given up")
    trial.submit("published", 1500, via=via).result()
    assert trial.outcome("published", via=via)["state"] == "solved"
    trial.submit("fresh", 3000, via=via, options=["--panel-width", "8", "--precision", "fp64"]).result()
    trial.cluster.heal()
    trial.cluster.wipe(*others[:7])
    trial.verify(left_down=others[:7])


def test_new_load_cases_are_acknowledged_only_on_a_fully_protected_matrix(trial: Trial) -> None:
    """A finished job's matrix is only a cache, until another job is acknowledged on it."""
    first = trial.submit("first").result()
    trial.outcome("first")
    trial.cluster.wipe(*FIRST_LOSS)
    wait_until(lambda: not is_whole(trial.recorder), "the loss to be noticed")
    trial.cluster.restart(*FIRST_LOSS)
    wait_until(lambda: is_whole(trial.recorder), "repair")
    hold_the_queue(trial, steps=125)
    assert submit_load_cases(trial, "second", first).exit in (0, 5)
    trial.cluster.wipe(*SECOND_LOSS)
    holds.release("ahead")
    trial.verify(left_down=SECOND_LOSS)


@pytest.mark.wan
def test_new_load_cases_on_a_matrix_still_in_repair_are_safe_once_acknowledged(trial: Trial) -> None:
    first = trial.submit("first", 3000).result()
    trial.outcome("first")
    trial.cluster.shape(mbit=50)  # repair takes a while
    trial.cluster.wipe(*FIRST_LOSS)
    trial.cluster.restart(*FIRST_LOSS)
    for name in FIRST_LOSS:
        wait_until(lambda: trial.recorder.call("status", "first", via=name).exit == 0, f"{name} to rejoin")
    wait_until(lambda: submit_load_cases(trial, "second", first).exit != 3, "an answer", every_s=1)
    trial.cluster.wipe(*SECOND_LOSS)
    trial.cluster.shape(mbit=2000)
    trial.recorder.call("delete", "first")  # its result may be gone: that was two minorities in a row
    trial.verify(left_down=SECOND_LOSS)


def test_a_shared_matrix_outlives_its_first_job_and_the_cache(new_trial: NewTrial) -> None:
    trial = new_trial(settings={"cache_retention_s": 1, "upload_expiry_s": 5, **ONE_AT_A_TIME})
    hold_the_queue(trial, steps=500)
    first = trial.submit("first").result()
    assert submit_load_cases(trial, "second", first).exit == 0
    assert trial.recorder.call("delete", "first").exit == 0
    assert trial.recorder.call("status", "second").state == "queued"
    holds.release("ahead")
    trial.outcome("ahead")
    trial.cluster.wipe(*FIRST_LOSS)
    trial.verify(left_down=FIRST_LOSS)


@pytest.mark.wan
def test_an_upload_that_wakes_after_it_expired_is_not_acknowledged_with_holes(new_trial: NewTrial) -> None:
    trial = new_trial(settings={"upload_expiry_s": 3})
    trial.cluster.shape(mbit=200)
    with trial.uploading():
        wait_until(lambda: trial.recorder.call("status", "uploading").state != "uploading", "the expiry",
                   every_s=0.5)
    trial.verify()
