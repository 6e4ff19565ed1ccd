"""A travels in coded slabs, and is the same job as when it travels raw."""

import os
import re
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import h5py
import numpy as np
import pytest
from common import BAD_INPUT, TAKEN, NewCluster, new_id, read_live_files
from tap import Tap

import farsolve
from farsolve_lab import Cluster, System, program, wait_until
from farsolve_lab.command import Running
from farsolve_lab.holds import await_coordinator, held
from farsolve_lab.system import Array

N = 1500  # two strips


def ring(n: int = N, dtype: type = float) -> Array:
    """A well-conditioned kernel between points on a circle."""
    points = np.exp(2j * np.pi * (np.arange(n) / n) ** 1.1)
    r = np.abs(points[:, None] - 1.01 * points)
    return np.asarray((np.exp(2j * r) if dtype is complex else 1) / r + 10 * n * np.eye(n))


def system_of(folder: Path, a: Array) -> System:
    return System.of(folder, a, np.cos(np.arange(len(a))))


def slabs_in(paths: list[str]) -> list[int]:
    return sorted(int(found[1]) for path in paths if (found := re.search(r"/slabs/(\d+)", path)))


@contextmanager
def tapping(cluster: Cluster, folder: Path) -> Iterator[Tap]:
    with Tap(cluster, folder) as server:
        threading.Thread(target=server.serve_forever, kwargs={"poll_interval": 0.02}).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture
def tap(cluster: Cluster, scratch: Path) -> Iterator[Tap]:
    with tapping(cluster, scratch) as server:
        yield server


def shuffled(a: Array) -> Array:
    random = np.random.default_rng(1)
    return np.ascontiguousarray(a[random.permutation(len(a))][:, random.permutation(len(a))])


@pytest.mark.parametrize("form", ["shuffled", "columns", "complex file", "complex columns file",
                                  "float32 columns", "float32 h5py"])
def test_any_layout_is_solved_from_far_fewer_bytes(cluster: Cluster, tap: Tap, scratch: Path,
                                                   form: str) -> None:
    a = ring(dtype=complex if "complex" in form else float)
    a = shuffled(a) if form == "shuffled" else a.astype(np.float32) if "float32" in form else a
    a = np.asfortranarray(a) if "columns" in form else a
    system, job_id = system_of(scratch, a), new_id()
    with h5py.File(scratch / "A.h5", "w") as file:
        given = file.create_dataset("A", data=a) if "h5py" in form else system.a if "file" in form else a
        np.save(system.x, tap.client.solve(given, system.b, id=job_id, coding="coded"))
    system.check()
    assert slabs_in(tap.parts) and len(slabs_in(tap.parts)) == len(tap.parts)
    assert tap.bytes_of_parts < 0.6 * a.nbytes
    assert (cluster.status(job_id)["entry_error"] > 1e-8) == ("float32" in form)


@pytest.mark.parametrize("method", ["low-rank", "dense"])
def test_a_generated_example_is_solved(cluster: Cluster, scratch: Path, method: str) -> None:
    system = System.example(scratch, "dam", N, seed=3)
    job = cluster.ask("solve", "-o", system.x, example="dam", n=N, seed=3, coding="coded", method=method)
    system.check()
    assert job["matrix"]["coded"]


@pytest.mark.parametrize("example, is_coded", [("conductors", True), ("random", False)])
def test_on_a_slow_line_a_large_matrix_is_coded_by_default_unless_it_is_noise(
        cluster: Cluster, tap: Tap, example: str, is_coded: bool) -> None:
    job_id, is_dead = new_id(), threading.Event()
    tap.redirect = lambda path, body: "/nowhere" if path == "/v1/discard" and is_dead.wait() else path
    sender = Running(program(), "submit", "--example", example, "--n", 11_600, "--id", job_id, "--via", "tap",
                     config=tap.config)
    try:
        wait_until(lambda: tap.parts, "its first numbers")
    finally:
        sender.kill()
        is_dead.set()
    assert bool(slabs_in(tap.parts)) == is_coded
    cluster.ask("delete", job_id)


