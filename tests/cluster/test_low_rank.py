"""The low-rank method on real clusters, without faults. numpy checks every x."""

import itertools
import re
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from common import BAD_INPUT, Example, NewCluster, wait_until_it_serves
from preloading import BUILT
from scipy.linalg import block_diag, hadamard

from farsolve_lab import Cluster, Json, System, holds, wait_until
from farsolve_lab.gallery import Reference, Trial, catalogue
from farsolve_lab.system import EPSILON, Array

LARGE = 4000  # from here on, --method auto tries low rank
SMALL = 2000  # the same on the `eager` cluster
FAMILIES = {family.name: family for family in catalogue()}


@pytest.fixture(scope="module")
def eager(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("low-rank") / "cluster") as cluster:
        yield cluster.up(workers=8, rtt_ms=2, settings={"low_rank_from_n": SMALL})


def rungs(job: Json) -> list[tuple[str, str, str]]:
    """Whether FP32's products are split depends on the processor, and test_precision.py checks that."""
    return [(each["method"], each["precision"].replace("bf16x3", "fp32"), each["outcome"])
            for each in job["attempts"]]


def only_attempt(job: Json) -> Json:
    assert rungs(job) == [("low-rank", "fp32", "solved")]
    attempt: Json = job["attempts"][0]
    return attempt


def random_like(b: Array, *shape: int) -> Array:
    parts = np.random.default_rng(2).standard_normal((2, *shape)) * np.abs(b).max()
    return parts[0] + 1j * parts[1] if np.iscomplexobj(b) else parts[0]


@pytest.mark.parametrize("name", ["dam", "bridge", "helmholtz"])
@pytest.mark.essential
def test_a_model_in_any_order_is_solved_from_factors_a_fraction_of_its_size(
        cluster: Cluster, example: Example, name: str) -> None:
    system, random = example(name, LARGE), np.random.default_rng(1)
    rows, columns = random.permutation(LARGE), random.permutation(LARGE)
    a = np.load(system.a)[np.ix_(rows, columns)]
    System.of(system.folder, a, np.load(system.b)[rows])
    job = cluster.solve(system)
    cluster.ask("delete", job["id"])
    attempt = only_attempt(job)
    assert system.errors().componentwise < 1e-14
    # Without an order that compresses, the factors would take a quarter of A's bytes even at 16 bits.
    assert attempt["factor_bytes"] < 0.16 * a.nbytes and 3 <= attempt["passes"] <= 9
    assert 1e-4 < attempt["tolerance"] <= 1e-3 and job["growth"] < 10


def test_a_random_matrix_goes_dense_at_once(cluster: Cluster, example: Example) -> None:
    job = cluster.solve(example("random", LARGE))
    assert rungs(job) == [("dense", "fp32", "solved")]
    assert "does not compress" in cluster.run("logs", job["id"]).stdout
    cluster.ask("delete", job["id"])


@pytest.mark.parametrize("noise, method", [(5e-3, "low-rank"), (1e-1, "dense")])
def test_noise_in_the_entries_loosens_the_tolerance_or_sends_a_model_dense_at_once(
        cluster: Cluster, example: Example, scratch: Path, noise: float, method: str) -> None:
    model = example("conductors", LARGE)
    a = np.load(model.a) * np.random.default_rng(1).normal(1, noise, (LARGE, LARGE))
    noisy = System.of(scratch / "noisy", a, np.load(model.b))
    job = cluster.solve(noisy)
    cluster.ask("delete", job["id"])
    assert rungs(job) == [(method, "fp32", "solved")] and noisy.check()


@pytest.mark.parametrize("name", ["footings", "penalty-ties", "contact-springs"])
def test_a_model_with_constraints_stays_compressed_and_serves_more_loads(
        eager: Cluster, example: Example, scratch: Path, name: str) -> None:
    model = example(name, SMALL)
    first = eager.solve(model, method="low-rank")
    assert rungs(first) == [("low-rank", "fp32", "solved")] and model.check().componentwise < 1e-14
    again = eager.ask("solve", model.b, matrix_of=first["id"], output=model.x)
    assert only_attempt(again)["reused_factors"] and model.check().componentwise < 1e-14
    case = System.of(scratch / "transposed", np.load(model.a).T, np.load(model.b))
    turned = eager.ask("solve", case.b, matrix_of=first["id"], output=case.x, transpose=True)
    # The transpose is judged in its own equilibration, in which the footings' condition calls for FP64.
    assert case.check() and (name == "footings" or only_attempt(turned)["reused_factors"])


