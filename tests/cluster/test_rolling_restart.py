"""The procedure of docs/runbook.md, and the disks of other releases."""

import json
import random
import shutil
from pathlib import Path

import pytest
from common import Example, NewCluster, NewTrial
from earlier_cluster import ARCHIVES, WORKERS, system_of

from farsolve_audit.load import Load, running_load
from farsolve_lab import Cluster, farsolve, holds, wait_until


def restart_in_turn(cluster: Cluster, name: str) -> None:
    cluster.ask("may-stop", name, wait=True, timeout=180)
    cluster.stop(name)
    assert "Stopped" in Path(cluster.node(name).log).read_text().splitlines()[-1], f"{name} was cut short"
    cluster.restart(name)


def test_a_rolling_restart_under_load_loses_no_job(new_trial: NewTrial) -> None:
    trial = new_trial(workers=4)
    names = [node.name for node in trial.cluster.nodes()]
    random.Random(1).shuffle(names)
    holds.hold("long", 1)
    trial.submit("long", 600, options=["--panel-width", "1"]).result()
    with running_load(trial.recorder, Load(clients=2, max_n=400)):
        for turn, name in enumerate(names, 1):
            holds.hold("long", 40 * turn)  # it must get past its last recovery, and may not end
            restart_in_turn(trial.cluster, name)
    holds.release("long")
    job = trial.outcome("long")
    assert job["state"] == "solved" and job["recoveries"]
    trial.verify()


def test_no_node_may_stop_until_the_one_before_it_is_back(new_cluster: NewCluster, example: Example) -> None:
    # A cache keeps its second copies only on disks that are half free, which the machine's own may not be.
    cluster = new_cluster(workers=4, settings={"disk_mb": 2000})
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


def test_of_two_workers_the_second_may_stop_only_once_the_first_has_its_copies_again(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(workers_per_site="1,1,0,0"), example("dam", 300)
    cluster.solve(system, id="dam")
    for name in cluster.workers():
        cluster.ask("may-stop", name, wait=True, timeout=120)
        cluster.wipe(name)
        cluster.restart(name)
    wait_until(lambda: cluster.run("result", "dam", "-o", system.x, timeout=8).code == 0, "x to be served")


@pytest.mark.parametrize("name", ["worker1", "voter1"])
def test_a_node_leaves_a_later_releases_data_folder_as_it_is(cluster: Cluster, scratch: Path,
                                                             name: str) -> None:
    node = cluster.node(name)
    wait_until(Path(node.data_dir, "format-6").exists, "the marker of a new cluster")
    folder = scratch / "data"
    files = {folder / "format-7": b"", folder / "voter-state": b"new",
             folder / "store/000000000001-0000000000000001.segment": b"new"}
    for file, contents in files.items():
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(contents)
    config = scratch / "node.toml"
    config.write_text(Path(node.config).read_text().replace(node.data_dir, str(folder)))

    refusal = farsolve("node", config=config)
    assert refusal.code == 2 and "is in data format 7" in refusal.stderr
    assert {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()} == files


@pytest.mark.wan  # the voters' disks name their addresses
@pytest.mark.parametrize("release", ["5eb8ff6", "0cc5034", "35cd599", "24f04b1", "6eb1987f", "e786603f"])
def test_nothing_is_lost_from_the_disks_of_an_earlier_release(scratch: Path, release: str) -> None:
    def is_protected() -> bool:
        return cluster.run("may-stop", *cluster.workers()[:3], timeout=20).code == 0

    def markers() -> list[str]:
        return [marker.name for node in cluster.nodes() for marker in Path(node.data_dir).glob("format-*")]

    def has_kept_all() -> None:
        for job, digest in results.items():
            system = system_of(job.split("/")[1], scratch)
            assert cluster.finish(job, system, timeout=120)["result_sha256"] == digest
        assert cluster.status("cancelled")["state"] == "cancelled"
        assert cluster.run("result", "deleted", "-o", scratch / "x.npy").code == 5
        assert cluster.ask("user", "show", "ann")["tokens"]

    with Cluster(scratch / "cluster") as cluster:
        cluster.folder.mkdir()
        shutil.unpack_archive(ARCHIVES / f"{release}.tar.xz", cluster.folder)
        results = json.loads((cluster.folder / "results.json").read_text())
        cluster.up(workers=WORKERS)
        unfinished = system_of("unfinished", scratch)
        results["admin/unfinished"] = cluster.finish("unfinished", unfinished, timeout=300)["result_sha256"]
        has_kept_all()
        if release not in ("5eb8ff6", "0cc5034"):  # only its unfinished load case holds that matrix
            cluster.finish("case", system_of("lender", scratch), timeout=300)
        assert cluster.status("unfinished")["matrix"]["stored"]
        cluster.ask("solve", unfinished.b, "-o", unfinished.x, matrix_of="unfinished", keep="1d")
        unfinished.check()
        assert cluster.submit(unfinished, id="unfinished", panel_width=1)["state"] == "solved"
        assert cluster.run("submit", unfinished.a, unfinished.b, id="solved").code == 4
        assert cluster.run("submit", unfinished.a, unfinished.b, id="deleted").code != 0
        assert markers() == ["format-4"] * len(cluster.nodes())
        cluster.ask("upgrade", "finish", wait=True, timeout=120)
        assert markers() == ["format-6"] * len(cluster.nodes())

        wait_until(is_protected, "the old blocks to be counted", timeout_s=120, every_s=0.5)
        cluster.wipe(*cluster.workers()[:3])
        has_kept_all()
