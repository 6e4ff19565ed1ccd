"""A site at a time, as in docs/runbook.md, with commands that are killed half-way and repeated."""

from common import Example, NewCluster, NewTrial

from farsolve_lab import holds, wait_until


def test_a_site_stops_as_planned_while_a_job_runs_and_a_further_fault_ends_the_hold(
        new_trial: NewTrial) -> None:
    trial = new_trial(workers=8)
    cluster = trial.cluster
    site = cluster.sites()[-1]
    nodes = sorted(node.name for node in cluster.nodes(site=site))
    other = cluster.workers(cluster.sites()[1])[0]
    plan = ("may-stop", "--site", site, "--for", "20m", "--wait")
    trial.submit("before", 300).result()
    assert trial.outcome("before")["state"] == "solved"

    cluster.stop(other)
    waiting = cluster.start(*plan)
    wait_until(lambda: f"no word from {other}" in waiting.said(), "may-stop to wait")
    waiting.kill()
    assert "planned_stop" not in cluster.ask("cluster")
    cluster.restart(other)

    with holds.held("during", 20):
        trial.submit("during", 400, options=["--panel-width", "4"]).result()
        trial.watch("during", lambda job: job["step"] >= 20)
        berth = cluster.status("during")["berth"]  # empty stands for all
        first = next(name for name in cluster.workers(site) if not berth or name in berth)
        assert cluster.ask(*plan, timeout=120)["nodes"] == nodes
        cluster.stop(first)  # the operator's script dies here, and starts again
        again = cluster.start(*plan, json=True, timeout=120)
        wait_until(lambda: "job during is still recovering" in again.said(), "may-stop to wait for the job")
        holds.hold("during", 40)  # it must get past its last recovery, and may not end
        assert again.wait().checked().json["nodes"] == nodes
        cluster.stop(*(name for name in nodes if name != first))
    assert trial.outcome("during")["state"] == "solved"
    wait_until(lambda: f"{len(nodes)} of its {len(nodes)} nodes are down" in cluster.run("cluster").stdout,
               "the stop to be shown")
    assert cluster.ask("cluster")["planned_stop"]["holds_repair"]

    cluster.kill(other)
    wait_until(lambda: f"since {other} has had a fault" in cluster.run("cluster").stdout, "the hold to end")
    cluster.restart(other, *nodes)
    assert cluster.ask("cluster")["planned_stop"]["ended_by"] == other
    cluster.ask("may-stop", undo=True)
    assert "planned_stop" not in cluster.ask("cluster")
    trial.verify()


def test_a_drain_of_a_site_that_is_killed_and_repeated_loses_nothing(new_cluster: NewCluster,
                                                                     example: Example) -> None:
    def leaving() -> list[str]:
        return [node["name"] for node in cluster.ask("cluster")["nodes"] if "drain" in node["state"]]

    cluster, system = new_cluster(workers=8, settings={"disk_mb": 2000}), example("dam", 300)
    cluster.solve(system, id="dam")
    site = cluster.sites()[-1]
    workers = cluster.workers(site)
    for mistake in ([workers[0], "nobody"], [workers[0], "--site", "nowhere"]):
        assert cluster.run("drain", *mistake).code == 5
    assert cluster.run("drain").code == 2 and not leaving()

    first = cluster.start("drain", site=site, wait=True)
    wait_until(leaving, "the drain to begin", every_s=0.01)
    first.kill()
    assert cluster.ask("drain", *workers, undo=True)["names"] == workers and not leaving()
    cluster.ask("drain", workers[0])
    assert cluster.ask("drain", site=site, wait=True, timeout=120)["names"] == workers

    cluster.wipe(*workers)
    system.x.unlink()
    cluster.finish("dam", system)
