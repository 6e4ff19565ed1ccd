"""Jobs that start with one copy of their matrix, and are acknowledged later."""

import signal
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import c_library as c
import numpy as np
import pytest
from common import ROOT, TAKEN, Example, NewCluster, wait_until_it_serves

import farsolve
from farsolve_lab import Cluster, System, issued, wait_until
from farsolve_lab.command import Json, Running
from farsolve_lab.holds import await_coordinator, hold, release, release_all

N = 1280
SLOWLY = {"method": "low-rank", "panel_width": 16}  # each step waits for the links
HELD_AT = 2  # the step at which a job waits for its fault
DEFERRING = {"defer_parity_from_n": 0, "low_rank_from_n": 0}
TWO_COPIES = DEFERRING | {"disk_mb": 64}  # which has no room for a cache's parity
MINORITY = ["worker1", "worker4", "worker6"]
pytestmark = pytest.mark.wan


def holders_of_first_row(cluster: Cluster, system: System, first: int = 0) -> list[str]:
    row = np.load(system.a, mmap_mode="r")[first, :64].tobytes()

    def has_it(file: Path) -> bool:
        try:
            return row in file.read_bytes()
        except FileNotFoundError:  # collected since it was listed
            return False

    return [node.name for node in cluster.nodes("worker")
            if any(has_it(file) for file in Path(node.data_dir).glob("store/*.segment"))]


def both_holders(cluster: Cluster, system: System, first: int = 0) -> list[str]:
    """A second copy that is still on its way would outlive the fault."""
    holders = wait_until(lambda: len(names := holders_of_first_row(cluster, system, first)) > 1 and names,
                         "the second copy")
    assert len(holders) == 2
    return holders


def await_window(cluster: Cluster, job_id: str) -> Json:
    """Until the job runs, and is not acknowledged yet."""
    job = cluster.watch(job_id, lambda job: job["state"] == "running" and job["step"] > 0)
    assert not job["acknowledged"]
    return job


def solve_and_acknowledge(cluster: Cluster, system: System, job_id: str) -> Json:
    cluster.solve(system, id=job_id, **SLOWLY)
    return cluster.watch(job_id, lambda job: job["acknowledged"])


def wipe_all_copies(cluster: Cluster, system: System) -> None:
    holders = both_holders(cluster, system)
    cluster.wipe(*holders)
    release_all()
    cluster.restart(*holders)


def by_submit(cluster: Cluster, system: System, job_id: str) -> None:
    assert cluster.submit(system, id=job_id, **SLOWLY)["acknowledged"]


