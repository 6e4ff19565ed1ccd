"""No model takes a worker's memory, or its places, from the other jobs."""

from contextlib import ExitStack, suppress
from pathlib import Path

from common import ROOT, Example, NewCluster
from test_computed import commit

from farsolve_lab import Cluster, program, wait_until
from farsolve_lab.command import Running
from farsolve_lab.processes import children_of

WAYWARD = program().parent / "wayward"


def solve(user: Cluster, folder: Path, name: str, data: str, megabytes: int = 0,
          **options: object) -> Running:
    (folder / name).write_text(data.ljust(megabytes * 10**6))
    return user.start("solve", model=WAYWARD, data=folder / name, output=folder / f"{name}.npy", id=name,
                      keep="none", **options)


def programs(cluster: Cluster) -> list[int]:
    return [len(children_of(node.pid)) for node in cluster.nodes("worker") if node.pid]


def test_large_data_waits_for_memory_and_gives_it_back(new_cluster: NewCluster, scratch: Path) -> None:
    cluster = new_cluster(workers=4, rtt_ms=0, memory_cap_mb=700)
    users = [cluster.add_user(name, models=True) for name in ("ann", "bob", "cat")]
    processes = [worker.pid for worker in cluster.nodes("worker")]

    def finish(*commands: Running) -> None:
        def are_done() -> bool:
            assert [worker.pid for worker in cluster.nodes("worker")] == processes
            return all(command.done for command in commands)

        with ExitStack() as at_the_end:
            for command in commands:
                at_the_end.callback(command.kill)
            wait_until(are_done, "the jobs to end", 600, 0.5)
        for command in commands:
            command.wait().checked()

    finish(*(solve(user, scratch, f"large{k}", f"{300 + k} real 1", 150) for k, user in enumerate(users)))
    finish(solve(users[0], scratch, "everywhere", "4000 real 1", 150))
    finish(solve(users[1], scratch, "dense", "10000 real 1", method="dense", precision="fp64"))
    refusal = solve(users[0], scratch, "too-large", "300 real 1", 260).wait()
    assert refusal.code == 2 and "too large for this cluster" in refusal.stderr


def test_trials_that_hang_hold_nobody_up_and_end_with_their_jobs(new_cluster: NewCluster,
                                                                 scratch: Path) -> None:
    cluster = new_cluster(workers=4, rtt_ms=0, settings={"model_open_cpu_s": 3000})
    ann, bob, cat = (cluster.add_user(name, models=True) for name in ("ann", "bob", "cat"))
    hanging = {"a": ann, "b": ann, "c": cat}
    with ExitStack() as clients:
        for name, user in hanging.items():
            clients.callback(solve(user, scratch, name, "200 open-spin", via="worker1").kill)
        wait_until(lambda: programs(cluster)[0] == len(hanging), "the trials to begin")
        solve(bob, scratch, "sound", "200 real 1", via="worker1", timeout=120).wait().checked()
    for name, user in hanging.items():
        user.ask("cancel", name)
    # The sound model's processes stay for a minute, but compute nothing.
    wait_until(lambda: not any(is_running(child) for node in cluster.nodes("worker") if node.pid
                               for child in children_of(node.pid)), "the trials to end", 60)


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "R"
    except OSError:
        return False


def test_a_sweep_that_hangs_leaves_a_place_for_other_users(new_cluster: NewCluster, example: Example,
                                                           scratch: Path) -> None:
    cluster = new_cluster(workers_per_site="1,1,1", rtt_ms=0,
                          settings={"model_request_cpu_s": 3000, "threads": 1})
    ann, bob = cluster.add_user("ann", models=True), cluster.add_user("bob")
    (scratch / "data").write_text("900 spin-midway")
    (scratch / "parameters").write_text("".join(f"{k}\n" for k in range(26)))
    sweep = ann.start("sweep", model=WAYWARD, data=scratch / "data", group="all", output=scratch / "out",
                      parameters=f"{scratch}/parameters:skip=0")
    try:
        def places_taken() -> int:
            jobs = ann.request("GET", "/v1/jobs?group=all").json["jobs"]
            return sum(job["state"] == "running" for job in jobs)

        wait_until(lambda: places_taken() >= 24, "the sweep to take eight places on each worker", 120, 0.5)
        bob.solve(example("random", 200), timeout=120)
    finally:
        sweep.kill()


