"""`farsolve local` and `farsolve init`: layout, faults on processes, and cleaning up."""

import os
import signal
import subprocess
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest
from common import Example, NewCluster

from farsolve_lab import Cluster, Json, Running, farsolve, program, wait_until
from farsolve_lab.processes import process_group, strike

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def pid_of(cluster: Cluster, name: str) -> int:
    pid = cluster.node(name).pid
    assert pid
    return pid


def settings_of(cluster: Cluster, name: str) -> Json:
    return dict(tomllib.loads(Path(cluster.node(name).config).read_text())["settings"])


def all_gone(groups: list[int | None]) -> bool:
    return not any(process_group(leader) for leader in groups if leader)


def live_workers(cluster: Cluster) -> set[str]:
    nodes = cluster.ask("cluster")["nodes"]
    return {node["name"] for node in nodes if node["role"] == "worker" and node["live"]}


def test_uneven_sites_are_ready_when_up_returns_and_take_another_worker(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers_per_site="1,3,2,1", settings={"max_lost_work_s": 20})
    assert live_workers(cluster) == set(cluster.workers())
    assert [len(cluster.workers(site)) for site in cluster.sites()] == [1, 3, 2, 1]
    assert [len(cluster.voters(site)) for site in cluster.sites()] == [2, 2, 2, 2]
    assert settings_of(cluster, "worker1")["max_lost_work_s"] == 20

    added = cluster.add_worker("site4")
    assert cluster.workers("site4")[-1] == added
    wait_until(lambda: added in live_workers(cluster), "the new worker to join")
    assert cluster.ask("cluster", via=added)["quorum"]


def test_no_thread_runs_once_a_pause_has_returned(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=2)
    pid = pid_of(cluster, "worker1")
    core = min(os.sched_getaffinity(0))
    os.sched_setaffinity(pid, {core})  # of the thread that gets the signal
    os.setpriority(os.PRIO_PROCESS, pid, 10)
    with subprocess.Popen(["taskset", "-c", str(core), "sha256sum", "/dev/zero"]) as rival:
        try:
            for pause in 5 * [lambda: strike(pid, signal.SIGSTOP), lambda: cluster.pause("worker1")]:
                pause()
                assert ") T " in Path(f"/proc/{pid}/stat").read_text()
                cluster.resume("worker1")
        finally:
            rival.kill()


def test_faults_hit_a_voter_and_its_etcd_together(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4)
    voter = pid_of(cluster, "voter3")
    assert len(process_group(voter)) == 2

    cluster.pause("voter3")
    wait_until(lambda: all(each.stopped for each in process_group(voter)), "both to stop")
    assert cluster.node("voter3").state == "paused"
    cluster.resume("voter3")
    assert not any(each.stopped for each in process_group(voter))

    cluster.kill("voter3")
    assert not process_group(voter)
    assert (cluster.node("voter3").state, cluster.node("voter3").pid) == ("down", None)
    data = Path(cluster.node("voter3").data_dir)
    assert any(data.iterdir())

    cluster.restart("voter3")
    assert pid_of(cluster, "voter3") != voter
    cluster.wipe("voter3")
    assert cluster.node("voter3").state == "down"
    assert not any(data.iterdir())


def test_a_fault_with_an_unknown_name_touches_nothing(cluster: Cluster) -> None:
    assert farsolve("local", "kill", cluster.folder, "worker1", "nobody").code == 2
    assert farsolve("local", "cut", cluster.folder, "site1", "nowhere").code == 2
    assert farsolve("local", "up", cluster.folder).code == 2
    assert all(node.state == "running" for node in cluster.nodes())
    assert not any(link["cut"] for link in cluster.info()["links"])


