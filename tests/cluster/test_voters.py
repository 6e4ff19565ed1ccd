"""Real etcd under the voters' supervisors, with clients solving systems throughout."""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from common import NO_SUCH_JOB, TAKEN, UNAVAILABLE, WIDTH, Example, NewCluster
from preloading import BUILT, preload

import farsolve
from farsolve_lab import Cluster, Json, System, wait_until
from farsolve_lab.command import Running


def test_jobs_go_on_when_the_leader_is_killed_or_paused(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster()
    before = member_ids(cluster)
    with under_load(cluster, example) as clients:
        for fault, repair in (("kill", "restart"), ("pause", "resume")):
            victim = leader(cluster)
            cluster.local(fault, victim)
            clients.wait_for_progress()
            cluster.local(repair, victim)
        assert replaced(cluster, before) == set()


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
def test_a_wiped_voter_is_replaced_while_a_site_is_cut_off(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster()
    before = member_ids(cluster)
    near, far = cluster.voters("site2")[0], cluster.voters("site4")[0]
    with under_load(cluster, example):
        cluster.cut("site4")
        cluster.wipe(near, far)
        cluster.restart(near, far)
        voting(cluster, near)
        assert etcd_status(cluster, far) is None
        cluster.heal()
        assert replaced(cluster, before) == {near, far}


def test_a_rolled_back_voter_is_found_out_after_all_were_killed(new_cluster: NewCluster, example: Example,
                                                                scratch: Path) -> None:
    cluster = new_cluster()
    before = member_ids(cluster)
    disk = cluster.node("voter3").data_dir
    with under_load(cluster, example):
        cluster.pause("voter3")
        shutil.copytree(disk, scratch / "old")
        cluster.resume("voter3")
        wait_for_revisions(cluster, "voter3", 100)
        cluster.kill(*cluster.voters())
        shutil.rmtree(disk)
        shutil.move(scratch / "old", disk)
        cluster.restart(*cluster.voters())
        assert replaced(cluster, before) == {"voter3"}


def test_a_voter_with_a_damaged_database_is_replaced(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster()
    before = member_ids(cluster)
    with under_load(cluster, example):
        cluster.kill("voter5")
        Path(cluster.node("voter5").data_dir, "etcd/member/snap/db").write_bytes(b"\xff" * 65536)
        cluster.restart("voter5")
        assert replaced(cluster, before) == {"voter5"}


def database(cluster: Cluster, voter: str) -> Path:
    return Path(cluster.node(voter).data_dir, "etcd/member/snap/db")


def overwrite(file: Path, old: bytes, new: bytes) -> None:
    """In place, so that a running etcd sees it too."""
    places = [found.start() for found in re.finditer(re.escape(old), file.read_bytes())]
    assert places
    with file.open("r+b") as opened:
        for place in places:
            opened.seek(place)
            opened.write(new)


def test_voters_with_flipped_bits_are_not_believed_and_are_replaced(new_cluster: NewCluster,
                                                                    example: Example) -> None:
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
    cluster.kill(*damaged)
    start = b"\x0a\x07altered\x12\x05admin\x18"  # the state comes next
    for voter in damaged:
        overwrite(database(cluster, voter), start + b"\x03", start + b"\x02")
        overwrite(database(cluster, voter), b"job/hidden", b"job/hiddeo")
        overwrite(database(cluster, voter), b"job/deleted", b"job/deletee")
    cluster.restart(*damaged)
    voting(cluster, damaged[0])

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
        assert b"job/hiddeo" in kept.read_bytes()
        assert b"job/hiddeo" not in database(cluster, voter).read_bytes()


def etcdctl(cluster: Cluster, voter: str, *words: str) -> bytes:
    node = cluster.node(voter)
    return subprocess.run(cluster.inside(node.site, node.etcdctl(*words)), capture_output=True).stdout


def holds(cluster: Cluster, voter: str, word: bytes) -> bool:
    return word in etcdctl(cluster, voter, "get", "--consistency=s", "sample")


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
        return holds(cluster, voter, b"all-is-round")

    wait_until(shows, f"the damage at {voter} to show")


def wait_until_all_are_sound(cluster: Cluster) -> None:
    wait_until(lambda: all(holds(cluster, voter, b"all-is-sound") for voter in cluster.voters()),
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


def lose_power_and_wake_a_majority_that_has_forgotten(cluster: Cluster, old_disks: dict[str, Path]) -> None:
    cluster.kill(*cluster.voters(), *cluster.workers())
    for voter, old in old_disks.items():
        shutil.rmtree(cluster.node(voter).data_dir)
        shutil.move(old, cluster.node(voter).data_dir)
    cluster.restart(*old_disks, *cluster.voters("site4"), *cluster.workers())


@pytest.mark.essential
def test_old_disks_and_absent_voters_do_not_outvote_the_truth(new_cluster: NewCluster, example: Example,
                                                              scratch: Path) -> None:
    cluster = new_cluster()
    solved, deleted, other = (example("random", 200, seed=seed) for seed in (1, 2, 3))
    cluster.solve(deleted, id="deleted")
    cluster.kill(*cluster.voters("site4"))
    old_disks = {voter: scratch / voter for voter in ("voter1", "voter3", "voter5")}
    cluster.pause(*old_disks)
    for voter, old in old_disks.items():
        copy_once_still(cluster, voter, old)
    cluster.resume(*old_disks)
    result = cluster.solve(solved, id="solved")["result_sha256"]
    cluster.run("delete", "deleted").checked()

    lose_power_and_wake_a_majority_that_has_forgotten(cluster, old_disks)

    def has_stopped() -> bool:
        for job_id in ("solved", "deleted"):
            assert cluster.run("status", job_id, timeout=1).code == UNAVAILABLE
        reply = cluster.run("cluster", json=True)
        return bool(reply.stdout and reply.json["recovering"])

    wait_until(has_stopped, "the workers to notice")
    assert cluster.run("submit", other.a, other.b, id="solved", timeout=2).code == UNAVAILABLE
    assert cluster.ask("recover")["conflicts"] == []
    cluster.restart("voter2", "voter4", "voter6")
    assert cluster.finish("solved", solved)["result_sha256"] == result
    assert cluster.run("submit", other.a, other.b, id="solved").code == TAKEN
    assert cluster.run("status", "deleted").code == NO_SUCH_JOB
    member_ids(cluster)  # those that held the lost history too
    cluster.solve(other)


def test_a_frozen_leader_does_not_lead_old_disks_and_late_voters_do_not_depose_the_next(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster = new_cluster(workers=4)
    solved, deleted = (example("random", 200, seed=seed) for seed in (1, 2))
    cluster.solve(deleted, id="deleted")
    site = cluster.node(leader(cluster)).site
    frozen = cluster.voters(site) + cluster.workers(site)
    voters = [voter for voter in cluster.voters() if voter not in frozen]
    workers = [worker for worker in cluster.workers() if worker not in frozen]
    old, late = voters[::2], voters[1::2]
    cluster.pause(*frozen, *old)
    for voter in old:
        copy_once_still(cluster, voter, scratch / Path(cluster.node(voter).data_dir).name)
    cluster.cut(site, keep_clients=True)
    cluster.resume(*old)

    def term_of(voter: str) -> int:
        return int(voting(cluster, voter)["header"]["raft_term"])

    def pass_the_lead_on() -> bool:
        """Only the leader can. Returns whether the history to be lost is well ahead in its terms."""
        for voter, successor in zip(voters, voters[1:] + voters[:1]):
            node, member = cluster.node(voter), voting(cluster, successor)["header"]["member_id"]
            subprocess.run(cluster.inside(node.site, node.etcdctl("move-leader", f"{member:x}")),
                           capture_output=True)
        return all(term_of(voter) >= first_term + 10 for voter in late)

    first_term = term_of(old[0])
    wait_until(pass_the_lead_on, "ten elections")
    wait_until(lambda: cluster.run("status", "deleted", via=workers[0]).code == 0, "the workers to go on")
    result = cluster.solve(solved, id="solved", via=workers[0])["result_sha256"]
    cluster.run("delete", "deleted", via=workers[0]).checked()

    cluster.kill(*voters, *workers)
    for voter in old:
        folder = Path(cluster.node(voter).data_dir)
        shutil.rmtree(folder)
        shutil.move(scratch / folder.name, folder)
    cluster.restart(*old)
    cluster.heal()
    cluster.resume(*frozen)

    def has_stopped() -> bool:
        via = cluster.workers(site)[0]
        for job_id in ("solved", "deleted"):
            assert cluster.run("status", job_id, via=via, timeout=1).code == UNAVAILABLE
        return "gone back in time" in cluster.run("may-stop", via, via=via, timeout=1).stderr

    wait_until(has_stopped, "the frozen site's worker to doubt")
    cluster.restart(*late, *workers)
    wait_until(lambda: all(Path(cluster.node(voter).data_dir, "damaged-etcd/1").exists() for voter in late),
               "the late voters to give up their history")
    member_ids(cluster)
    wait_until(lambda: cluster.run("recover").code == 0, "the recovery")
    assert cluster.finish("solved", solved)["result_sha256"] == result
    assert cluster.run("status", "deleted").code == NO_SUCH_JOB


def test_voters_that_ran_on_with_a_lost_history_do_not_reach_the_others(new_cluster: NewCluster,
                                                                        example: Example,
                                                                        scratch: Path) -> None:
    cluster = new_cluster(workers=4)
    first, second = (example("random", 200, seed=seed) for seed in (1, 2))
    absent = cluster.voters("site4")
    voters = [voter for voter in cluster.voters() if voter not in absent]
    old, frozen = voters[::2], voters[1::2]
    members = member_ids(cluster)
    cluster.kill(*absent)
    cluster.pause(*old)
    for voter in old:
        copy_once_still(cluster, voter, scratch / Path(cluster.node(voter).data_dir).name)
    cluster.resume(*old)

    def status_of(voter: str) -> Json:
        return wait_until(lambda: etcd_status(cluster, voter), f"{voter} to answer")

    def pass_the_lead_on() -> bool:
        for voter, successor in zip(voters, voters[1:] + voters[:1]):
            node, member = cluster.node(voter), voting(cluster, successor)["header"]["member_id"]
            subprocess.run(cluster.inside(node.site, node.etcdctl("move-leader", f"{member:x}")),
                           capture_output=True)
        return all(status_of(voter)["raftTerm"] >= lost_term for voter in frozen)

    lost_term = status_of(old[0])["raftTerm"] + 10
    wait_until(pass_the_lead_on, "ten elections")
    results = {"first": cluster.solve(first, id="first")["result_sha256"]}

    cluster.pause(*frozen)
    cluster.kill(*old, *cluster.workers())
    for voter in old:
        folder = Path(cluster.node(voter).data_dir)
        shutil.rmtree(folder)
        shutil.move(scratch / folder.name, folder)
    cluster.restart(*old, *absent, *cluster.workers())
    wait_until(lambda: "gone back in time" in cluster.run("may-stop", "worker1", timeout=1).stderr,
               "the workers to doubt")
    wait_until(lambda: cluster.run("recover").code == 0, "the recovery")
    results["second"] = cluster.solve(second, id="second")["result_sha256"]

    # Four are too few to keep a leader, and to make the three give way.
    cluster.kill(absent[0])
    cluster.resume(*frozen)
    deadline = time.monotonic() + 15  # for two elections and more
    while time.monotonic() < deadline:
        leaders = {status_of(voter).get("leader") for voter in (*old, absent[1])}
        assert not leaders & {members[voter] for voter in frozen}

    cluster.restart(absent[0])
    wait_until(lambda: all(Path(cluster.node(voter).data_dir, "damaged-etcd/1").exists() for voter in frozen),
               "the frozen voters to give up their history")
    member_ids(cluster)
    assert not any(Path(cluster.node(voter).data_dir, "damaged-etcd").exists() for voter in old + absent)
    for job_id, system in (("first", first), ("second", second)):
        assert cluster.finish(job_id, system)["result_sha256"] == results[job_id]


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


def test_a_voter_whose_log_has_lost_its_tail_is_replaced(new_cluster: NewCluster, example: Example) -> None:
    """With nobody running who remembers how long it was."""
    cluster = new_cluster()
    system = example("random", 200)
    before = member_ids(cluster)
    log = max(Path(cluster.node("voter3").data_dir, "etcd/member/wal").glob("*.wal"))
    end = 0
    with log.open("rb") as file:
        while head := int.from_bytes(file.read(8), "little"):
            end = file.seek(head % 2**56 + (head >> 56) % 8, 1)
    result = cluster.solve(system, id="solved")["result_sha256"]
    mark = Path(cluster.node("voter3").data_dir, "log-mark")
    for _ in range(2):  # the first may have been under way
        earlier = mark.read_bytes()
        wait_until(lambda: mark.read_bytes() != earlier, "the supervisor to look at the log")
    cluster.kill(*cluster.voters())
    size = log.stat().st_size
    os.truncate(log, end)
    os.truncate(log, size)
    cluster.restart(*cluster.voters())
    wait_until(lambda: "older than" in Path(cluster.node("voter3").log).read_text(), "its verdict")
    assert replaced(cluster, before) == {"voter3"}
    assert cluster.finish("solved", system)["result_sha256"] == result


def test_every_job_is_recovered_after_half_of_the_voters_are_lost(new_cluster: NewCluster,
                                                                  example: Example) -> None:
    """The procedure of docs/control.md."""
    cluster = new_cluster()
    solved, deleted, other = (example("random", 200, seed=seed) for seed in (1, 2, 3))
    unfinished = example("random", 2000)
    result = cluster.solve(solved, id="solved")["result_sha256"]
    cluster.solve(deleted, id="deleted")
    cluster.run("delete", "deleted").checked()
    cluster.submit(unfinished, id="unfinished", panel_width=WIDTH)

    cluster.wipe(*cluster.voters()[:4])
    cluster.restart(*cluster.voters()[:4])
    wait_until(lambda: not cluster.run("cluster", json=True).json["quorum"], "the quorum to go")
    assert all(etcd_status(cluster, voter) is None for voter in cluster.voters()[:4])

    cluster.wipe(*cluster.voters())
    cluster.restart(*cluster.voters(), *cluster.workers())
    wait_until(lambda: cluster.run("cluster", json=True).json["recovering"], "the workers to notice")
    assert cluster.run("submit", other.a, other.b, id="solved", timeout=5).code == UNAVAILABLE

    cluster.run("recover").checked()
    assert cluster.finish("solved", solved)["result_sha256"] == result
    cluster.finish("unfinished", unfinished)
    assert cluster.run("submit", other.a, other.b, id="solved").code == TAKEN
    assert cluster.run("submit", other.a, other.b, id="deleted").code == TAKEN
    assert cluster.run("result", "deleted", "-o", other.x).code == NO_SUCH_JOB
    cluster.solve(other)


def test_senders_that_stay_are_told_to_repeat_an_upload_that_the_rebuilt_voters_have_lost(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(), example("random", 200)
    client = farsolve.Client(cluster.config)

    def start_senders(job_id: str) -> tuple[Running, Future[None]]:
        senders = (cluster.start("upload", system.a, id=job_id, n=200, first_row=0, stay=True),
                   threads.submit(client.upload, system.a, id=f"{job_id}2", n=200, rows=range(200), stay=True,
                                  timeout=240))
        for each in (job_id, f"{job_id}2"):
            cluster.watch(each, lambda job: job["fraction"] == 1)
        return senders

    with ThreadPoolExecutor(2) as threads:
        command, call = start_senders("deleted")
        cluster.run("delete", "deleted").checked()
        cluster.run("delete", "deleted2").checked()
        assert command.wait().code in (TAKEN, NO_SUCH_JOB)  # as it has finished sending or not
        assert isinstance(call.exception(), (farsolve.IdTaken, farsolve.NoSuchJob))

        command, call = start_senders("lost")
        cluster.wipe(*cluster.voters())
        cluster.restart(*cluster.voters())
        wait_until(lambda: cluster.run("cluster", json=True).json["recovering"], "the workers to notice")
        cluster.run("recover").checked()
        assert command.wait().code == UNAVAILABLE
        assert isinstance(call.exception(), farsolve.Unavailable)


def test_recovery_waits_for_workers_that_are_down_unless_it_is_forced(new_cluster: NewCluster,
                                                                      example: Example) -> None:
    cluster = new_cluster()
    system = example("random", 200)
    result = cluster.solve(system, id="solved")["result_sha256"]
    cluster.wipe("worker2", "worker7", *cluster.voters())
    cluster.restart(*cluster.voters())
    wait_until(lambda: cluster.run("cluster", json=True).json["recovering"], "the workers to notice")

    assert cluster.run("recover", timeout=3).code == UNAVAILABLE
    assert cluster.run("status", "solved", timeout=3).code == UNAVAILABLE
    assert cluster.ask("recover", force=True)["jobs"] == ["solved"]
    assert cluster.finish("solved", system)["result_sha256"] == result
