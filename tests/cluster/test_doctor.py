"""`farsolve doctor` with planted troubles. A busy machine may add slowness, but cannot hide any."""

import itertools
import subprocess
import time
from pathlib import Path

import pytest
from common import Example, NewCluster, wait_until_it_serves
from preloading import BUILT, FAKETIME, preload

from farsolve_lab import Cluster, Json, holds, issued, wait_until

DAY_S = 86400
SPEEDS = {"kernels", "disks", "network", "latency", "bandwidth"}


def findings(outcome: Json, check: str, severity: str = "problem") -> set[str]:
    return {subject for finding in outcome["findings"] for subject in finding["subjects"]
            if (finding["check"], finding["severity"]) == (check, severity)}


def examine(cluster: Cluster, **options: object) -> Json:
    reply = cluster.run("doctor", json=True, **options)
    assert reply.code == (0 if reply.json["healthy"] else 1), reply
    outcome: Json = reply.json
    return outcome


def wait_until_only_down(cluster: Cluster, *names: str) -> None:
    """Any live worker may be the one that examines."""
    def agrees(via: str) -> bool:
        nodes = cluster.ask("cluster", via=via)["nodes"]
        return {node["name"] for node in nodes if not node["live"]} == set(names)

    wait_until(lambda: all(agrees(via) for via in cluster.workers() if via not in names), "the nodes")


@pytest.mark.wan
def test_each_bad_machine_is_named_for_its_own_trouble(new_cluster: NewCluster) -> None:
    cluster = new_cluster(settings={"disk_mb": 200})
    sound = examine(cluster)
    assert sound["thorough"] and {finding["check"] for finding in sound["findings"]} <= SPEEDS
    assert all(rate > 0 for link in sound["links"] for rate in (link["round_trip_s"], link["bytes_per_s"]))

    config = Path(cluster.node("worker2").config)
    config.write_text(config.read_text().replace("[settings]", "[settings]\nown_kernels = 0"))
    preload(cluster, "worker2", BUILT / "slow_calls.so")
    ahead_s = sound["workers"][2]["certificate_expires_at_s"] - time.time() - 3 * DAY_S
    preload(cluster, "worker3", FAKETIME, FAKETIME=f"+{ahead_s:.0f}", FAKETIME_DONT_FAKE_MONOTONIC=1)
    cluster.kill("worker4", "voter8")
    Path(cluster.node("worker5").data_dir, "rubbish").write_bytes(bytes(195 << 20))
    cluster.restart("worker5")
    setting = "echo 1 > /proc/sys/net/ipv4/tcp_slow_start_after_idle"
    subprocess.run(cluster.inside("site4", ["sh", "-c", setting]), check=True)
    for worker in ("worker2", "worker3", "worker5"):
        wait_until_it_serves(cluster, worker)
    wait_until_only_down(cluster, "worker4", "voter8")

    outcome = examine(cluster)
    assert "worker2" in findings(outcome, "disks") & findings(outcome, "kernels")
    assert findings(outcome, "kernels", "warning") == {"worker2"}
    assert findings(outcome, "clocks") == findings(outcome, "certificates") == {"worker3"}
    assert (findings(outcome, "workers"), findings(outcome, "voters")) == ({"worker4"}, {"voter8"})
    assert findings(outcome, "room") == {"worker5"}
    assert findings(outcome, "tcp", "warning") == set(cluster.workers("site4"))


@pytest.mark.wan
def test_long_narrow_and_cut_links_are_found_without_a_quorum(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=3, sites=3, rtt_ms=170, mbit=40)
    outcome = examine(cluster)
    assert len(findings(outcome, "latency")) == len(findings(outcome, "bandwidth")) == 6
    assert all(link["bytes_per_s"] < 1.3 * 5e6 for link in outcome["links"])

    cluster.cut("site2", "site3")
    wait_until(lambda: not cluster.request("GET", "/v1/health", via="worker1").json["quorum"], "the outage")
    report = cluster.run("doctor", via="worker1")
    assert report.code == 1
    assert "PROBLEM: Jobs are paused" in report.stdout and "cut off: site2, site3" in report.stdout


@pytest.mark.wan
def test_a_cluster_with_long_links_takes_work_as_soon_as_it_is_up(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=3, sites=3, rtt_ms=170)
    for worker in ("worker3", "worker2", "worker1"):
        assert "The voters are new" not in cluster.request("GET", "/v1/cluster", via=worker).json["reason"]


def test_a_running_job_is_spared_unless_forced_and_survives_even_that(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(workers=4), example("random", 1200)
    with holds.held("job", "refining"):
        cluster.submit(system, id="job", panel_width=8)
        gentle = examine(cluster)
        assert not gentle["thorough"] and all(link["bytes_per_s"] is None for link in gentle["links"])
        assert examine(cluster, force=True)["median"]["fp64_flops_per_s"] > 0
    assert not cluster.finish("job", system)["recoveries"]


def test_an_abandoned_upload_does_not_keep_speeds_from_being_measured_but_a_live_one_does(
        new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(workers=2, sites=2)
    cluster.ask("upload", example("random", 100).a, id="abandoned", n=100, run=issued("abandoned"))
    assert examine(cluster)["thorough"]

    doctor = cluster.start("doctor", json=True)
    for seed in itertools.takewhile(lambda _: not doctor.done, itertools.count()):
        cluster.ask("upload", example="random", seed=seed, id="live", n=100, run=issued("live"))
    assert not doctor.wait().json["thorough"]
