"""Each fault that the service must survive, with jobs uploading, queued and running.

Every request is recorded, and `verify` checks the record against all the promises (tests/audit/README.md).
"""

import itertools
import random
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from common import NewCluster, NewTrial, wait_until_it_serves

from farsolve_audit.damage import Backup, corrupt_files, corrupt_memory, disk_limit
from farsolve_audit.data import Recipe
from farsolve_audit.history import EVERY_WORKER
from farsolve_audit.injector import is_whole
from farsolve_audit.load import Load, race
from farsolve_audit.storm import storm
from farsolve_audit.trial import ON_ALL_SITES, Trial, is_factoring
from farsolve_lab import Json, holds, processes, wait_until

Victim = Callable[[Json], str]
SITES = ["site1", "site2", "site3", "site4"]
MINORITY = ["worker1", "worker4", "worker6"]  # of eight, in three sites


def coordinator(job: Json) -> str:
    return str(job["coordinator"])


def bystander(job: Json) -> str:
    return "worker2" if coordinator(job) == "worker1" else "worker1"


def is_paused(job: Json) -> bool:
    return bool(job["state"] == "paused")


def strike_in_phase(trial: Trial, phase: str, number: signal.Signals, victim_of: Victim = coordinator) -> str:
    """Signals a worker while a new job, whose id is the phase's name, is held there. Returns the victim."""
    with holds.held(phase, phase):
        trial.submit(phase, 600, options=["--precision", "fp64", *ON_ALL_SITES]).result()
        victim = victim_of({"coordinator": holds.await_coordinator(phase)})
        send(trial, number)(victim)
    return victim


def send(trial: Trial, number: signal.Signals) -> Callable[[str], None]:
    """Signals a worker sooner than `farsolve local` could."""
    pids = {node.name: node.pid for node in trial.cluster.nodes("worker") if node.pid}
    return lambda name: processes.strike(pids[name], number)


# Crashes

@pytest.mark.parametrize("victim_of", [bystander, coordinator])
@pytest.mark.essential
def test_a_job_resumes_from_its_checkpoint_without_a_killed_worker(trial: Trial, victim_of: Victim) -> None:
    with trial.busy() as job:
        victim = victim_of(job)
        trial.cluster.kill(victim)
    trial.watch("running", lambda job: bool(job.get("recoveries")))
    assert trial.outcome("running")["recoveries"][0]["resumed_from_step"] >= job["checkpoint_step"] > 0
    trial.verify(left_down=[victim])


@pytest.mark.wan
@pytest.mark.parametrize("victim_of", [bystander, coordinator])
@pytest.mark.parametrize("phase", ["loading", "refining", "storing", "publishing"])
def test_a_job_survives_a_kill_in_any_other_phase(trial: Trial, phase: str, victim_of: Victim) -> None:
    with trial.uploading():
        victim = strike_in_phase(trial, phase, signal.SIGKILL, victim_of)
    trial.verify(left_down=[victim])
    assert victim_of is bystander or trial.outcome(phase).get("recoveries"), "the kill came too late"


@pytest.mark.wan
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_a_job_survives_the_loss_of_its_coordinator_while_x_is_on_its_way(
        trial: Trial, number: signal.Signals) -> None:
    """No hold point lies inside the store's write, so long round trips stretch it."""
    def holds_x(segment: Path) -> bool:
        with suppress(FileNotFoundError):
            return f"result.{b'job'.hex()}".encode() in segment.read_bytes()
        return False

    strike = send(trial, number)
    with holds.held("job", "storing"):
        trial.submit("job", 600, options=["--precision", "fp64", *ON_ALL_SITES]).result()
        victim = holds.await_coordinator("job")
        trial.cluster.shape(rtt_ms=300)
        holds.hold("job", "publishing")
        wait_until(lambda: any(map(holds_x, trial.cluster.folder.glob("data/worker*/store/*.segment"))),
                   "x to reach a disk", every_s=0.01)
        strike(victim)
    trial.cluster.shape(rtt_ms="25-40")
    assert trial.outcome("job", via=bystander({"coordinator": victim})).get("recoveries")
    trial.cluster.local("restart" if number == signal.SIGKILL else "resume", victim)
    wait_until(lambda: is_whole(trial.recorder), "it to rejoin")
    trial.verify()