@pytest.mark.parametrize("name", ["dam", "helmholtz"])
def test_the_factors_serve_many_load_cases_and_the_transposed_system(
        eager: Cluster, example: Example, scratch: Path, name: str) -> None:
    model = example(name, SMALL)
    a, b = np.load(model.a), np.load(model.b)
    many = System.of(scratch / "many", a, random_like(b, SMALL, 300))
    first = eager.solve(many, method="low-rank")
    assert not only_attempt(first)["reused_factors"] and many.errors().componentwise < 1e-14

    for matrix, transpose, conjugate in [(a, False, False), (a.T, True, False), (a.conj().T, True, True)]:
        case = System.of(scratch / "case", matrix, matrix @ random_like(b, SMALL, 5))
        job = eager.ask("solve", case.b, matrix_of=first["id"], output=case.x, transpose=transpose,
                        conjugate=conjugate)
        assert only_attempt(job)["reused_factors"] and case.check().componentwise < 1e-14

    job = eager.ask("solve", model.b, matrix_of=first["id"], output=model.x, method="dense")
    assert rungs(job) == [("dense", "fp32", "solved")] and model.check()


def test_a_transposed_system_is_factored_in_low_rank_form_too(eager: Cluster, example: Example,
                                                              scratch: Path) -> None:
    model = example("bridge", SMALL)
    adjoint = System.of(scratch / "adjoint", np.load(model.a).T, np.load(model.b))
    only_attempt(eager.ask("solve", model.a, model.b, transpose=True, output=adjoint.x))
    assert adjoint.check().componentwise < 1e-14


@pytest.mark.parametrize("name, n, tile, most_growth", [
    ("clustered-pivots", 1000, 64, 2), ("strided-pivots", 1000, 64, 2),
    # No smaller d is needed. The trap is sprung by a slice that drops rows, and a dense tile proposes all.
    ("tournament-trap", 4099, 128, 1000)])
def test_the_tournament_finds_pivots_outside_the_diagonal_tile(
        eager: Cluster, example: Example, name: str, n: int, tile: int, most_growth: float) -> None:
    job = eager.solve(example(name, n), method="low-rank", panel_width=tile)
    eager.ask("delete", job["id"])
    assert only_attempt(job)["panel_width"] == tile and job["steps"] >= n / tile
    assert job["growth"] < most_growth and job["max_multiplier"] < 100


def test_a_job_that_allows_only_low_rank_narrows_its_tiles_and_then_fails_instead_of_going_dense(
        eager: Cluster, example: Example) -> None:
    system = example("wilkinson", 200)
    reply = eager.run("solve", system.a, system.b, "-o", system.x, json=True, method="low-rank",
                      panel_width=128)
    attempts = reply.json["attempts"]
    assert reply.code == 1 and "allow the dense method" in reply.json["reason"] and not system.x.exists()
    assert {attempt["method"] for attempt in attempts} == {"low-rank"}
    assert [(attempt["panel_width"], attempt["outcome"]) for attempt in attempts[:2]] == [(128, "growth"),
                                                                                          (32, "growth")]
    assert eager.run("submit", system.a, system.b, method="low-rank", precision="fp64").code == BAD_INPUT


