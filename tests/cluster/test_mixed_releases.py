"""This release beside the real one of the format before, which scripts/build-earlier makes."""

import itertools
import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
from common import ROOT, TAKEN, Example, NewCluster
from upgrading import await_releases, go_back_and_forth_under_load, markers, names, number_of, start_on

from farsolve_audit.trial import Trial
from farsolve_lab import Cluster, System, holds, program
from farsolve_lab.command import Running

EARLIER = Path(os.environ.get("FARSOLVE_FORMAT_5", ROOT / "build/earlier/build/bin/farsolve"))
LOW_RANK = {"low_rank_from_n": 400, "sketch_from_n": 0}

pytestmark = pytest.mark.skipif(not EARLIER.exists(), reason="run scripts/build-earlier first")


def founded_by_the_earlier(cluster: Cluster) -> Cluster:
    cluster.wipe(*names(cluster))
    start_on(EARLIER, cluster, *names(cluster))
    await_releases(cluster, names(cluster), number_of(EARLIER))
    return cluster


def restart_all_on(release: Path, cluster: Cluster) -> None:
    cluster.stop(*cluster.workers())
    cluster.stop(*cluster.voters())
    start_on(release, cluster, *names(cluster))
    await_releases(cluster, names(cluster), number_of(release))


@pytest.mark.parametrize("coding", ["raw", "coded"])
def test_a_low_rank_job_goes_on_half_way_through_upgrading(
    new_cluster: NewCluster, example: Example, coding: str
) -> None:
    system = example("conductors", 1500)
    cluster = founded_by_the_earlier(new_cluster(workers=4, rtt_ms=0, settings=LOW_RANK))
    for name, workers in (("first", cluster.workers()[2:]), ("second", cluster.workers()[:2])):
        cluster.stop(*cluster.workers())
        start_on(EARLIER, cluster, *workers)
        start_on(program(), cluster, *(set(cluster.workers()) - set(workers)))
        cluster.ask("may-stop", "voter1", wait=True, timeout=120)  # once all the workers answer
        job = cluster.solve(system, id=name, method="low-rank", coding=coding)
        assert not job["recoveries"] and len(job["attempts"]) == 1


@contextmanager
def crawling(pid: int) -> Iterator[None]:
    """The process gets a twentieth of the time, and so still answers pings."""
    ended = threading.Event()

    def throttle() -> None:
        while not ended.wait(0.0025):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.05)
            os.kill(pid, signal.SIGCONT)

    (thread := threading.Thread(target=throttle)).start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


@pytest.mark.parametrize("coding", ["raw", "coded"])
def test_workers_of_the_earlier_release_stand_in_for_a_slow_one_with_the_transpose(
    new_cluster: NewCluster, example: Example, scratch: Path, coding: str
) -> None:
    model = example("dam", 4000)
    adjoint = System.of(scratch / "adjoint", np.load(model.a).T, np.load(model.b))
    cluster = founded_by_the_earlier(
        new_cluster(workers=6, rtt_ms=0, settings=LOW_RANK | {"resident_share": 0}))
    cluster.solve(model, id="matrix", method="low-rank", coding=coding, keep="1h")
    upgraded = cluster.workers()[::2]
    cluster.stop(*cluster.workers())
    start_on(program(), cluster, *upgraded)
    start_on(EARLIER, cluster, *cluster.workers()[1::2])
    cluster.ask("may-stop", "voter1", wait=True, timeout=120)
    home = cluster.ask("solve", model.b, matrix_of="matrix", output=adjoint.x)["coordinator"]
    with crawling(cluster.node(next(name for name in upgraded if name != home)).pid):
        job = cluster.ask("solve", model.b, matrix_of="matrix", transpose=True, output=adjoint.x, timeout=120)
    assert len(job["attempts"]) == 1 and "malformed" not in cluster.run("logs", job["id"]).stdout
    assert adjoint.check().componentwise < 1e-14


@pytest.mark.wan
def test_the_upgrade_and_the_way_back_keep_every_promise_to_the_earlier_clients(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster = founded_by_the_earlier(new_cluster(workers=4, settings=LOW_RANK))
    system, numbers = example("conductors", 900), itertools.count(1)
    cluster.program = EARLIER
    ann = cluster.add_user("ann")  # so that the audit does not see these jobs
    ann.solve(system, id="coded0", coding="coded", keep="1h")

    def solve_a_coded_job_and_a_load_case_on_the_last() -> None:
        number = next(numbers)
        ann.program = (EARLIER, program())[number % 2]
        ann.solve(system, id=f"coded{number}", coding="coded", keep="1h")
        system.x.unlink()
        ann.ask("solve", system.b, "-o", system.x, matrix_of=f"coded{number - 1}")
        system.check()

    go_back_and_forth_under_load(Trial(cluster, scratch / "audit"), EARLIER, program(),
                                 solve_a_coded_job_and_a_load_case_on_the_last)


def test_what_needs_the_new_format_waits_for_the_finish_which_shuts_the_earlier_release_out(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    lost, system = founded_by_the_earlier(new_cluster(workers=3, rtt_ms=0)), example("dam", 90)
    lost.program = EARLIER
    with holds.held("unfinished", "loading"):
        lost.submit(system, id="unfinished")
        lost.ask("backup", scratch / "backup")
        lost.down()

    cluster = founded_by_the_earlier(new_cluster(workers=3, rtt_ms=0))
    cluster.add_user("ann").solve(system, id="before", keep="1h")
    restart_all_on(program(), cluster)
    refusal = cluster.run("restore", scratch / "backup")
    assert refusal.code == TAKEN and "upgrade finish" in refusal.stderr
    cluster.ask("backup", scratch / "meanwhile", pinned=True)
    cluster.ask("drain", "worker3")
    restart_all_on(EARLIER, cluster)
    cluster.ask("drain", "worker3", undo=True)
    cluster.finish("ann/before", system)

    restart_all_on(program(), cluster)
    assert cluster.ask("upgrade", "finish", wait=True)["active_format"] == 6
    assert markers(cluster) == {"format-6"}
    assert cluster.ask("restore", scratch / "backup")["awaiting_owners"] == ["unfinished"]
    cluster.solve(system, id="unfinished")
    cluster.stop(*names(cluster))
    for node in cluster.nodes():
        refusal = Running(EARLIER, "node", "--config", node.config).wait()
        assert refusal.code == 2 and "is in data format 6" in refusal.stderr