def test_a_second_crash_during_recovery_is_ordinary(trial: Trial) -> None:
    with trial.busy() as job:
        first = bystander(job)
        trial.cluster.kill(first)
        second = trial.watch("running", lambda now: bool(now["epoch"] > job["epoch"]))["coordinator"]
        trial.cluster.kill(second)
    trial.verify(left_down=[first, second])


def test_jobs_carry_on_after_everything_is_killed_and_restarted(trial: Trial) -> None:
    everyone = [node.name for node in trial.cluster.nodes()]
    with trial.busy():
        trial.cluster.kill(*everyone)
    trial.cluster.restart(*everyone)
    trial.verify()


# Lost and damaged data

@pytest.mark.parametrize("victims", [range(1, 8), range(1, 15, 2), [2, 3, 4, 13, 14, 15, 16]],
                         ids=["nearly-two-sites", "some-of-every-site", "nearly-two-other-sites"])
def test_any_seven_of_sixteen_workers_may_be_wiped_and_left_down(
        new_trial: NewTrial, victims: list[int]) -> None:
    trial, names = new_trial(workers=16), [f"worker{number}" for number in victims]
    trial.submit("published", 300).result()
    trial.outcome("published")
    with trial.busy():
        trial.submit("just-acknowledged").result()
        trial.cluster.wipe(*names)
    trial.verify(left_down=names)


@pytest.mark.wan
@pytest.mark.essential
def test_the_site_that_took_an_upload_may_be_wiped_right_after_the_acknowledgement(trial: Trial) -> None:
    victims, kill = ["worker1", "worker2", "worker5"], send(trial, signal.SIGKILL)
    trial.cluster.shape(mbit=50)  # a copy that was not waited for is still on its way
    trial.submit("fresh", via="worker1").result()
    for victim in victims:
        kill(victim)
    trial.cluster.wipe(*victims)
    trial.cluster.shape(mbit=2000)
    trial.verify(left_down=victims)


@pytest.mark.wan
def test_every_row_is_in_the_files_of_two_sites_at_the_acknowledgement(trial: Trial) -> None:
    """Looks at the disks, since parity can hide a missing copy from any client."""
    workers, kill = trial.cluster.nodes("worker"), send(trial, signal.SIGKILL)
    trial.cluster.shape(mbit=20, rtt_ms=200)  # a copy that was not waited for is still on its way
    with trial.recorder.data(Recipe("random", 1000, 1)) as data:
        assert trial.recorder.call("submit", "fresh", data, via="worker1", timeout_s=120,
                                   options=ON_ALL_SITES).exit == 0
        for worker in workers:
            kill(worker.name)
        rows = [np.load(data.folder / "b.npy"), *np.load(data.folder / "A.npy")[::9]]
    disks = [b"".join(file.read_bytes() for worker in workers if worker.site == site
                      for file in Path(worker.data_dir).rglob("*.segment")) for site in SITES]
    for number, row in enumerate(rows):
        assert sum(row.tobytes() in disk for disk in disks) >= 2, f"sample {number} lacks a copy"
    trial.cluster.shape(mbit=2000, rtt_ms="25-40")
    trial.cluster.restart(*trial.cluster.workers())
    trial.verify()