def test_a_small_matrix_goes_raw_by_default(tap: Tap) -> None:
    tap.client.submit(ring(), np.ones(N))
    assert tap.parts and not slabs_in(tap.parts)


@pytest.mark.parametrize("first, second", [("coded", "raw"), ("raw", "coded"), ("coded", "coded")])
def test_the_same_numbers_are_one_job_in_either_form_and_others_are_refused(
        cluster: Cluster, tap: Tap, scratch: Path, first: str, second: farsolve.job.Coding) -> None:
    a = ring()
    system, job_id = system_of(scratch, a), new_id()
    cluster.solve(system, id=job_id, coding=first)
    again = tap.client.solve(np.asfortranarray(a), system.b, id=job_id, coding=second)
    assert np.array_equal(again, np.load(system.x)) and not tap.parts
    a[N - 7, 11] = np.nextafter(a[N - 7, 11], 0)
    other = system_of(scratch / "other", a)
    assert cluster.run("submit", other.a, other.b, id=job_id, coding=second).code == TAKEN


def interrupt_after_a_slab(tap: Tap, system: System, job_id: str) -> None:
    """Only slab 0 is stored when the sender is killed."""
    is_dead = threading.Event()

    def hold_the_rest(path: str, body: bytes) -> str:
        is_held = "/slabs/" in path and "/slabs/0?" not in path
        return "/nowhere" if is_held and is_dead.wait() else path

    tap.redirect = hold_the_rest
    sender = Running(program(), "submit", system.a, system.b, "--id", job_id, "--coding", "coded",
                     "--via", "tap", config=tap.config)
    try:
        wait_until(lambda: slabs_in(tap.parts) == [0], "the first slab")
    finally:
        sender.kill()
        is_dead.set()
    tap.redirect = lambda path, body: path


def test_a_killed_sender_is_resumed_in_its_order_even_by_columns(cluster: Cluster, tap: Tap,
                                                                 scratch: Path) -> None:
    a = shuffled(ring())
    system, job_id = system_of(scratch, a), new_id()
    interrupt_after_a_slab(tap, system, job_id)
    with tapping(cluster, scratch) as second_tap:
        np.save(system.x, second_tap.client.solve(np.asfortranarray(a), system.b, id=job_id))
    system.check()
    assert slabs_in(second_tap.parts) == list(range(1, len(second_tap.parts) + 1)) != []


@pytest.mark.parametrize("coding", ["coded", "raw"])
def test_an_abandoned_upload_lends_no_slab_to_another_matrix(cluster: Cluster, tap: Tap, scratch: Path,
                                                             coding: str) -> None:
    a, job_id = ring(), new_id()
    interrupt_after_a_slab(tap, system_of(scratch, a), job_id)
    a[1:] *= 2  # the first row names the run
    cluster.solve(system_of(scratch / "other", a), id=job_id, coding=coding)


def holders_of(cluster: Cluster, some_bytes: bytes) -> list[str]:
    files = {node.name: read_live_files(Path(node.data_dir), "store/*.segment")
             for node in cluster.nodes("worker")}
    return [name for name in files if any(some_bytes in content for content in files[name].values())]


def test_only_the_slabs_that_are_lost_after_the_commit_are_sent_again(new_cluster: NewCluster,
                                                                      scratch: Path) -> None:
    cluster = new_cluster(settings={"defer_parity_from_n": 0, "low_rank_from_n": 0})
    system = system_of(scratch, ring(2400))  # four strips, so their homes are not all in one pair
    starts: dict[int, bytes] = {}

    def keep_slab(path: str, body: bytes) -> str:
        for slab in slabs_in([path]):
            starts.setdefault(slab, body[:256])
        return path

    with tapping(cluster, scratch) as tap, ThreadPoolExecutor() as thread:
        tap.redirect = keep_slab
        with held("job", "ordering"):
            submitted = thread.submit(tap.client.submit, system.a, system.b, id="job", coding="coded",
                                      method="low-rank", timeout=120)
            await_coordinator("job")
            wait_until(lambda: all(len(holders_of(cluster, start)) > 1 for start in starts.values()),
                       "the second copies")
            count, wiped = len(tap.parts), holders_of(cluster, starts[0])
            cluster.wipe(*wiped)
            kept = {slab for slab in starts if holders_of(cluster, starts[slab])}
        cluster.restart(*wiped)
        assert submitted.result().status().acknowledged
    sent_again = set(slabs_in(tap.parts[count:]))
    assert 0 in sent_again and kept and not sent_again & kept
    cluster.finish("job", system)


