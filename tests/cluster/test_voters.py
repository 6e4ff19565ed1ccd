"""Voters are replaced while the others keep the quorum, with clients solving systems throughout."""

import itertools
import json
import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from common import TAKEN, Example, NewCluster
from preloading import BUILT, preload
from voting import (cluster_id, copy_disks, database, etcd_process, etcd_status, etcdctl, has_sample, leader,
                    member_ids, overwrite, put_disks_back, replaced, under_load, voting, wait_for_revisions)

from farsolve_lab import Cluster, holds, wait_until


def test_jobs_go_on_when_the_leader_is_killed_or_paused(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster()
    with under_load(cluster, example) as clients:
        for fault, repair in (("kill", "restart"), ("pause", "resume")):
            before, victim = member_ids(cluster), leader(cluster)
            cluster.local(fault, victim)
            clients.wait_for_progress()
            cluster.local(repair, victim)
            assert replaced(cluster, before) == ({victim} if fault == "kill" else set())


@pytest.mark.parametrize("sites", [2, 4])
def test_a_rolling_restart_stops_no_job_and_never_shrinks_the_quorum(new_cluster: NewCluster,
                                                                     example: Example, sites: int) -> None:
    cluster, system = new_cluster(sites=sites, workers=4), example("random", 300)
    history, voters = cluster_id(cluster), cluster.voters()

    def is_replaced(voter: str, witness: str) -> bool:
        members = json.loads(wait_until(lambda: etcdctl(cluster, witness, "member", "list", "-w", "json"),
                                        "the members"))["members"]
        seats = [member["ID"] for member in members if not member.get("isLearner")]
        assert len(seats) >= len(voters)
        return before[voter] not in seats

    with under_load(cluster, example), holds.held("held", 2):
        cluster.submit(system, id="held", panel_width=16)
        cluster.watch("held", lambda job: job["step"] > 0)
        for voter, witness in zip(voters, voters[1:] + voters):
            before = member_ids(cluster)
            cluster.ask("may-stop", voter, wait=True, timeout=120)
            cluster.stop(voter)
            cluster.restart(voter)
            wait_until(lambda: is_replaced(voter, witness), f"{voter}'s old member to go")
            assert replaced(cluster, before) == {voter}
    assert cluster_id(cluster) == history
    assert cluster.finish("held", system)["recoveries"] == []


def test_an_etcd_that_dies_under_its_supervisor_comes_back_as_a_new_member(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4)
    before = member_ids(cluster)
    os.kill(etcd_process(cluster, "voter3"), signal.SIGKILL)
    assert replaced(cluster, before) == {"voter3"}


@pytest.mark.essential
def test_three_wiped_voters_are_replaced(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster()
    before = member_ids(cluster)
    with under_load(cluster, example) as clients:
        first = leader(cluster)
        others = [voter for voter in cluster.voters() if voter != first]
        wiped = {first, *others[:2]}
        cluster.wipe(*wiped)
        cluster.restart(*wiped)
        assert replaced(cluster, before) == wiped
        cluster.kill(*others[-3:])  # now the quorum needs all three new members
        clients.wait_for_progress()


@pytest.mark.parametrize("frozen", ["node", "etcd"])
def test_two_wiped_voters_are_replaced_beside_a_frozen_one(new_cluster: NewCluster, frozen: str) -> None:
    """voter1 has the first address, so a joining etcd waits for it twice."""
    cluster = new_cluster(workers=4)
    before = member_ids(cluster)
    if frozen == "node":
        cluster.pause("voter1")
    else:
        os.kill(etcd_process(cluster, "voter1"), signal.SIGSTOP)
    cluster.wipe("voter3", "voter4")
    cluster.restart("voter3", "voter4")
    for voter in ("voter3", "voter4"):
        assert voting(cluster, voter)["header"]["member_id"] != before[voter]


@pytest.mark.wan
@pytest.mark.parametrize("fault", ["kill", "wipe"])
def test_a_voter_is_replaced_while_a_site_is_cut_off(new_cluster: NewCluster, example: Example,
                                                     fault: str) -> None:
    cluster = new_cluster()
    before = member_ids(cluster)
    near, far = cluster.voters("site2")[0], cluster.voters("site4")[0]
    with under_load(cluster, example):
        cluster.cut("site4")
        cluster.local(fault, near, far)
        cluster.restart(near, far)
        voting(cluster, near)
        assert etcd_status(cluster, far) is None
        cluster.heal()
        assert replaced(cluster, before) == {near, far}


def test_a_rolled_back_voter_comes_back_as_a_new_member(new_cluster: NewCluster, example: Example,
                                                        scratch: Path) -> None:
    cluster = new_cluster()
    before = member_ids(cluster)
    with under_load(cluster, example):
        copy_disks(cluster, ["voter3"], scratch)
        wait_for_revisions(cluster, "voter3", 100)
        cluster.kill("voter3")
        put_disks_back(cluster, ["voter3"], scratch)
        cluster.restart("voter3")
        assert replaced(cluster, before) == {"voter3"}


def test_a_voter_with_a_damaged_database_is_replaced(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster()
    before = member_ids(cluster)
    with under_load(cluster, example):
        cluster.kill("voter5")
        Path(cluster.node("voter5").data_dir, "etcd/member/snap/db").write_bytes(b"\xff" * 65536)
        cluster.restart("voter5")
        assert replaced(cluster, before) == {"voter5"}


@pytest.mark.parametrize("running", [False, True])
def test_voters_with_flipped_bits_are_not_believed_and_are_replaced(new_cluster: NewCluster, example: Example,
                                                                    running: bool) -> None:
    """Both voters of a site have the same damage, so its workers can ask no sound one nearby."""
    cluster = new_cluster()
    before = member_ids(cluster)
    system, other = (example("random", 200, seed=seed) for seed in (1, 2))
    results = {job: cluster.solve(system, id=job)["result_sha256"] for job in ("altered", "hidden")}
    cluster.solve(system, id="deleted")
    cluster.run("delete", "deleted").checked()
    damaged = cluster.voters("site1")
    for voter in damaged:
        wait_for_revisions(cluster, voter, 3)
    start = b"\x0a\x07altered\x12\x05admin\x18"  # the state comes next

    def flip(voter: str) -> None:
        overwrite(database(cluster, voter), start + b"\x03", start + b"\x02")
        overwrite(database(cluster, voter), b"job/hidden", b"job/hiddeo")
        overwrite(database(cluster, voter), b"job/deleted", b"job/deletee")

    cluster.local("pause" if running else "kill", *damaged)
    for voter in damaged:
        flip(voter)
    cluster.local("resume" if running else "restart", *damaged)

    def both_are_replaced() -> bool:
        for worker in cluster.workers("site1"):
            assert {job: cluster.status(job, via=worker).get("result_sha256") for job in results} == results
            for job in (*results, "deleted"):
                assert cluster.run("submit", other.a, other.b, id=job, via=worker).code == TAKEN
        statuses = [etcd_status(cluster, voter) for voter in damaged]
        return all(status and status["header"]["member_id"] not in before.values() for status in statuses)

    wait_until(both_are_replaced, "the damaged voters to be replaced")
    assert replaced(cluster, before) == set(damaged)
    for voter in damaged:
        kept = Path(cluster.node(voter).data_dir, "damaged-etcd/1/member/snap/db")
        assert not running or b"job/hiddeo" in kept.read_bytes()
        assert b"job/hiddeo" not in database(cluster, voter).read_bytes()


def outgrow_log(cluster: Cluster) -> None:
    """Until etcd has cut its log short, a new voter replays that, and gets no copy of a database."""
    def all_have_cut() -> bool:
        return all(any(database(cluster, voter).parent.glob("*.snap")) for voter in cluster.voters())

    def write() -> bool:
        words = node.etcdctl("check", "perf", "--load=l", f"--prefix=filler/{next(runs)}/")
        with subprocess.Popen(cluster.inside(node.site, words), stdout=subprocess.DEVNULL) as writer:
            try:
                wait_until(lambda: all_have_cut() or writer.poll() is not None, "the writes")
            finally:
                writer.kill()
        return all_have_cut()

    node, runs = cluster.node(leader(cluster)), itertools.count()
    wait_until(write, "ten thousand writes", timeout_s=300)
    wait_until(lambda: etcdctl(cluster, node.name, "del", "--prefix", "filler/"), "the filler to go")


def store_sample(cluster: Cluster) -> None:
    """It comes first, and so lies on a page that etcd no longer writes."""
    wait_until(lambda: etcdctl(cluster, "voter1", "put", "sample", "all-is-sound"), "the sample")
    outgrow_log(cluster)


def flip_sample(cluster: Cluster, voter: str) -> None:
    """The voter may notice, and be replaced, before we have seen it."""
    def shows() -> bool:
        with suppress(FileNotFoundError, AssertionError):
            overwrite(database(cluster, voter), b"all-is-sound", b"all-is-round")
        return has_sample(cluster, voter, b"all-is-round")

    wait_until(shows, f"the damage at {voter} to show")


def wait_until_all_are_sound(cluster: Cluster) -> None:
    wait_until(lambda: all(has_sample(cluster, voter, b"all-is-sound") for voter in cluster.voters()),
               "every voter to be sound", timeout_s=180, every_s=1)


def test_a_damaged_leader_does_not_copy_its_database_to_wiped_voters(new_cluster: NewCluster) -> None:
    """While three are away it may not leave. With their copies, half of the voters would agree with it."""
    cluster = new_cluster(workers=4)
    before = member_ids(cluster)
    store_sample(cluster)
    victim = leader(cluster)
    wiped = [voter for voter in cluster.voters() if voter != victim][:3]
    cluster.wipe(*wiped)
    flip_sample(cluster, victim)
    wait_until(lambda: voting(cluster, victim)["leader"] != before[victim], "another voter to lead")
    cluster.restart(*wiped)
    wait_until_all_are_sound(cluster)
    assert replaced(cluster, before) == {victim, *wiped}


def test_a_voter_is_not_replaced_for_ever_with_copies_of_a_damaged_leader(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4)
    before = member_ids(cluster)
    store_sample(cluster)
    victim = leader(cluster)
    follower = next(voter for voter in cluster.voters() if voter != victim)
    wait_until(lambda: etcdctl(cluster, victim, "put", "damaged", follower), "the follower to have the turn")
    flip_sample(cluster, victim)
    flip_sample(cluster, follower)
    wait_until_all_are_sound(cluster)
    assert replaced(cluster, before) == {victim, follower}


def test_a_leader_whose_database_is_damaged_while_it_runs_is_replaced(new_cluster: NewCluster,
                                                                      example: Example) -> None:
    cluster = new_cluster()
    before = member_ids(cluster)
    system = example("random", 200)
    result = cluster.solve(system, id="altered")["result_sha256"]
    victim = leader(cluster)
    wait_for_revisions(cluster, victim, 3)
    start = b"\x0a\x07altered\x12\x05admin\x18"

    def is_set_aside() -> bool:
        """etcd may move the record to another page just as we write, so the bit is flipped each time."""
        with suppress(FileNotFoundError, AssertionError):
            overwrite(database(cluster, victim), start + b"\x03", start + b"\x02")
        for worker in cluster.workers(cluster.node(victim).site):
            assert cluster.status("altered", via=worker).get("result_sha256") == result
        return Path(cluster.node(victim).data_dir, "damaged-etcd/1").exists()

    wait_until(is_set_aside, "the leader to find its damage")
    assert replaced(cluster, before) == {victim}
    assert cluster.finish("altered", system)["result_sha256"] == result


def test_workers_reach_a_restarted_voter_while_the_clock_is_set_back(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4)
    for worker in cluster.workers():
        preload(cluster, worker, BUILT / "clock_set_back.so")
    cluster.ask("may-stop", "voter1", wait=True, timeout=120)
    cluster.kill("voter3")
    wait_until(lambda: "no word from voter3" in cluster.run("may-stop", "voter1", via="worker1").stderr,
               "a failed call to the voter")
    cluster.restart("voter3")
    cluster.ask("may-stop", "voter1", via="worker1", wait=True, timeout=120)