def test_no_job_is_acknowledged_while_only_one_site_can_store_it(trial: Trial) -> None:
    """On a slow link a copy that was not waited for can still beat the acknowledgement. Here it cannot."""
    home = trial.cluster.workers("site1")
    others = [name for name in trial.cluster.workers() if name not in home]
    trial.cluster.pause(*others)  # their voters keep the quorum
    with trial.recorder.data(Recipe("random", 300, 1)) as data:
        early = trial.recorder.call("submit", "fresh", data, via=home[0], timeout_s=20, options=ON_ALL_SITES)
        trial.cluster.wipe(*home)
        trial.cluster.restart(*others)
        if early.exit != 0:
            assert trial.recorder.call("submit", "fresh", data, timeout_s=120, options=ON_ALL_SITES).exit == 0
    trial.verify(left_down=home)
    assert early.exit == 3, str(early)


def test_workers_may_return_with_rolled_back_disks(trial: Trial) -> None:
    for job_id in ("deleted", "published"):
        trial.submit(job_id, 300).result()
    trial.outcome("deleted")
    backup = Backup(trial.cluster, MINORITY)
    assert trial.recorder.call("delete", "deleted").exit == 0
    with trial.busy():
        backup.roll_back()
        trial.cluster.restart(*MINORITY)
    trial.verify()


@pytest.mark.parametrize("files", ["*.segment", "*"], ids=["blocks", "every-file"])
def test_bits_flipped_on_the_disks_of_a_minority_do_no_harm(trial: Trial, files: str) -> None:
    trial.submit("published", 300).result()
    trial.outcome("published")
    with trial.busy():
        trial.cluster.kill(*trial.cluster.workers())  # so that everything must come from the disks
        for name in MINORITY:
            assert corrupt_files(trial.cluster.node(name), random.Random(name), files)
        trial.cluster.restart(*trial.cluster.workers())
    trial.verify()


def test_bits_flipped_in_memory_never_give_a_wrong_answer(trial: Trial) -> None:
    options = ["--panel-width", "50", "--precision", "fp64"]
    holds.hold("running", 18)  # of 60
    with trial.recorder.data(Recipe("random", 3000, 1)) as data:
        assert trial.recorder.call("submit", "running", data, options=options).exit == 0
    job = trial.watch("running", is_factoring)
    victim = trial.cluster.node(bystander(job))
    trial.cluster.pause(victim.name)
    assert corrupt_memory(victim, random.Random(1))
    trial.cluster.resume(victim.name)
    holds.release("running")
    outcome = trial.outcome("running")
    trial.verify()
    assert len(outcome["attempts"]) > 1 or outcome.get("recoveries"), "the flips missed the tiles"


@pytest.mark.wan
@pytest.mark.essential
def test_bits_flipped_in_every_worker_during_refinement_never_give_a_wrong_answer(trial: Trial) -> None:
    """This also hits x, and any copy of the input that the verification might take from memory."""
    workers = trial.cluster.nodes("worker")
    holds.hold("refining", "refining")
    options = ["--precision", "fp64", *ON_ALL_SITES]
    with trial.recorder.data(Recipe("random", 1000, 1)) as data:
        assert trial.recorder.call("submit", "refining", data, options=options).exit == 0
    holds.await_coordinator("refining")
    for worker in workers:
        assert corrupt_memory(worker, random.Random(worker.name))
    holds.release("refining")
    trial.verify()


def test_jobs_go_round_workers_whose_disks_are_full(trial: Trial) -> None:
    with disk_limit(trial.cluster, MINORITY, disk_mb=2):
        wait_until(lambda: is_whole(trial.recorder), "the workers to return")
        with trial.busy(steps=60):
            pass
        trial.verify()


def test_a_long_job_restores_lost_tiles_from_a_snapshot(new_trial: NewTrial) -> None:
    trial = new_trial(settings={"max_lost_work_s": 10})
    with trial.busy(steps=500, fraction=0.7):
        trial.cluster.wipe(*MINORITY)
    recoveries = trial.outcome("running")["recoveries"]
    assert sum(recovery["restored_tiles"] for recovery in recoveries) > 0, recoveries
    assert all(recovery["resumed_from_step"] > 0 for recovery in recoveries), recoveries
    trial.verify(left_down=MINORITY, max_lost_work_s=10)


