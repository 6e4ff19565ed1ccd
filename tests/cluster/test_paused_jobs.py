"""Jobs that cannot go on, through the real clients; and the watchdog. tests/unit/node has the other cases."""

import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from common import TAKEN, UNAVAILABLE, Example, NewCluster, wait_until_it_serves
from preloading import BUILT, preload

import farsolve
from farsolve_lab import holds, wait_until


@pytest.mark.wan
def test_jobs_whose_input_is_gone_are_paused_until_the_same_data_is_sent_again(
        new_cluster: NewCluster, example: Example, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = new_cluster(rtt_ms=100)
    systems = {"shell": example("random", 1000, 1), "python": example("random", 1000, 2)}
    for job_id, system in systems.items():
        holds.hold(job_id, 30)
        cluster.submit(system, id=job_id, precision="fp64", panel_width=16)
    coordinator = cluster.watch("shell", lambda job: job["state"] == "running")["coordinator"]
    lost = [name for name in cluster.workers() if name != coordinator]
    cluster.wipe(*lost)
    holds.release(*systems)
    cluster.restart(*lost)
    cluster.shape(rtt_ms=2)

    for job_id in systems:
        job = cluster.watch(job_id, lambda job: job["state"] == "paused", every_s=0.5)
        assert job["pause"]["cause"] == "missing_input" and "It needs parts" in job["reason"]
    wait_until(lambda: b'farsolve_jobs{state="paused"} 2' in cluster.request("GET", "/metrics").body,
               "the metric")
    cluster.solve(example("random", 300))
    assert cluster.run("submit", systems["python"].a, systems["python"].b, id="shell").code == TAKEN
    assert cluster.run("wait", "shell", timeout=1).code == UNAVAILABLE

    cluster.solve(systems["shell"], id="shell")
    monkeypatch.setenv("FARSOLVE_CONFIG", str(cluster.config))
    a, b = np.load(systems["python"].a), np.load(systems["python"].b)
    np.testing.assert_allclose(a @ farsolve.solve(a, b, id="python"), b, atol=1e-8)


def test_nodes_feed_the_watchdog_until_their_loop_stands_still(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster = new_cluster(workers=4, settings={"hang_timeout_s": 1})
    switch = scratch / "hang"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(scratch / "notify"))
        watchdog = {"NOTIFY_SOCKET": scratch / "notify", "WATCHDOG_USEC": 400_000}

        def is_fed(timeout_s: float) -> bool:
            systemd.settimeout(timeout_s)
            try:
                return systemd.recv(100) == b"WATCHDOG=1"
            except TimeoutError:
                return False

        preload(cluster, "worker1", BUILT / "hanging_calls.so", HANG_IN="disk", HANG_WHILE=switch, **watchdog)
        wait_until_it_serves(cluster, "worker1")
        assert all(is_fed(30) for _ in range(5))
        switch.touch()
        with ThreadPoolExecutor(1) as pool:
            solving = pool.submit(lambda: cluster.solve(example("random", 300)))
            wait_until(lambda: not is_fed(2), "the worker to fall silent", every_s=0)
            solving.result()

        cluster.restart(cluster.voters()[0], environment=watchdog)
        wait_until(lambda: is_fed(1), "a voter to feed it too")


def test_a_job_that_stands_still_is_restarted_and_counted_for_the_alert(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster = new_cluster(workers=4, settings={"stall_timeout_s": 4, "hang_timeout_s": 3600})
    victim = next(name for name in cluster.workers() if name != cluster.ask("cluster")["coordinator"])
    switch = scratch / "hang"
    preload(cluster, victim, BUILT / "hanging_calls.so", HANG_IN="kernel", HANG_WHILE=switch)
    wait_until_it_serves(cluster, victim)
    switch.touch()
    job = cluster.solve(example("random", 1000), precision="fp64", panel_width=32, timeout=60)
    assert job["stalls"] >= 1 and "made no progress for 4 s" in job["recoveries"][0]["cause"]
    wait_until(lambda: f"farsolve_recent_stalls {job['stalls']}".encode()
               in cluster.request("GET", "/metrics").body, "the metric")
