"""Workers whose clock, arithmetic, disk or network card is wrong."""

import time
from pathlib import Path

import numpy as np
import pytest
from common import Example, NewCluster, wait_until_it_serves
from preloading import BUILT, FAKETIME, preload

from farsolve_audit.injector import is_whole
from farsolve_audit.trial import Trial
from farsolve_lab import Cluster, Json, System, wait_until

HOUR_S = 3600
AHEAD_HOURS = 48  # of the kernel's clock: behind it, faketime breaks timers that have absolute deadlines


def times_logged(cluster: Cluster, words: str) -> int:
    return sum(Path(node.log).read_text().count(words) for node in cluster.nodes("worker"))


def test_a_worker_whose_blas_is_wrong_refuses_to_join(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster()
    preload(cluster, "worker3", BUILT / "wrong_blas.so")
    wait_until(lambda: cluster.node("worker3").state == "down", "the worker to give up")
    assert "refuses to join: This machine computes wrong results in GEMM (FP64)" in cluster.log_tails()
    assert cluster.solve(example("random", 500), precision="fp64", panel_width=64)["workers"] == 7


@pytest.mark.parametrize("what", ["disk", "data", "kernel"])
def test_a_worker_that_answers_while_it_hangs_is_left_out_and_later_rejoins(
        new_cluster: NewCluster, example: Example, scratch: Path,
        what: str) -> None:
    cluster = new_cluster()
    victim = next(name for name in cluster.workers() if name != cluster.ask("cluster")["coordinator"])
    config = Path(cluster.node(victim).config)  # on a busy disk, the others' calls take a second too
    config.write_text(config.read_text().replace("[settings]\n", "[settings]\nhang_timeout_s = 1\n"))
    assert cluster.node(victim).read_config()["settings"]["hang_timeout_s"] == 1
    switch, system = scratch / "hang", example("random", 1000)

    def victim_is_live() -> bool:
        return any(node["name"] == victim and node["live"] for node in cluster.ask("cluster")["nodes"])

    preload(cluster, victim, BUILT / "hanging_calls.so", HANG_IN=what, HANG_WHILE=switch)
    wait_until_it_serves(cluster, victim)
    switch.touch()
    job = cluster.solve(system, precision="fp64", panel_width=32)
    assert job["workers"] == 7
    # Each append reads a header back, so a disk that hangs whole may be found during the upload.
    assert (what == "disk" and not job["recoveries"]) or victim in job["recoveries"][0]["cause"]
    wait_until(lambda: not victim_is_live(), "the worker to be listed as down")
    switch.unlink()
    wait_until(victim_is_live, "the worker to rejoin")


def down(cluster: Cluster, via: str) -> set[str]:
    return {node["name"] for node in cluster.ask("cluster", via=via)["nodes"] if not node["live"]}


def test_a_coordinator_whose_disk_dies_gives_way_and_rejoins_when_it_works(
        new_cluster: NewCluster, scratch: Path) -> None:
    cluster = new_cluster(workers=4, settings={"memory_mb": 512})
    random = np.random.default_rng(1)
    # So large a b is paged to the coordinator's disk.
    system = System.of(scratch / "system", random.normal(size=(300, 300)), random.normal(size=(300, 3800)))
    for name in cluster.workers():
        preload(cluster, name, BUILT / "failing_disk.so", FAIL_WHILE=scratch / name)
    for name in cluster.workers():
        wait_until_it_serves(cluster, name)
    cluster.solve(system)
    victim = cluster.ask("cluster")["coordinator"]
    via = next(name for name in cluster.workers() if name != victim)

    (scratch / victim).touch()
    cluster.solve(system, via=via, timeout=120)
    wait_until(lambda: down(cluster, via) == {victim}, "the worker to be listed as down")
    (scratch / victim).unlink()
    wait_until(lambda: not down(cluster, via), "the worker to rejoin")
    cluster.solve(system, via=victim)


def test_bits_flipped_in_messages_are_noticed_and_never_give_a_wrong_answer(trial: Trial,
                                                                            scratch: Path) -> None:
    switch = scratch / "flip"
    for worker in trial.cluster.nodes("worker"):
        preload(trial.cluster, worker.name, BUILT / "flipped_messages.so", FLIP_WHILE=switch,
                FLIP_PORT=worker.address.rpartition(":")[2], FLIP_EVERY_BYTES=4_000_000)
    wait_until(lambda: is_whole(trial.recorder), "the workers to return")
    switch.touch()
    with trial.busy():
        pass
    outcomes = [trial.outcome(job_id) for job_id in ("running", "queued1", "queued2")]
    trial.verify()
    assert times_logged(trial.cluster, "flipped a received bit") >= 10
    assert times_logged(trial.cluster, "is damaged") >= 10
    assert all(job["attempts"] == ["solved"] for job in outcomes), "a flip got as far as the gate"


def start_with_clock(cluster: Cluster, name: str, hours: int) -> None:
    preload(cluster, name, FAKETIME, FAKETIME=f"+{(AHEAD_HOURS + hours) * HOUR_S}",
            FAKETIME_DONT_FAKE_MONOTONIC=1)


def skew_clocks(trial: Trial, first: str, hours_from_first: dict[str, int]) -> None:
    trial.cluster.kill(*trial.cluster.workers())
    start_with_clock(trial.cluster, first, 0)
    wait_until_it_serves(trial.cluster, first)
    wait_until(lambda: trial.cluster.run("cluster", json=True, via=first).json.get("coordinator") == first,
               f"{first} to coordinate")
    for name, hours in hours_from_first.items():
        start_with_clock(trial.cluster, name, hours)
    wait_until(lambda: times_logged(trial.cluster, "off the cluster's time") >= len(hours_from_first),
               "the workers to notice their clocks")
    wait_until(lambda: is_whole(trial.recorder), "the workers to return")


def check_seconds(job: Json, at_most_s: float) -> None:
    seconds = job["seconds"]
    assert seconds["factor"] <= seconds["solve"], seconds
    recoveries = [each[figure] for each in job["recoveries"] for figure in ("lost_work_s", "recovery_s")]
    assert all(0 <= figure <= at_most_s for figure in [*seconds.values(), *recoveries]), job


@pytest.mark.parametrize("direction", [1, -1], ids=["ahead", "behind"])
@pytest.mark.parametrize("all_restart", [False, True], ids=["takeover", "restart"])
def test_clocks_that_are_hours_apart_harm_neither_jobs_nor_their_figures(trial: Trial, direction: int,
                                                                         all_restart: bool) -> None:
    began, workers = time.monotonic(), trial.cluster.workers()
    # A coordinator that restarts leaves its role to the others.
    first = next(name for name in workers if name != trial.recorder.cluster()["coordinator"])
    skew_clocks(trial, first, {name: direction * 5 * i for i, name in enumerate(workers, 1) if name != first})
    with trial.busy() as job:
        assert job["coordinator"] == first
        trial.cluster.kill(*workers if all_restart else [first])
    if all_restart:
        trial.cluster.restart(*(name for name in workers if name != first))
    trial.verify(left_down=[first])

    assert trial.cluster.status("running")["recoveries"]
    for job_id in ("running", "queued1", "queued2", "uploading"):
        check_seconds(trial.cluster.status(job_id), time.monotonic() - began)


@pytest.mark.parametrize("workers, hours", [(5, -5), (5, 5), (6, -5)])
def test_one_wrong_clock_among_a_bare_majority_begins_no_pin(new_cluster: NewCluster, example: Example,
                                                             workers: int, hours: int) -> None:
    cluster, system = new_cluster(workers=workers), example("random", 50)
    back = cluster.workers()[1:4]
    cluster.solve(system)
    cluster.kill(*cluster.workers())
    can_found = 2 * len(back) > workers
    if can_found:
        cluster.wipe(*cluster.voters())
        cluster.restart(*cluster.voters())
    for worker in back:
        start_with_clock(cluster, worker, hours if worker == back[0] else 0)
    if can_found:
        wait_until(lambda: cluster.run("recover", force=True, timeout=20).code == 0, "the recovery")
    for worker in back:
        wait_until_it_serves(cluster, worker)
    for seed, worker in enumerate(reversed(back), 2):
        matrix = cluster.solve(example("random", 50, seed), keep="1h", via=worker)["matrix"]
        assert matrix["kept_until_s"] == pytest.approx(time.time() + (AHEAD_HOURS + 1) * HOUR_S, abs=600)