# Pauses

def test_a_pause_of_two_seconds_is_no_death(trial: Trial) -> None:
    stop, wake = send(trial, signal.SIGSTOP), send(trial, signal.SIGCONT)
    with trial.busy() as job:
        victims = [bystander(job), job["coordinator"]]
        holds.hold("running", "refining")
        for victim in victims:
            stop(victim)
            time.sleep(2)
            wake(victim)
    outcome = trial.outcome("running")
    assert (outcome["epoch"], outcome.get("recoveries")) == (job["epoch"], None)
    trial.verify()


def test_a_worker_that_wakes_after_being_replaced_does_no_harm(trial: Trial) -> None:
    with trial.busy() as job:
        sleeper = bystander(job)
        trial.cluster.pause(sleeper)
        holds.hold("running", job["steps"] - 1)
        later = trial.watch("running", lambda now: now["epoch"] > job["epoch"] and is_factoring(now, 0.6),
                            via=job["coordinator"])
        assert later["epoch"] > job["epoch"] and later["state"] == "running"
        trial.cluster.resume(sleeper)
    trial.verify()


@pytest.mark.wan
@pytest.mark.parametrize("meanwhile", ["wait", "cancel", "delete"])
def test_a_coordinator_that_wakes_late_cannot_publish(trial: Trial, meanwhile: str) -> None:
    job_id, sleeper = "publishing", strike_in_phase(trial, "publishing", signal.SIGSTOP)
    other = bystander({"coordinator": sleeper})
    assert trial.recorder.call(meanwhile, job_id, via=other, timeout_s=120).exit == 0
    trial.recorder.call("result", job_id, via=other)
    trial.submit("successor", 100, via=other).result()
    trial.outcome("successor", via=other)
    trial.cluster.resume(sleeper)
    trial.recorder.call("result", job_id, via=sleeper)
    wait_until(lambda: is_whole(trial.recorder), "the sleeper to rejoin")
    trial.verify()


@pytest.mark.wan
def test_a_coordinator_that_wakes_while_its_successor_runs_the_job_cannot_publish(trial: Trial) -> None:
    """Its x would be right too, but its record of the job lacks the recovery that a client has seen."""
    wake = send(trial, signal.SIGCONT)  # no command may come between the strike and the successor's hold
    job_id, sleeper = "publishing", strike_in_phase(trial, "publishing", signal.SIGSTOP)
    other = bystander({"coordinator": sleeper})
    with holds.held(job_id, "loading"):
        taken_over = trial.watch(job_id, lambda job: bool(job.get("recoveries")), via=other)
        wake(sleeper)
        wait_until_it_serves(trial.cluster, sleeper)
    assert taken_over["state"] == "running", "the successor had finished"
    assert trial.outcome(job_id, via=other).get("recoveries"), "the replaced coordinator published"
    wait_until(lambda: is_whole(trial.recorder), "the sleeper to rejoin")
    trial.verify()


# The network

@pytest.mark.wan
@pytest.mark.parametrize("site,one_way", [*((site, False) for site in SITES), ("site2", True)])
def test_the_site_that_took_an_upload_may_be_cut_off_at_once(trial: Trial, site: str, one_way: bool) -> None:
    isolated = trial.cluster.workers(site)
    outside = next(name for name in trial.cluster.workers() if name not in isolated)
    with trial.busy():
        trial.submit("fresh", via=isolated[0]).result()
        trial.cluster.cut(site, one_way=one_way, keep_clients=one_way)
    with trial.faults.during("cut", [site], isolated):
        for job_id in ("running", "queued1", "queued2", "fresh"):
            assert trial.outcome(job_id, via=outside)["state"] == "solved"
            assert trial.recorder.call("result", job_id).answer
        assert trial.outcome("uploading", via=outside)["state"] == "solved"
    trial.cluster.heal()
    wait_until(lambda: is_whole(trial.recorder), "the site to rejoin")
    trial.verify()