@pytest.mark.parametrize("order", ["kept", "lost"])
def test_a_matrix_that_is_gone_with_its_order_is_sent_again_in_any_layout(new_cluster: NewCluster,
                                                                          scratch: Path, order: str) -> None:
    cluster, a = new_cluster(workers=4, settings={"cache_retention_s": 1}), shuffled(ring())
    system, by_columns = system_of(scratch, a), system_of(scratch / "F", np.asfortranarray(a))
    slabs: list[bytes] = []
    hidden: list[str] = []

    def keep_slab(path: str, body: bytes) -> str:
        if "/slabs/" in path:
            slabs.append(body)
        return path

    def hide_cut(path: str, body: bytes) -> str:
        """As after a restore, which brings no copy of the cut."""
        if order == "kept" or "/cut?" not in path or body:
            return path
        hidden.append(path)
        return "/v1/jobs/none/cut"

    with tapping(cluster, scratch) as tap:
        tap.redirect = keep_slab
        Running(cluster.program, "factor", system.a, "--id=job", "--coding=coded", "--keep=1s", "--via=tap",
                config=tap.config).wait().checked()
    cluster.watch("job", lambda job: not job["matrix"]["stored"])
    wait_until(lambda: not any(holders_of(cluster, slab[:256]) for slab in slabs), "the slabs to be erased",
               every_s=0.5)
    cluster.restart(*cluster.workers())  # which remember the cut
    with tapping(cluster, scratch) as tap:
        tap.redirect = hide_cut
        Running(cluster.program, "factor", by_columns.a, "--id=job", "--via=tap",
                config=tap.config).wait().checked()
    assert slabs and bool(hidden) == (order == "lost")
    cluster.ask("solve", system.b, "-o", system.x, matrix_of="job")
    system.check()


def test_a_slab_that_a_worker_refuses_is_sent_again_without_coding(tap: Tap, scratch: Path) -> None:
    sizes: list[int] = []

    def spoil_its_first_sum(path: str, body: bytes) -> str:
        if "/slabs/1?" not in path:
            return path
        sizes.append(len(body))
        return re.sub(r"&sum=\w+", "&sum=" + "1" * 64, path) if len(sizes) == 1 else path

    tap.redirect = spoil_its_first_sum
    system = system_of(scratch, ring())
    np.save(system.x, tap.client.solve(system.a, system.b, coding="coded"))
    system.check()
    assert len(sizes) == 2 and sizes[1] > 1.5 * sizes[0]


@pytest.mark.parametrize("order", ["C", "F"])
def test_a_nan_is_named_and_leaves_the_id_free(cluster: Cluster, scratch: Path, order: str) -> None:
    a, job_id = ring(), new_id()
    a[1203, 17] = np.nan
    bad = system_of(scratch / "bad", np.asfortranarray(a) if order == "F" else a)
    reply = cluster.run("submit", bad.a, bad.b, id=job_id, coding="coded")
    assert reply.code == BAD_INPUT and "NaN at row 1203, column 17" in reply.stderr
    good = system_of(scratch, np.eye(80))
    cluster.solve(good, id=job_id, coding="coded")


@pytest.mark.parametrize("order", ["C", "F"])
def test_a_file_that_is_written_during_the_upload_is_refused(tap: Tap, scratch: Path, order: str) -> None:
    system = system_of(scratch, np.asfortranarray(ring()) if order == "F" else ring())

    def write_before_the_slabs(path: str, body: bytes) -> str:
        if "/cut?" in path:
            with system.a.open("r+b") as file:
                file.seek(-8, os.SEEK_END)
                file.write(bytes(8))
        return path

    tap.redirect = write_before_the_slabs
    with pytest.raises(farsolve.InvalidInput, match="changed while it was read"):
        tap.client.solve(system.a, system.b, coding="coded")
