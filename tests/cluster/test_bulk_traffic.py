"""The cluster's own bulk traffic holds up the voters neither in the links' queues nor at their cores."""

import os
from contextlib import suppress
from pathlib import Path

import pytest
from common import Example, NewCluster

from farsolve_lab import Running

pytestmark = pytest.mark.wan
MBIT = 40


def test_an_upload_from_one_site_over_slow_links_never_fills_their_deep_queues(
        new_cluster: NewCluster, example: Example) -> None:
    """It counts bytes, of which a busy machine has no more in flight than a quiet one."""
    cluster = new_cluster(workers=16, mbit=MBIT, queue_ms=30_000)
    if cluster.info()["emulation"] == "netem":
        pytest.skip("netem does not say how long its queue has been")
    system = example("dam", 4500)
    submit = cluster.inside("site1", [cluster.program, "submit", system.a, system.b])
    Running(*submit, config=cluster.config).wait().checked()

    longest_queue_s = max(link["most_queued_bytes"] for link in cluster.info()["links"]) * 8 / (MBIT * 1e6)
    assert 0 < longest_queue_s < 1.5  # a commit has 4.5 s for three round trips


def test_an_upload_over_links_of_two_megabits_never_costs_the_quorum(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(workers=4, mbit=2), example("random", 1000)
    submit = cluster.start("submit", system.a, system.b)
    while submit.process.poll() is None:
        cluster.ask("list")
    submit.wait().checked()


def test_a_voter_and_its_etcd_come_before_the_worker_whose_core_they_share(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=3, sites=3, pin=True, voters_share_cores=True)
    voter, worker = (cluster.nodes(role, "site2")[0].pid for role in ("voter", "worker"))
    assert voter and worker
    tasks = Path(f"/proc/{voter}/task")
    etcd = next(stat.parent for stat in Path("/proc").glob("[0-9]*/stat") if is_etcd_of(voter, stat))
    for thread in (int(task.name) for task in (*tasks.iterdir(), *(etcd / "task").iterdir())):
        with suppress(ProcessLookupError):
            assert os.sched_getaffinity(thread) == os.sched_getaffinity(worker)
            assert os.getpriority(os.PRIO_PROCESS, thread) <= -15 < os.getpriority(os.PRIO_PROCESS, worker)
    if (etcd / "autogroup").exists():
        assert (etcd / "autogroup").read_text().split()[-1] == "-15"


def is_etcd_of(parent: int, stat: Path) -> bool:
    with suppress(OSError):
        _, name, _, its_parent, *_ = stat.read_text().split()
        return (name, its_parent) == ("(etcd)", str(parent))
    return False
