"""The procedure and the compatibility rule of docs/upgrading.md."""

import random
from pathlib import Path

import pytest
from common import Example, NewCluster, NewTrial

from farsolve_audit.load import Load, running_load
from farsolve_lab import Cluster, farsolve


def restart_in_turn(cluster: Cluster, names: list[str]) -> None:
    for name in names:
        cluster.ask("may-stop", name, wait=True, timeout=180)
        cluster.stop(name)
        assert "Stopped" in Path(cluster.node(name).log).read_text().splitlines()[-1], f"{name} was cut short"
        cluster.restart(name)


def test_a_rolling_restart_under_load_loses_no_job(new_trial: NewTrial) -> None:
    trial = new_trial(workers=4)
    names = [node.name for node in trial.cluster.nodes()]
    random.Random(1).shuffle(names)
    # Each of its steps waits for a round trip, so it runs through several restarts.
    trial.submit("long", 600, options=["--panel-width", "1"]).result()
    with running_load(trial.recorder, Load(clients=2, max_n=400)):
        restart_in_turn(trial.cluster, names)
    job = trial.outcome("long")
    assert job["state"] == "solved" and job["recoveries"]
    trial.verify()


def test_no_node_may_stop_until_the_one_before_it_is_back(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(workers=4)
    cluster.solve(example("random", 100))
    for gone in ("worker2", "voter3"):
        cluster.ask("may-stop", gone, wait=True, timeout=120)
        cluster.kill(gone)
        for name in ("worker1", "voter1"):
            refusal = cluster.run("may-stop", name)
            assert refusal.code == 3 and f"no word from {gone}" in refusal.stderr
        cluster.ask("may-stop", "voter1", gone, wait=True, timeout=120)
        cluster.restart(gone)

    cluster.ask("may-stop", "worker1", wait=True, timeout=120)
    assert "would not be a quorum" in cluster.run("may-stop", *cluster.voters()[:4]).stderr
    assert "can spare only" in cluster.run("may-stop", *cluster.workers()).stderr
    assert cluster.run("may-stop", "nobody").code == 5


@pytest.mark.parametrize("name", ["worker1", "voter1"])
def test_a_node_leaves_a_later_releases_data_folder_as_it_is(cluster: Cluster, scratch: Path,
                                                             name: str) -> None:
    node = cluster.node(name)
    assert Path(node.data_dir, "format-2").exists()
    folder = scratch / "data"
    files = {folder / "format-3": b"", folder / "voter-state": b"new",
             folder / "store/000000000001-0000000000000001.segment": b"new"}
    for file, contents in files.items():
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(contents)
    config = scratch / "node.toml"
    config.write_text(Path(node.config).read_text().replace(node.data_dir, str(folder)))

    refusal = farsolve("node", config=config)
    assert refusal.code == 2 and "is in data format 3" in refusal.stderr
    assert {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()} == files