def test_a_cluster_comes_back_with_its_jobs(new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(workers=4), example("random", 200)
    cluster.submit(system, id="kept")
    groups = [node.pid for node in cluster.nodes()]
    cluster.down()
    assert all_gone(groups)
    cluster.up(workers=4).finish("kept", system)


def test_a_killed_keeper_leaves_nothing_in_the_way(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4)
    groups = [node.pid for node in cluster.nodes()]
    cluster.pause("voter1", "worker1")
    os.kill(cluster.info()["keeper_pid"], signal.SIGKILL)
    wait_until(lambda: all_gone(groups), "the nodes to end")
    assert cluster.up(workers=4).ask("cluster")["quorum"]


def test_a_cluster_ends_with_its_owner_and_holds_no_pipe_open(scratch: Path) -> None:
    owner = Running("sleep", "infinity")
    with Cluster(scratch) as cluster:
        subprocess.run([program(), "local", "up", scratch, "--wan-only", f"--owner={owner.process.pid}"],
                       capture_output=True, check=True, timeout=120)
        keeper = cluster.info()["keeper_pid"]
        owner.kill()
        wait_until(lambda: all_gone([keeper]), "the keeper to end")


def test_without_privileges_it_starts_on_loopback_and_says_so(scratch: Path, example: Example) -> None:
    unprivileged = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    with Cluster(scratch / "cluster") as cluster:
        up = Running(*unprivileged, program(), "local", "up", cluster.folder, "--workers=4").wait().checked()
        assert "could not emulate delays" in up.stderr
        assert all(node.api_address.startswith("127.") for node in cluster.nodes("worker"))
        assert farsolve("local", "cut", cluster.folder, "site1").code == 2
        assert Running(*cluster.inside("site1", ["echo", "here"])).wait().checked().stdout == "here\n"
        cluster.solve(example("random", 200))


@pytest.mark.wan
def test_whoever_starts_it_through_sudo_owns_the_client_file_and_no_key(
        new_cluster: NewCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SUDO_UID", "4321")
    cluster = new_cluster(sites=3, workers=3)
    assert (cluster.config.stat().st_uid, cluster.config.stat().st_mode & 0o777) == (4321, 0o600)
    keys = [cluster.folder / "ca.key", *cluster.folder.glob("nodes/*")]
    assert {file.stat().st_uid for file in keys} == {0}


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 5, reason="needs a core for each worker, and one more")
def test_pinned_workers_have_their_cores_to_themselves(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, pin=True)

    def cores(leader: int) -> set[int]:
        threads = [t for each in process_group(leader) for t in Path(f"/proc/{each.pid}/task").iterdir()]
        found: set[int] = set()
        for thread in threads:
            with suppress(ProcessLookupError):  # it has ended since it was listed
                found |= os.sched_getaffinity(int(thread.name))
        return found

    taken = [cores(pid_of(cluster, worker)) for worker in cluster.workers()]
    assert [len(each) for each in taken] == [1, 1, 1, 1] and len(set().union(*taken)) == 4
    for leader in (pid_of(cluster, "voter1"), cluster.info()["keeper_pid"]):
        assert cores(leader).isdisjoint(set().union(*taken))


@needs_root
def test_a_memory_cap_is_the_kernels_and_the_workers_own(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, memory_cap_mb=700)
    assert settings_of(cluster, "worker2")["memory_mb"] == 700
    if reason := cluster.info()["not_emulated"].get("the kernel's limit on each worker's memory"):
        pytest.skip(reason)
    (cgroup,) = Path("/sys/fs/cgroup").rglob(f"farsolve-{cluster.info()['keeper_pid']}-worker2")
    members = (cgroup / "cgroup.procs").read_text().split()
    assert [pid for pid in members if Path(f"/proc/{pid}/comm").read_text() != "oom-decoy\n"] == [
        str(pid_of(cluster, "worker2"))]
    (limit,) = [file for file in (cgroup / "memory.max", cgroup / "memory.limit_in_bytes") if file.exists()]
    assert int(limit.read_text()) == 700 << 20
    cluster.down()
    assert not cgroup.exists()


def test_init_gives_each_host_a_worker_and_each_site_two_voters(scratch: Path) -> None:
    inventory = scratch / "inventory.toml"
    sites = 'north = ["n1", "n2", "n3"]\nsouth = ["s1"]\nwest = ["w1", "w2"]\n'
    inventory.write_text(f'data_dir = "/srv/f"\n[sites]\n{sites}')
    placed = farsolve("init", inventory, scratch, json=True).checked().json
    configs = [tomllib.loads(Path(node["config"]).read_text()) for node in placed]
    assert sorted((node["host"], config["role"]) for node, config in zip(placed, configs)) == [
        ("n1", "voter"), ("n1", "worker"), ("n2", "voter"), ("n2", "worker"), ("n3", "worker"),
        ("s1", "voter"), ("s1", "voter"), ("s1", "worker"),
        ("w1", "voter"), ("w1", "worker"), ("w2", "voter"), ("w2", "worker")]

    workers = [config for config in configs if config["role"] == "worker"]
    addresses = [worker[key] for worker in workers for key in ("address", "api_address")]
    addresses += [voter[key] for voter in configs[0]["voters"] for key in ("client_address", "peer_address")]
    assert len(set(addresses)) == 24 and all(int(each.split(":")[1]) < 16384 for each in addresses)
    endpoints = tomllib.loads((scratch / "client.toml").read_text())["endpoints"]
    assert [each["address"] for each in endpoints] == [worker["api_address"] for worker in workers]

    inventory.write_text("[sites]\nnorth = []\n")
    assert farsolve("init", inventory, scratch).code == 2