def test_the_service_unit_keeps_a_worker_whose_model_ran_out_of_memory() -> None:
    lines = (ROOT / "deploy/systemd/farsolve@.service").read_text().splitlines()
    unit = {name: value.split() for name, _, value in (line.partition("=") for line in lines)}
    assert unit.get("OOMPolicy") == ["continue"] and "mincore" in unit["SystemCallFilter"]


def test_a_model_that_outgrows_its_workers_fails_by_itself(new_cluster: NewCluster, scratch: Path) -> None:
    cluster = new_cluster(workers=4, rtt_ms=0, memory_cap_mb=500, settings={"model_memory_mb": 2000})
    with suppress(OSError):  # the trials may outlast the request
        commit(cluster, "greedy", "900 gorge")
    job = cluster.watch("greedy", lambda job: job["state"] in ("solved", "failed", "paused"))
    assert job["state"] == "failed" and "refused memory" in job["reason"]
    solve(cluster, scratch, "large", "900 open-take 150", timeout=300).wait().checked()


def test_so_does_one_that_the_kernel_has_to_kill(new_cluster: NewCluster, scratch: Path) -> None:
    cluster = new_cluster(workers_per_site="1,1,1", rtt_ms=0, memory_cap_mb=400,
                          settings={"memory_mb": 3000, "model_memory_mb": 2000})
    processes = [worker.pid for worker in cluster.nodes("worker")]
    for deed in "gorge", "gorge-midway":
        assert solve(cluster, scratch, deed, f"900 {deed}", timeout=400).wait(420).code == 1
        assert "killed for lack of it" in cluster.status(deed)["reason"]
    assert [worker.pid for worker in cluster.nodes("worker")] == processes


def own_megabytes(pid: int) -> float:
    try:
        _, resident, shared, *_ = map(int, Path(f"/proc/{pid}/statm").read_text().split())
    except OSError:
        return 0
    return (resident - shared) * 4096 / 2**20


def test_trials_take_no_more_memory_together_than_their_worker_has(new_cluster: NewCluster,
                                                                   scratch: Path) -> None:
    cluster = new_cluster(workers_per_site="1,1,1", rtt_ms=0,
                          settings={"memory_mb": 600, "model_open_cpu_s": 3000})
    worker = cluster.nodes("worker")[0]
    assert worker.pid
    served: set[int] = set()

    def large_among(processes: list[int]) -> list[int]:
        return [pid for pid in processes if own_megabytes(pid) >= 200]

    def have_taken_turns(pid: int = worker.pid) -> bool:
        large = large_among(children_of(pid))
        # One that has passed its count lives until its watcher's next look.
        wait_until(lambda: len(large_among(large)) <= 1, "all trials but one to give way", 30)
        served.update(large)
        return len(served) >= 3

    with ExitStack() as clients:
        for name in "ann", "bob", "cat":
            user = cluster.add_user(name, models=True)
            clients.callback(solve(user, scratch, name, "200 open-take-and-spin 200", via=worker.name).kill)
        wait_until(have_taken_turns, "each trial to get its memory", 300)


def test_a_large_model_that_hangs_leaves_its_memory_to_others(new_cluster: NewCluster, scratch: Path) -> None:
    cluster = new_cluster(workers_per_site="1,1,1", rtt_ms=0,
                          settings={"memory_mb": 400, "model_open_cpu_s": 3000})
    ann, bob = (cluster.add_user(name, models=True) for name in ("ann", "bob"))
    hanging = solve(ann, scratch, "hanging", "200 open-spin", 30)
    try:
        wait_until(lambda: all(programs(cluster)), "a trial on each worker", 300)
        assert solve(bob, scratch, "sound", "200 real 1", 15, timeout=20).wait().code == 0
    finally:
        hanging.kill()