def test_narrower_tiles_solve_what_grew_in_wide_ones(eager: Cluster, scratch: Path) -> None:
    """Wilkinson's matrix doubles its last column at each step. Narrow clusters cut that chain."""
    order = 64
    wilkinson = np.eye(order) - 0.99 * np.tri(order, k=-1)
    wilkinson[:-1, -1] = np.linspace(0.5, 1, order - 1)
    a = block_diag(*8 * [wilkinson])
    job = eager.solve(System.of(scratch, a, a @ random_like(a, len(a))), method="low-rank", panel_width=order)
    tried = [(each["method"], each["panel_width"], each["outcome"]) for each in job["attempts"]]
    assert [tried[0], tried[-1]] == [("low-rank", order, "growth"), ("low-rank", order // 4, "solved")]
    # A few of the random probes stall on the first narrow factors, and call for a tighter tolerance.
    assert tried[1:-1] in ([], [("low-rank", order // 4, "too_rough")])


def smooth_kernel(folder: Path, *diagonal: float) -> System:
    """It compresses well, and its inverse hangs on just what is dropped."""
    random = np.random.default_rng(1)
    points = random.random((SMALL, 2)) @ [1, 1j]
    a = np.exp(-20 * np.abs(points[:, None] - points) ** 2) + np.diag(np.resize(diagonal, SMALL))
    return System.of(folder, a, random.standard_normal(SMALL))


def test_pivots_under_the_tolerance_end_the_attempt_before_any_pass(eager: Cluster, scratch: Path) -> None:
    job = eager.solve(smooth_kernel(scratch, 1e-3))
    assert rungs(job) == [("low-rank", "fp32", "inaccurate"), ("dense", "fp32", "solved")]
    assert job["attempts"][0]["passes"] == 0 and "first panel" in job["attempts"][0]["detail"]


def test_a_matrix_that_compresses_and_does_not_converge_goes_dense_by_itself(
        eager: Cluster, scratch: Path) -> None:
    job = eager.solve(smooth_kernel(scratch, 1, 1e-4))  # enough of the pivots are sound
    *rough, dense = job["attempts"]
    assert rough and all(each["method"] == "low-rank" and each["passes"] > 0 for each in rough)
    assert (dense["method"], dense["precision"], dense["outcome"]) == ("dense", "fp32", "solved")


def test_a_matrix_that_only_looks_compressible_is_given_up_after_its_sketches(
        new_cluster: NewCluster, scratch: Path) -> None:
    n = 7500
    places = np.linspace(0, 1, n)
    a = 1 / (1 + n * np.abs(places[:, None] - places))
    noisy = (places < 0.49) | (places > 0.68)  # the sample begins at the middle, or soon after
    a[noisy] += np.random.default_rng(1).standard_normal((noisy.sum(), n)) / n
    cluster = new_cluster(workers=4, rtt_ms=0, settings={"sketch_from_n": 0})
    job = cluster.solve(System.of(scratch, a, np.ones(n)), panel_width=310)
    assert rungs(job) == [("low-rank", "fp32", "incompressible"), ("dense", "fp32", "solved")]
    assert "sketches" in job["attempts"][0]["detail"]


def with_growing_ranks(scratch: Path, rank: int) -> System:
    """Each tile has a low rank of its own, so every step adds to the ranks of all that remain."""
    tile, blocks, random = 64, 160, np.random.default_rng(1)
    left, right = random.standard_normal((2, blocks, blocks, tile, rank))
    tiles = np.einsum("ijpr,ijqr->ipjq", left, right, order="C")
    for i in range(blocks):  # so that the ordering keeps these tiles
        tiles[i, :, i] = 30 * hadamard(tile)
    a = tiles.reshape(blocks * tile, -1)
    return System.of(scratch, a, np.ones(len(a)))


@pytest.mark.parametrize("threads, outcome", [(8, "out_of_memory"), (1, "incompressible")])
def test_factors_that_outgrow_their_memory_or_their_time_make_way_for_the_dense_method(
        new_cluster: NewCluster, scratch: Path, threads: int, outcome: str) -> None:
    # About the least memory with which the job is admitted. One worker has room for the compressed A.
    settings = {"memory_mb": 415, "ring_size": 1, "threads": threads}
    cluster = new_cluster(workers=16, rtt_ms=0, settings=settings)
    job = cluster.solve(with_growing_ranks(scratch, 4), panel_width=64)
    assert rungs(job) == [("low-rank", "fp32", outcome), ("dense", "fp32", "solved")]
    assert outcome == "out_of_memory" or re.match(r"by step 1?\d,", job["attempts"][0]["detail"])


def test_a_job_that_fits_only_compressed_stays_low_rank_however_slow_that_is(new_cluster: NewCluster,
                                                                             scratch: Path) -> None:
    cluster = new_cluster(workers=12, rtt_ms=0, settings={"memory_mb": 432, "ring_size": 2, "threads": 1})
    job = cluster.solve(with_growing_ranks(scratch, 3), panel_width=64)
    assert rungs(job) == [("low-rank", "fp32", "solved")]


def test_a_floating_body_gets_its_verdict_from_the_low_rank_factors(cluster: Cluster,
                                                                    example: Example) -> None:
    system = example("unsupported-balanced", LARGE)
    reply = cluster.run("solve", system.a, system.b, "-o", system.x, json=True)
    cluster.ask("delete", reply.json["id"])
    assert rungs(reply.json) == [("low-rank", "fp32", "singular")] and reply.code == 1
    assert "unknowns that move most" in reply.json["reason"] and not system.x.exists()


@pytest.mark.wan
def test_a_suspicion_is_told_at_once_while_fp64_decides(cluster: Cluster, example: Example) -> None:
    system = example("springs-1e-14", LARGE)
    holds.hold("suspect", "refining")
    cluster.submit(system, id="suspect", panel_width=64)
    waiting = cluster.start("wait", "suspect")
    holds.hold_next_attempt("suspect")
    job = cluster.watch("suspect", lambda job: len(job["attempts"]) > 1)
    assert rungs(job) == [("low-rank", "fp32", "ill_conditioned"), ("dense", "fp64", "running")]
    assert re.match("The model may be free to move.*unknowns that move most", job["warning"])

    wait_until(lambda: "may be free to move" in waiting.said(), "the warning")
    holds.release("suspect")
    assert waiting.wait().code == 1
    job = cluster.watch("suspect", lambda job: job["state"] == "failed")
    assert "rule of 1%" in job["reason"] and "may be free" not in job["warning"]
    cluster.ask("delete", "suspect")


@pytest.mark.parametrize("name", ["dam", "thin-walled", "helmholtz"])
def test_the_condition_and_the_forward_error_are_near_the_true_ones(
        eager: Cluster, example: Example, scratch: Path, name: str) -> None:
    """The matrix is equilibrated first, so that the service's own scaling changes its condition little."""
    a = np.load(example(name, SMALL).a)
    for _ in range(10):
        a /= np.sqrt(np.abs(a).max(axis=1, keepdims=True) * np.abs(a).max(axis=0, keepdims=True))
    system = System.of(scratch / "scaled", a, a @ random_like(a, SMALL))
    job = eager.solve(system, method="low-rank")
    only_attempt(job)
    assert 0.2 < job["condition_estimate"] / np.linalg.cond(a, 1) < 5

    x = np.load(system.x)
    residual = np.load(system.b) - a.astype(np.result_type(a, np.longdouble)) @ x
    error = np.abs(np.linalg.solve(a, residual.astype(a.dtype))).max() / np.abs(x).max()
    # The estimate is a worst case. So is Skeel's bound, whereas the error is a matter of luck.
    terms = np.abs(a) @ np.abs(x) + np.abs(np.load(system.b))
    worst = EPSILON * (np.abs(np.linalg.inv(a)) @ terms).max() / np.abs(x).max()
    assert error / 2 <= job["forward_error_estimate"] <= (32 if name == "dam" else 12) * worst


@pytest.mark.parametrize("name", [
    "thin-walled", "unsupported-unbalanced", "unsupported-noisy", "springs-1e-14", "penalty-supports",
    "conductors", "antennas", "complex-springs-1e-10", "permutation", "tridiagonal", "arrow", "foster",
    "hilbert", "parter", "lehmer"])
def test_a_family_that_compresses_keeps_the_verdict_of_the_dense_method(eager: Cluster, example: Example,
                                                                        name: str) -> None:
    system = example(name, SMALL)
    reference = Reference.of(system)
    auto, dense = (Trial.run(eager, FAMILIES[name], system, reference, "auto", 128, method)
                   for method in ("auto", "dense"))
    assert auto.job["attempts"][0]["method"] == "low-rank" and not auto.complaints(), auto
    assert (auto.job["state"], bool(auto.job["warning"])) == (dense.job["state"], bool(dense.job["warning"]))


def test_the_report_the_story_and_the_metrics_name_the_method(new_cluster: NewCluster,
                                                              example: Example) -> None:
    cluster, system = new_cluster(rtt_ms=2), example("dam", SMALL)
    report = cluster.run("solve", system.a, system.b, "-o", system.x, id="dam", method="low-rank",
                         panel_width=100).checked().stdout
    attempt = only_attempt(cluster.status("dam"))
    size, passes = f"{attempt['factor_bytes'] / 1e6:.1f} MB", f"{attempt['passes']} passes over A"
    tolerance = f"tolerance {attempt['tolerance']:g}"
    assert attempt["twins"] and f"low-rank, {tolerance}, panel width 100: solved" in report
    assert re.search(f"factors +{size}, .*% of the size of A, held twice; refined in {passes}", report)
    assert re.search(f"(?s)low rank at {tolerance}.*ordering.*compressing.*factoring.*holds it twice.*"
                     f"refining.*Solved.*{size} of low-rank factors and {passes}",
                     cluster.run("logs", "dam").stdout)
    metrics = cluster.request("GET", "/metrics").body.decode()
    assert 'farsolve_recent_attempts{method="low-rank",outcome="solved"} 1\n' in metrics
    assert 'farsolve_recent_attempts{method="dense",outcome="solved"} 0\n' in metrics
    assert f"farsolve_recent_passes {attempt['passes']}\n" in metrics


@pytest.mark.wan
def test_a_running_job_says_what_it_is_doing_and_its_bar_never_falls(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster, system = new_cluster(settings={"twins": 0}), example("dam", SMALL)
    # The disks turn slow after the ordering.
    cluster.restart(*cluster.workers(), environment={
        "LD_PRELOAD": BUILT / "hanging_calls.so", "HANG_IN": "slow data", "HANG_WHILE": scratch / "slow"})
    for worker in cluster.workers():
        wait_until_it_serves(cluster, worker)
    wait_until(lambda: all(node["state"] == "live" for node in cluster.ask("cluster")["nodes"]), "all nodes")
    cluster.shape(rtt_ms=250)
    # The job waits at each of these points until a watcher has been told of it.
    stops: list[tuple[int | str, str]] = [
        ("ordering", "loading: ordering"), (1, "factoring: step [1-9]"),
        ("second-pass", "refining: pass [2-9]")]
    moving_on = threading.Lock()
    holds.hold("dam", stops[0][0])
    cluster.submit(system, id="dam", method="low-rank", panel_width=64)
    looks: list[tuple[float, float, Json]] = []  # when asked, when answered, and the status

    def watch(delay_s: float) -> Json:
        time.sleep(delay_s)
        asked_at = time.monotonic()

        def has_ended(job: Json) -> bool:
            nonlocal asked_at
            looks.append((asked_at, time.monotonic(), job))
            asked_at = time.monotonic()
            if job["phase"] == "factoring" or job["activity"].startswith("compressing"):
                (scratch / "slow").touch()
            with moving_on:
                if stops and re.match(stops[0][1], f"{job['phase']}: {job['activity']}"):
                    del stops[0]
                    holds.hold("dam", stops[0][0]) if stops else holds.release("dam")
            return bool(job["state"] == "solved")

        return cluster.watch("dam", has_ended)

    # One status takes as long as a whole phase, so eight watchers take turns.
    with ThreadPoolExecutor(8) as threads:
        ends = list(threads.map(watch, [0.25 * k for k in range(8)]))
    assert not any(job["attempts"][0]["twins"] for job in ends)
    seen = [job for _, _, job in looks]
    told = "\n".join(f"{job['phase']}: {job['activity']}" for job in seen)
    assert re.search("(?s)loading: (ordering|compressing).*factoring: step [1-9].*refining: pass [2-9]", told)
    for (_, answered_at, earlier), (asked_at, _, later) in itertools.permutations(looks, 2):
        assert asked_at < answered_at or earlier["time_fraction"] <= later["time_fraction"]
    assert max(job["time_fraction"] for job in seen if job["phase"] == "loading") < 0.5


@pytest.mark.parametrize("name", ["dam", "helmholtz"])
def test_sketches_give_as_good_factors_as_whole_rows(cluster: Cluster, new_cluster: NewCluster,
                                                     example: Example, name: str) -> None:
    system = example(name, LARGE)
    jobs = [each.solve(system) for each in (cluster, new_cluster(settings={"sketch_from_n": 0}))]
    cluster.ask("delete", jobs[0]["id"])
    whole, sketched = map(only_attempt, jobs)
    assert sketched["factor_bytes"] != whole["factor_bytes"]
    assert sketched["factor_bytes"] < 1.03 * whole["factor_bytes"]
    assert sketched["passes"] <= whole["passes"] + 1 and system.errors().componentwise < 1e-14