@pytest.mark.wan
@pytest.mark.essential
def test_a_two_two_split_pauses_jobs_and_refuses_new_ones_until_it_heals(trial: Trial) -> None:
    with trial.busy():
        trial.cluster.cut("site1", "site3", keep_clients=True)
    with trial.faults.during("split", ["site1", "site3"], [EVERY_WORKER]):
        for via in trial.cluster.workers():
            assert is_paused(trial.watch("running", is_paused, via))
        with trial.recorder.data(Recipe("random", 100, 1)) as data:
            for via in ("", "worker1", "worker3"):
                refusal = trial.recorder.call("submit", "refused", data, via=via, timeout_s=60)
                assert refusal.exit == 3 and refusal.end - refusal.start < 30, str(refusal)
        assert trial.recorder.call("result", "running", timeout_s=5).exit == 3
        assert trial.recorder.call("cancel", "running", timeout_s=5).exit == 3
    trial.cluster.heal()
    trial.verify()


@pytest.mark.wan
def test_jobs_end_while_a_link_flaps(trial: Trial) -> None:
    with trial.busy() as job:
        site = trial.cluster.node(job["coordinator"]).site
    for down_s in itertools.islice(itertools.cycle([0.5, 5, 2, 4]), 30):
        trial.cluster.cut(site)
        time.sleep(down_s)
        trial.cluster.heal()
        if trial.recorder.call("wait", "running", timeout_s=2).exit == 0:
            break
    else:
        pytest.fail("the job made no headway, though three sites were sound throughout")
    trial.verify()


@pytest.mark.essential
def test_of_two_clients_racing_with_one_id_through_different_sites_exactly_one_wins(trial: Trial) -> None:
    with trial.busy(steps=60):
        for number, n in enumerate([1, 40, 300, 300, 1500, 1500]):
            recipes = [Recipe("random", n, 2 * number), Recipe("random", n + number % 2, 2 * number + 1)]
            calls = race(trial.recorder, "submit", f"race{number}", recipes, ["worker1", "worker8"], 120)
            assert {call.exit for call in calls} == {0, 4}, [str(call) for call in calls]
    trial.verify()


# Operators

def test_workers_may_be_added_and_drained_during_a_job(trial: Trial) -> None:
    with trial.busy() as job:
        leavers = [job["coordinator"], bystander(job)]
        trial.cluster.add_worker("site2")
        for name in leavers:
            trial.cluster.ask("drain", name)

    def drained() -> bool:
        nodes = trial.recorder.cluster().get("nodes", [])
        return {node["name"] for node in nodes if node["state"] == "drained"} == set(leavers)

    wait_until(drained, "the workers to be drained")
    trial.cluster.wipe(*leavers, *[name for name in MINORITY if name not in leavers])
    trial.verify(left_down=leavers + MINORITY)


# All together

@pytest.mark.wan
def test_every_promise_holds_under_load_and_random_faults(
        new_cluster: NewCluster, scratch: Path) -> None:
    verdict = storm(new_cluster(), scratch, Load(seed=1, clients=4, max_n=1500), duration_s=75,
                    until_answered="low rank")
    assert not verdict.violations, str(verdict)
    assert verdict.counts["faults"] and verdict.counts["answers checked"], str(verdict)
    assert verdict.counts["checked: low rank"], str(verdict)
    assert verdict.counts["requests of an intruder"] >= 10, str(verdict)
    asked = verdict.counts["checked: asked for all sites"]
    assert 4 * asked >= verdict.counts["solved"], str(verdict)
    # A coordinator that dies may take a job's count of rounds with it.
    assert verdict.counts["checked: asked for all sites, and got one"] <= max(1, asked / 10), str(verdict)