def by_senders_that_stay(cluster: Cluster, system: System, job_id: str) -> None:
    with ThreadPoolExecutor() as threads, farsolve.Client(cluster.config) as client:
        rows = slice(N // 2, N)
        last = threads.submit(client.upload, np.load(system.a)[rows], id=job_id, n=N, rows=rows, stay=True)
        first = cluster.start("upload", system.a, id=job_id, n=N, share="0/2", stay=True)
        cluster.watch(job_id, lambda job: True)
        assert cluster.ask("commit", job_id, system.b, **SLOWLY)["acknowledged"]
        first.wait().checked()
        last.result()


def by_python(cluster: Cluster, system: System, job_id: str) -> None:
    with farsolve.Client(cluster.config) as client:
        a, b = np.load(system.a), np.load(system.b)
        assert client.submit(a, b, id=job_id, method="low-rank", panel_width=16).status().acknowledged


def by_a_callback(cluster: Cluster, system: System, job_id: str) -> None:
    job = c.Job(job_id, N, c.REAL)
    asked = job.fill_from(np.load(system.a))
    for option, value in SLOWLY.items():
        job.set(option, str(value))
    job.commit(np.load(system.b))
    assert asked.count(0) > 1 and len(asked) < 2 * N


def by_columns_that_stay(cluster: Cluster, system: System, job_id: str) -> None:
    """As pdgesv does it."""
    a, jobs = np.load(system.a), [c.Job(job_id, N, c.REAL, run=issued(job_id)) for _ in range(2)]

    def hand_over_and_commit() -> None:
        for first, job in zip((0, N // 2), jobs):
            for option, value in (SLOWLY | {"stays": "yes"}).items():
                job.set(option, str(value))
            job.put(0, first, a[:, first:first + N // 2])
            job.flush()
        jobs[0].commit(np.load(system.b))

    with pytest.raises(c.Refusal, match=f"^{c.INCOMPLETE}: "):
        hand_over_and_commit()
    hand_over_and_commit()


@pytest.mark.parametrize(
    "submit", [by_submit, by_senders_that_stay, by_python, by_a_callback, by_columns_that_stay])
def test_a_client_sends_again_what_is_lost_before_the_acknowledgement(
        new_cluster: NewCluster, example: Example, monkeypatch: pytest.MonkeyPatch,
        submit: Callable[[Cluster, System, str], None]) -> None:
    cluster, system = new_cluster(settings=DEFERRING), example("dam", N)
    monkeypatch.setenv("FARSOLVE_CONFIG", str(cluster.config))
    hold("job", HELD_AT)
    with ThreadPoolExecutor() as thread:
        submitted = thread.submit(submit, cluster, system, "job")
        await_window(cluster, "job")
        wipe_all_copies(cluster, system)
        submitted.result()
    cluster.wipe(*MINORITY)
    cluster.finish("job", system)


def test_solve_outlives_the_crash_of_a_holder_and_reports_both_times(new_cluster: NewCluster,
                                                                     example: Example) -> None:
    cluster, system = new_cluster(settings=DEFERRING), example("dam", N)
    hold("job", HELD_AT)
    with ThreadPoolExecutor() as thread:
        solved = thread.submit(cluster.solve, system, id="job", **SLOWLY)
        await_window(cluster, "job")
        cluster.kill(*both_holders(cluster, system))
        release_all()
        assert len(solved.result()["attempts"]) == 1
    seconds = cluster.watch("job", lambda job: job["acknowledged"])["seconds"]
    assert seconds["answered"] > seconds["upload"] and seconds["acknowledged"] > seconds["upload"]


def test_an_answer_outlives_its_sender_and_a_part_and_is_no_acknowledgement(new_cluster: NewCluster,
                                                                            example: Example) -> None:
    cluster, system = new_cluster(settings=DEFERRING), example("dam", N)
    hold("job", "publishing")
    sender = cluster.start("submit", system.a, system.b, id="job", **SLOWLY)
    coordinator = await_coordinator("job")
    sender.kill()
    of_each_part = (both_holders(cluster, system, row) for row in range(0, N, 40))
    holders = next(names for names in of_each_part if coordinator not in names)
    cluster.wipe(*holders)
    release_all()
    cluster.restart(*holders)
    assert not cluster.finish("job", system)["acknowledged"]
    for holder in holders:  # with no voter's disk, one that has not joined again takes an operator
        wait_until_it_serves(cluster, holder)
    cluster.wipe(*cluster.voters())
    cluster.restart(*cluster.voters())
    job = cluster.finish("job", system)
    assert not job["acknowledged"] and job["seconds"]["acknowledged"] is None
    assert cluster.submit(system, id="job", **SLOWLY)["acknowledged"]


def test_a_handle_that_was_opened_on_a_provisional_job_sends_what_is_lost(
        new_cluster: NewCluster, example: Example, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster, system = new_cluster(settings=DEFERRING), example("dam", N)
    monkeypatch.setenv("FARSOLVE_CONFIG", str(cluster.config))
    hold("job", HELD_AT)
    first_run = cluster.start("submit", system.a, system.b, id="job", **SLOWLY)
    await_window(cluster, "job")
    first_run.kill()
    job = c.Job("job", N, c.REAL)
    wipe_all_copies(cluster, system)
    job.fill_from(np.load(system.a))
    for option, value in SLOWLY.items():
        job.set(option, str(value))
    job.commit(np.load(system.b))
    cluster.finish("job", system)


@pytest.mark.essential
def test_an_id_stays_bound_if_its_input_is_lost(new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(settings=DEFERRING | {"upload_expiry_s": 300})
    system, other = example("dam", N), example("random", N)
    for job_id in "solved", "lost":
        hold(job_id, HELD_AT)
        client = cluster.start("submit", system.a, system.b, id=job_id, **SLOWLY)
        await_window(cluster, job_id)
        client.kill()
        if job_id == "solved":
            assert cluster.ask("cluster")["protection"]["unacknowledged_jobs"] == 1
            assert cluster.run("submit", other.a, other.b, id=job_id).code == TAKEN
            release(job_id)
            cluster.finish(job_id, system)
            cluster.watch(job_id, lambda job: job["acknowledged"])
            system = example("bridge", N)
    wipe_all_copies(cluster, system)
    cluster.watch("lost", lambda job: job["state"] == "uploading")
    assert cluster.run("submit", other.a, other.b, id="lost").code == TAKEN
    cluster.solve(system, id="lost", **SLOWLY)


def in_python(cluster: Cluster, call: str) -> Running:
    script = (f"import sys; sys.path.insert(0, '{ROOT}/clients/python'); import farsolve, numpy as np\n"
              f"try: farsolve.Client().{call}\nexcept farsolve.IdTaken: sys.exit({TAKEN})")
    return Running(sys.executable, "-c", script, config=cluster.config)


def solving(cluster: Cluster, system: System) -> list[Running]:
    x = cluster.config.with_name("x.npy")
    return [cluster.start("solve", system.a, system.b, "-o", x, id="job", **SLOWLY)]


def solving_in_python(cluster: Cluster, system: System) -> list[Running]:
    return [in_python(cluster, f"solve(np.load('{system.a}'), np.load('{system.b}'), id='job', **{SLOWLY})")]


def start_senders(cluster: Cluster, system: System) -> list[Running]:
    rows = slice(N // 2, N)
    call = f"upload(np.load('{system.a}')[{rows}], id='job', n={N}, rows={rows}, stay=True)"
    senders = [cluster.start("upload", system.a, id="job", n=N, share="0/2", stay=True),
               in_python(cluster, call)]
    cluster.watch("job", lambda job: True)
    return senders


def staying(cluster: Cluster, system: System) -> list[Running]:
    return [*start_senders(cluster, system), cluster.start("commit", "job", system.b, **SLOWLY)]


@pytest.mark.parametrize("start", [solving, solving_in_python, staying])
def test_a_client_that_sleeps_while_its_input_is_lost_keeps_its_id_against_other_data(
        new_cluster: NewCluster, example: Example, start: Callable[[Cluster, System], list[Running]]) -> None:
    cluster, system = new_cluster(settings=DEFERRING | {"upload_expiry_s": 300}), example("dam", N)
    hold("job", HELD_AT)
    clients = start(cluster, system)
    await_window(cluster, "job")
    for client in clients:
        client.process.send_signal(signal.SIGSTOP)
    try:
        wipe_all_copies(cluster, system)
        job = cluster.watch("job", lambda job: job["state"] in ("uploading", "solved"))
        assert job["state"] == "uploading", "the job ended before the fault"
        other = example("random", N)
        assert cluster.run("submit", other.a, other.b, id="job").code == TAKEN
        cluster.solve(system, id="job", **SLOWLY)
    finally:
        for client in clients:
            client.process.send_signal(signal.SIGCONT)
    assert [client.wait().code for client in clients] == [0] * len(clients)
    if start is solving:
        assert np.array_equal(np.load(cluster.config.with_name("x.npy")), np.load(system.x))


def test_a_commit_that_waits_for_lost_rows_recognises_its_input_from_another_client(
        new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(settings=DEFERRING | {"upload_expiry_s": 300}), example("dam", N)
    hold("job", HELD_AT)
    *senders, commit = staying(cluster, system)
    await_window(cluster, "job")
    for sender in senders:
        sender.kill()
    wipe_all_copies(cluster, system)
    cluster.watch("job", lambda job: job["state"] == "uploading")
    commit.process.send_signal(signal.SIGSTOP)
    try:
        cluster.solve(system, id="job", **SLOWLY)
    finally:
        commit.process.send_signal(signal.SIGCONT)
    commit.wait().checked()


def test_senders_that_stay_learn_that_a_job_was_acknowledged_with_other_rows(new_cluster: NewCluster,
                                                                             example: Example) -> None:
    cluster, system = new_cluster(settings=DEFERRING), example("dam", N)
    senders = start_senders(cluster, system)
    wait_until(lambda: cluster.status("job")["fraction"] == 1, "all rows to arrive")
    cluster.solve(example("bridge", N), id="job")
    assert [sender.wait().code for sender in senders] == [TAKEN, TAKEN]


def test_a_sender_that_has_sent_rows_again_succeeds_though_the_matrix_is_freed(new_cluster: NewCluster,
                                                                               example: Example) -> None:
    cluster, system = new_cluster(settings=DEFERRING), example("dam", N)
    sender, other = (cluster.start("upload", system.a, id="job", n=N, share=share, stay=True)
                     for share in ("0/2", "1/2"))
    wait_until(lambda: "staying" in sender.said() and "staying" in other.said(), "the rows to be sent")
    hold("job", HELD_AT)
    commit = cluster.start("commit", "job", system.b, keep="none", **SLOWLY)
    await_window(cluster, "job")
    holders = both_holders(cluster, system)
    cluster.wipe(*holders)
    cluster.restart(*holders)
    via = next(name for name in cluster.workers() if name not in holders)

    def ask(method: str, route: str, body: Json | bytes = b"") -> Json:
        return cluster.request(method, f"/v1/jobs/job{route}", body, via=via).json

    wait_until(lambda: ask("PUT", "", {"n": N})
               and ask("GET", "/acknowledgement").get("parts_requested_at_s"), "the loss to be found")
    wait_until(lambda: len(ask("GET", "/parts").get("matrix", [])) == 32, "the rows to be sent again")
    sender.process.send_signal(signal.SIGSTOP)
    try:
        release_all()
        commit.wait().checked()
        cluster.finish("job", system)
        wait_until(lambda: "matrix_parts" not in ask("GET", "/acknowledgement?parts=1"), "A to be freed")
    finally:
        sender.process.send_signal(signal.SIGCONT)
    assert [sender.wait().code, other.wait().code] == [0, 0]


def test_a_commit_does_not_take_the_rows_of_a_sender_that_has_gone(new_cluster: NewCluster,
                                                                   example: Example) -> None:
    cluster, system = new_cluster(settings=DEFERRING), example("dam", N)
    gone = cluster.start("upload", example("bridge", N).a, id="job", n=N, share="1/2", stay=True)
    cluster.watch("job", lambda job: job["fraction"] == 0.5)
    gone.kill()
    first = cluster.start("upload", system.a, id="job", n=N, share="0/2", stay=True)
    wait_until(lambda: cluster.status("job")["fraction"] == 1, "all rows to arrive")
    refusal = cluster.request("POST", "/v1/jobs/job/assemble")
    assert f"rows {N // 2}-{N - 1} of A (counting from 0) have no sender" in str(refusal.json)

    late = cluster.start("upload", system.a, id="job", n=N, share="1/2", stay=True)
    cluster.ask("commit", "job", system.b)
    first.wait().checked()
    late.wait().checked()
    cluster.finish("job", system)


def test_a_commit_whose_sender_is_held_up_during_a_fault_may_be_repeated(new_cluster: NewCluster,
                                                                         example: Example) -> None:
    cluster, system = new_cluster(settings=DEFERRING), example("dam", N)

    def send(share: str) -> Running:
        sender = cluster.start("upload", system.a, id="job", n=N, share=share, stay=True, run=issued("job"))
        wait_until(lambda: "staying" in sender.said(), "its rows to be sent")
        return sender

    cluster.kill("worker4")
    senders = [send("0/2")]
    refusal = cluster.start("commit", "job", system.b, run=issued("job")).wait(300)
    assert refusal.code == 3 and "missing rows" in refusal.stderr
    senders.append(send("1/2"))
    cluster.ask("commit", "job", system.b, run=issued("job"))
    assert [sender.wait().code for sender in senders] == [0, 0]
    cluster.finish("job", system)


def test_a_cache_outlives_both_of_its_disks_if_may_stop_was_asked(new_cluster: NewCluster,
                                                                  example: Example) -> None:
    cluster, system = new_cluster(settings=TWO_COPIES), example("dam", N)
    solve_and_acknowledge(cluster, system, "quick")
    holders = holders_of_first_row(cluster, system)
    cluster.ask("may-stop", *holders, wait=True, timeout=120)
    cluster.wipe(*holders)
    cluster.restart(*holders)
    cluster.ask("may-stop", "voter1", wait=True, timeout=120)
    cluster.finish(cluster.ask("submit", system.b, matrix_of="quick", **SLOWLY)["id"], system)


def test_a_cache_outlives_a_minority_if_there_is_room(new_cluster: NewCluster, example: Example) -> None:
    # That takes a disk that is half free, or has 16 GiB. The machine's own may be neither.
    cluster, system = new_cluster(settings=DEFERRING | {"disk_mb": 2000}), example("dam", N)
    assert cluster.submit(system, id="quick", **SLOWLY)["acknowledged"]
    cluster.wipe(*list(dict.fromkeys(holders_of_first_row(cluster, system) + MINORITY))[:3])
    cluster.finish(cluster.ask("submit", system.b, matrix_of="quick", **SLOWLY)["id"], system)


def test_only_an_answer_takes_the_place_of_parity(new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(settings=TWO_COPIES), example("dam", N)
    job = solve_and_acknowledge(cluster, system, "quick")
    assert job["acknowledged"] and job["seconds"]["queued"] == 0
    assert 0 < job["wan_bytes"]["upload"] < 1.2 * 8 * N * N
    assert len(holders_of_first_row(cluster, system)) == 2

    load_case = cluster.ask("submit", system.b, matrix_of="quick", **SLOWLY)
    assert load_case["acknowledged"] and load_case["state"] == "solved"
    assert len(holders_of_first_row(cluster, system)) == 2

    dense = example("random", N)
    job = cluster.submit(dense, id="dense")
    assert job["acknowledged"] and job["wan_bytes"]["upload"] > 2 * 8 * N * N
    cluster.wipe(*MINORITY)
    assert cluster.finish("dense", dense)["attempts"][-1]["method"] == "dense"
    wait_until(lambda: cluster.ask("cluster")["protection"]["unacknowledged_jobs"] == 0, "an empty window")


@pytest.mark.parametrize("route, columns", [("submit", 1), ("commit", 420)])  # over 4 MiB go in parts
def test_a_load_case_begins_again_if_rebuilt_voters_have_lost_its_upload(
        new_cluster: NewCluster, example: Example, scratch: Path, route: str, columns: int) -> None:
    cluster, system, loads = new_cluster(settings=TWO_COPIES), example("dam", N), scratch / "loads.npy"
    np.save(loads, np.random.default_rng(1).standard_normal((N, columns)))
    solve_and_acknowledge(cluster, system, "owner")
    holders = holders_of_first_row(cluster, system)
    assert len(holders) == 2
    cluster.kill(*holders)  # so the commits have to wait
    with ThreadPoolExecutor() as thread, farsolve.Client(cluster.config) as client:
        command = cluster.start("submit", loads, matrix_of="owner", id="command", timeout=240)
        call = thread.submit(client.attach("owner").submit, np.load(loads), id="call", timeout=240)
        wait_until(lambda: all(f"/jobs/{each}/{route}: unavailable" in cluster.log_tails(1000)
                               for each in ("command", "call")), "both commits to be put off")
        cluster.wipe(*cluster.voters())
        if route == "submit":  # longer than a command waits that has begun nothing
            via = next(name for name in cluster.workers() if name not in holders)
            wait_until(lambda: cluster.request("GET", "/v1/health", via=via).json["without_quorum_s"] > 20,
                       "a long outage")
        cluster.restart(*cluster.voters(), *holders)
        command.wait().checked()
        assert call.result().status().acknowledged


def test_workers_make_ready_for_a_large_job_that_turns_out_dense(new_cluster: NewCluster,
                                                                 example: Example) -> None:
    cluster = new_cluster()
    system = example("random", 8300)  # from 64 MiB a worker, memory is prepared while the parity is stored
    a = np.load(system.a)
    a[:64] = np.eye(64, len(a))  # so that the command takes it for a model
    job = cluster.solve(System.of(system.folder, a, np.load(system.b)), id="job", timeout=240)
    assert [attempt["method"] for attempt in job["attempts"]] == ["dense"] and job["rereadable"]
    assert all(node.pid for node in cluster.nodes("worker")), "a worker died"


def test_a_large_matrix_that_will_go_dense_gets_its_parity_as_it_arrives(new_cluster: NewCluster,
                                                                         example: Example) -> None:
    cluster = new_cluster()
    assert not cluster.submit(example("random", 8000), id="noise")["rereadable"]
    cluster.ask("cancel", "noise")
    assert cluster.submit(example("dam", 8000), id="model")["rereadable"]


def test_the_plain_order_is_a_setting(new_cluster: NewCluster, example: Example) -> None:
    cluster, system = new_cluster(settings=DEFERRING | {"defer_parity_s": 0}), example("dam", N)
    assert cluster.submit(system, id="job", **SLOWLY)["state"] != "solved"
    cluster.wipe(*MINORITY)
    cluster.finish("job", system)


def test_a_burst_on_short_disks_outlives_a_site(new_cluster: NewCluster, example: Example) -> None:
    """The disks that are left hold the five matrices twice, and then nobody's parity."""
    n = 3000
    settings = {"disk_mb": round(14.5 * n**2 / 2**20), "defer_parity_from_n": n}
    cluster = new_cluster(workers=8, settings=settings)
    systems = {f"job{seed}": example("random", n, seed) for seed in range(5)}
    senders = [cluster.start("upload", each.a, id=job_id, n=n, stay=True) for job_id, each in systems.items()]

    def all_are_stored() -> bool:
        replies = [cluster.request("GET", f"/v1/jobs/{job_id}/parts") for job_id in systems]
        return all(reply.status == 200 and len(reply.json["matrix"]) == -(-n // 64) for reply in replies)

    wait_until(all_are_stored, "five uploads")
    cluster.kill(*cluster.workers(cluster.sites()[-1]))
    commits = [cluster.start("commit", job_id, each.b) for job_id, each in systems.items()]
    for client in commits + senders:
        client.wait(400).checked()
    for job_id, system in systems.items():
        cluster.finish(job_id, system)


def test_on_tight_workers_a_job_that_goes_dense_later_waits_for_its_parity(new_cluster: NewCluster,
                                                                           scratch: Path) -> None:
    cluster = new_cluster(workers=4, settings=DEFERRING | {"memory_mb": 600})
    points = np.random.default_rng(1).random((4000, 2)) @ [1, 1j]
    smooth = np.exp(-20 * np.abs(points[:, None] - points) ** 2) + 1e-3 * np.eye(4000)
    system = System.of(scratch, smooth, points.real)  # it compresses, but its pivots are under the tolerance
    sender = cluster.start("submit", system.a, system.b, id="later")
    job = cluster.watch("later", lambda job: len(job["attempts"]) > 1, timeout_s=300)
    assert [attempt["method"] for attempt in job["attempts"]] == ["low-rank", "dense"]
    assert job["rereadable"] and job["acknowledged"]
    sender.wait().checked()
    cluster.finish("later", system)
