"""Without a live quorum, the voters start a new etcd cluster, and work goes on with no operator."""

import os
import re
import shutil
import subprocess
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest
from common import NO_SUCH_JOB, TAKEN, UNAVAILABLE, Example, NewCluster
from voting import (cluster_id, copy_disks, database, etcd_status, etcdctl, has_sample, leader, member_ids,
                    overwrite, put_disks_back, replaced, under_load, wait_for_revisions)

import farsolve
from farsolve_audit.soak.disks import own_mounts
from farsolve_lab import Cluster, holds, wait_until
from farsolve_lab.command import Running


class Decisions:
    """A result and a deletion, which voters with older disks have never seen."""

    def __init__(self, cluster: Cluster, example: Example) -> None:
        self.cluster = cluster
        self.solved, self.other = (example("random", 200, seed=seed) for seed in (1, 3))
        cluster.solve(example("random", 200, seed=2), id="deleted")

    def make(self, via: str = "worker1") -> None:
        wait_until(lambda: self.cluster.run("status", "deleted", via=via).code == 0, "the workers to go on")
        self.result = self.cluster.solve(self.solved, id="solved", via=via)["result_sha256"]
        self.cluster.run("delete", "deleted", via=via).checked()

    def are_served(self, via: str = "worker1") -> bool:
        """At no moment may either be denied."""
        solved = self.cluster.run("status", "solved", json=True, via=via, timeout=1)
        deleted = self.cluster.run("status", "deleted", via=via, timeout=1)
        assert solved.code == UNAVAILABLE or solved.checked().json["result_sha256"] == self.result
        assert deleted.code in (UNAVAILABLE, NO_SUCH_JOB)
        return UNAVAILABLE not in (solved.code, deleted.code)

    def check(self, via: str = "worker1") -> None:
        def reuse(job_id: str) -> int:
            return self.cluster.run("submit", self.other.a, self.other.b, id=job_id, via=via).code

        assert reuse("solved") in (UNAVAILABLE, TAKEN)
        wait_until(lambda: self.are_served(via), "the workers to serve")
        assert self.cluster.finish("solved", self.solved, via=via)["result_sha256"] == self.result
        assert (reuse("solved"), reuse("deleted")) == (TAKEN, TAKEN)


def await_other_cluster(cluster: Cluster, voter: str, old: int) -> None:
    wait_until(lambda: cluster_id(cluster, voter) != old, "a new etcd cluster")


@pytest.mark.parametrize("sites, stride", [(2, 2), (4, 2), (4, 1)])
def test_jobs_go_on_after_half_or_all_of_the_voters_restart_at_once(new_cluster: NewCluster, example: Example,
                                                                    sites: int, stride: int) -> None:
    cluster = new_cluster(sites=sites, workers=4)
    before, old = member_ids(cluster), cluster_id(cluster)
    with under_load(cluster, example):
        cluster.restart(*cluster.voters()[::stride])
        await_other_cluster(cluster, "voter2", old)
        assert replaced(cluster, before) == set(before)


@pytest.mark.parametrize("sites", [2, 4])
def test_after_all_nodes_are_killed_a_job_resumes_from_its_checkpoint(new_cluster: NewCluster,
                                                                      example: Example, sites: int) -> None:
    cluster, system = new_cluster(sites=sites, workers=4), example("random", 600)
    decisions = Decisions(cluster, example)
    decisions.make()
    with holds.held("job", 4):
        cluster.submit(system, id="job", panel_width=16)
        reached = cluster.watch("job", lambda job: job["checkpoint_step"] > 1)["checkpoint_step"]
        everybody = cluster.voters() + cluster.workers()
        cluster.kill(*everybody)
        holds.hold("job", 0)
        cluster.restart(*everybody)
        decisions.check()
        cluster.watch("job", lambda job: job["state"] == "running" and job["checkpoint_step"] >= reached)
    cluster.finish("job", system)


@pytest.mark.wan
def test_voters_that_were_cut_off_move_to_the_cluster_that_was_founded_without_them(
        new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster()
    before, old = member_ids(cluster), cluster_id(cluster)
    with under_load(cluster, example) as clients:
        cluster.cut("site4")
        cluster.restart("voter1", "voter3")
        await_other_cluster(cluster, "voter2", old)
        clients.wait_for_progress()
        cluster.heal()
        assert replaced(cluster, before) == set(before)


def test_a_new_cluster_begins_with_the_freshest_sound_database(new_cluster: NewCluster,
                                                               scratch: Path) -> None:
    """Four are sound. Two of the freshest have the same damage, one is old, and one is noise."""
    cluster = new_cluster(workers=4)
    copy_disks(cluster, ["voter3"], scratch)
    wait_until(lambda: etcdctl(cluster, "voter1", "put", "sample", "all-is-sound"), "the sample")
    for voter in cluster.voters():
        wait_until(lambda: b"all-is-sound" in database(cluster, voter).read_bytes(), "it to be on disk")
    wait_for_revisions(cluster, "voter1", 3)
    cluster.kill(*cluster.voters()[5:])
    wait_for_revisions(cluster, "voter1", 3)
    cluster.kill(*cluster.voters())
    for voter in ("voter1", "voter2"):
        overwrite(database(cluster, voter), b"all-is-sound", b"all-is-round")
    put_disks_back(cluster, ["voter3"], scratch)
    database(cluster, "voter4").write_bytes(b"\xff" * 65536)
    cluster.kill(*cluster.workers())  # which may erase keys that they do not know
    cluster.restart(*cluster.voters())
    member_ids(cluster)
    assert all(has_sample(cluster, voter, b"all-is-sound") for voter in cluster.voters())


def test_the_two_voters_of_a_single_site_keep_their_database_through_each_restart(
        new_cluster: NewCluster) -> None:
    """One site takes no jobs."""
    cluster = new_cluster(sites=1, workers=1)
    cluster.kill(*cluster.workers())
    wait_until(lambda: etcdctl(cluster, "voter1", "put", "sample", "all-is-sound"), "the sample")
    for fault, victim in (("kill", "voter1"), ("wipe", "voter2")):
        old = cluster_id(cluster)
        cluster.local(fault, victim)
        cluster.restart(victim)
        for voter in cluster.voters():
            await_other_cluster(cluster, voter, old)
            assert has_sample(cluster, voter, b"all-is-sound")


@pytest.mark.parametrize("ballast_mb", [0, 70])
def test_voters_on_full_disks_keep_their_databases(new_cluster: NewCluster, example: Example,
                                                   ballast_mb: int) -> None:
    """With the ballast, the database is too large to be copied, and they wait for room."""
    def trial() -> None:
        try:
            own_mounts()
        except (OSError, subprocess.CalledProcessError):
            pytest.skip("small disks need the privilege to mount")
        cluster = new_cluster(sites=2, workers=2)
        cluster.kill(*cluster.voters())
        disks = [node.data_dir for node in cluster.nodes("voter")[1:]]
        for disk in disks:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", disk], check=True)
        cluster.restart(*cluster.voters())
        decisions = Decisions(cluster, example)
        decisions.make()
        flushed = example("random", 200, seed=4)
        run = cluster.run("begin", "flushed").checked().stdout.strip()
        cluster.run("upload", flushed.a, id="flushed", n=200, run=run).checked()
        etcdctl(cluster, "voter1", "put", "sample", "all-is-sound")
        voter = cluster.node("voter1")
        for key in range(ballast_mb):
            subprocess.run(cluster.inside(voter.site, voter.etcdctl("put", f"ballast{key}")),
                           input=b"x" * 10**6, check=True)

        cluster.kill(*cluster.voters(), *cluster.workers())
        for disk in disks:
            for reserve in Path(disk).glob("etcd/member/wal/*.tmp") if ballast_mb else []:
                reserve.unlink()  # a spare file of etcd's log, whose room could let the database be copied
            Path(disk, "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 10**7))
        cluster.restart(*cluster.voters(), *cluster.workers())
        if ballast_mb:
            logs = [Path(node.log) for node in cluster.nodes("voter")]
            wait_until(lambda: any("found no etcd cluster yet" in log.read_text() for log in logs),
                       "the founding to be put off")
            assert not decisions.are_served()
            for disk in disks:
                Path(disk, "filler").unlink()
        decisions.check()
        assert has_sample(cluster, "voter1", b"all-is-sound")
        cluster.run("commit", "flushed", flushed.b, run=run).checked()
        cluster.finish("flushed", flushed)
        before = member_ids(cluster)
        cluster.restart("voter2")
        assert replaced(cluster, before) == {"voter2"}

    with ThreadPoolExecutor(1) as thread_with_mounts:
        thread_with_mounts.submit(trial).result()


def test_foundings_that_are_cut_short_lose_no_database(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4)
    logs = [Path(node.log) for node in cluster.nodes("voter")]

    def foundings() -> int:
        return sum(log.read_text().count("found a new etcd cluster") for log in logs)

    wait_until(lambda: etcdctl(cluster, "voter1", "put", "sample", "all-is-sound"), "the sample")
    cluster.kill(*cluster.workers())
    for _ in range(4):
        earlier = foundings()
        cluster.restart(*cluster.voters())
        wait_until(lambda: foundings() > earlier, "a founding to begin", every_s=0.01)
    member_ids(cluster)
    assert all(has_sample(cluster, voter, b"all-is-sound") for voter in cluster.voters())


@pytest.mark.essential
def test_old_disks_and_absent_voters_do_not_outvote_the_truth(new_cluster: NewCluster, example: Example,
                                                              scratch: Path) -> None:
    cluster = new_cluster()
    decisions = Decisions(cluster, example)
    old, absent = ["voter1", "voter3", "voter5"], cluster.voters("site4")
    cluster.kill(*absent)
    copy_disks(cluster, old, scratch)
    decisions.make()

    cluster.kill(*cluster.voters(), *cluster.workers())
    put_disks_back(cluster, old, scratch)
    cluster.restart(*old, *absent, *cluster.workers())
    decisions.check()
    cluster.restart("voter2", "voter4", "voter6")
    member_ids(cluster)  # those that held the lost history too
    decisions.check()
    cluster.solve(decisions.other)


def test_disks_of_two_histories_that_have_no_majority_come_back_as_one(new_cluster: NewCluster,
                                                                       example: Example,
                                                                       scratch: Path) -> None:
    """The power fails again just as the voters with old disks have a leader."""
    cluster = new_cluster(workers=4)
    decisions = Decisions(cluster, example)
    old = cluster.voters()[:5]
    copy_disks(cluster, old, scratch)
    decisions.make()
    cluster.kill(*cluster.voters())
    put_disks_back(cluster, old, scratch)
    cluster.restart(*old)
    cluster_id(cluster)
    cluster.kill(*cluster.voters(), *cluster.workers())
    cluster.wipe("voter5")
    log = max(Path(cluster.node("voter6").data_dir, "etcd/member/wal").glob("*.wal"))
    os.truncate(log, 4096)
    cluster.restart(*cluster.voters(), *cluster.workers())
    member_ids(cluster)
    decisions.check()


@pytest.mark.wan
def test_a_frozen_leader_does_not_lead_old_disks_and_late_voters_do_not_depose_the_next(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster = new_cluster(workers=4)
    decisions, first = Decisions(cluster, example), cluster_id(cluster)
    site = cluster.node(leader(cluster)).site
    frozen = cluster.voters(site) + cluster.workers(site)
    voters = [voter for voter in cluster.voters() if voter not in frozen]
    workers = [worker for worker in cluster.workers() if worker not in frozen]
    old, late = voters[::2], voters[1::2]
    cluster.pause(*frozen)
    copy_disks(cluster, old, scratch)
    cluster.cut(site, keep_clients=True)
    decisions.make(via=workers[0])

    cluster.kill(*voters, *workers)
    put_disks_back(cluster, old, scratch)
    cluster.restart(*old)
    cluster.heal()
    cluster.resume(*frozen)

    def have_founded() -> bool:
        assert not decisions.are_served(via=frozen[-1])
        return etcd_status(cluster, old[0]) is not None

    wait_until(have_founded, "a new etcd cluster")
    second = cluster_id(cluster, old[0])
    assert second != first and not decisions.are_served(via=frozen[-1])
    cluster.restart(*late, *workers)
    member_ids(cluster)
    assert cluster_id(cluster) == second
    decisions.check(via=frozen[-1])


def test_voters_that_ran_on_with_a_lost_history_do_not_reach_the_others(new_cluster: NewCluster,
                                                                        example: Example,
                                                                        scratch: Path) -> None:
    cluster = new_cluster(workers=4)
    decisions, members = Decisions(cluster, example), member_ids(cluster)
    old, frozen, absent = cluster.voters()[:6:2], cluster.voters()[1:6:2], cluster.voters("site4")
    cluster.kill(*absent)
    copy_disks(cluster, old, scratch)
    decisions.make()

    cluster.pause(*frozen)
    cluster.kill(*old, *cluster.workers())
    put_disks_back(cluster, old, scratch)
    cluster.restart(*old, *absent, *cluster.workers())
    decisions.check()
    later = cluster.solve(decisions.other, id="later")["result_sha256"]

    # Four are too few to keep a leader.
    cluster.kill(absent[0])
    cluster.resume(*frozen)
    deadline = time.monotonic() + 15  # for two elections and more
    while time.monotonic() < deadline:
        leaders = {(etcd_status(cluster, voter) or {}).get("leader") for voter in (*old, absent[1])}
        assert not leaders & set(members.values())

    cluster.restart(absent[0])
    assert replaced(cluster, members) == set(members)
    decisions.check()
    assert cluster.finish("later", decisions.other)["result_sha256"] == later


@pytest.mark.parametrize("lost", [4, 8])
def test_every_job_outlives_the_loss_of_half_or_all_of_the_voters(new_cluster: NewCluster, example: Example,
                                                                  lost: int) -> None:
    cluster, unfinished = new_cluster(), example("random", 2000)
    decisions, old = Decisions(cluster, example), cluster_id(cluster)
    decisions.make()
    with holds.held("unfinished", 2):
        cluster.submit(unfinished, id="unfinished", panel_width=16)
        cluster.wipe(*cluster.voters()[:lost])
        cluster.restart(*cluster.voters()[:lost], *cluster.workers())
        await_other_cluster(cluster, "voter8", old)
        decisions.check()
    cluster.finish("unfinished", unfinished)
    assert cluster.run("result", "deleted", "-o", decisions.other.x).code == NO_SUCH_JOB
    cluster.solve(decisions.other)


def test_the_list_of_voters_is_changed_by_restarting_with_another(new_cluster: NewCluster,
                                                                  example: Example) -> None:
    """The procedure of docs/deploy.md."""
    cluster = new_cluster(workers=4)
    decisions = Decisions(cluster, example)
    decisions.make()
    cluster.stop(*cluster.voters(), *cluster.workers())
    staying = [node for node in cluster.nodes() if node.name != "voter8"]
    for file in (Path(node.config) for node in staying):
        tables = re.split(r"(?m)^(?=\[)", file.read_text())
        file.write_text("".join(table for table in tables if "'voter8'" not in table))
    cluster.restart(*(node.name for node in staying))
    decisions.check()
    assert len(etcdctl(cluster, "voter1", "member", "list").splitlines()) == 7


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
        assert command.wait().code == UNAVAILABLE
        assert isinstance(call.exception(), farsolve.Unavailable)
