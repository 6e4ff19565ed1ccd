"""`farsolve estimate`. How near its times are is for the benchmarks to say."""

from contextlib import suppress
from pathlib import Path

from common import Example, NewCluster

from farsolve_lab import Cluster, issued, program, wait_until


def stored_bytes(cluster: Cluster) -> int:
    size = 0
    for file in cluster.folder.glob("data/worker*/**/*.segment"):
        with suppress(FileNotFoundError):  # collected since it was listed
            size += file.stat().st_size
    return size


def test_a_new_cluster_is_measured_once_and_then_learns_from_its_jobs(
        new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(workers=8, settings={"disk_mb": 400})
    together = [cluster.start("estimate", 2000, json=True, via=worker) for worker in ("worker1", "worker8")]
    first, second = (command.wait().checked().json for command in together)
    assert len({each["basis"]["rehearsal"]["fp64_flops_per_s"] for each in (first, second)}) == 1
    assert first["fits"] and first["seconds"]["queued"] == 0 and first["basis"]["jobs"] == 0
    wait_until(lambda: stored_bytes(cluster) == 0, "the calibration's blocks to be collected")

    cluster.solve(example("random", 2000), precision="fp64")
    looks = [0]
    wait_until(lambda: looks.append(stored_bytes(cluster)) or looks[-1] == looks[-2]
               and 0.7 * looks[-1] < first["disk"]["bytes"] < 1.5 * looks[-1],
               "the disks to settle near the estimate", every_s=1)
    assert cluster.ask("estimate", 2000)["basis"]["jobs"] == 1


def test_it_agrees_with_the_service_on_what_fits(cluster: Cluster) -> None:
    estimate = cluster.ask("estimate", 2_000_000)
    refusal = cluster.request("PUT", "/v1/jobs/too-large", {"n": 2_000_000})
    assert not estimate["fits"] and estimate["reason"] == refusal.json["message"]
    assert "NO: the job is too large" in cluster.run("estimate", 2_000_000).checked().stdout
    assert cluster.run("estimate", 0).code == 2


def test_a_busy_cluster_is_not_measured_and_the_wait_is_told(
        new_cluster: NewCluster, example: Example) -> None:
    cluster = new_cluster(workers=4, settings={"max_running_jobs": 1})
    slow = example("random", 1500)
    for job_id in ("one", "two"):
        cluster.submit(slow, id=job_id, panel_width=1)
    estimate = cluster.ask("estimate", 1000)
    assert estimate["basis"]["rehearsal"] is None
    assert sum(estimate["queue"].values()) == 2 and estimate["seconds"]["queued"] > 0


def test_a_job_that_fits_only_compressed_is_solved_if_it_compresses_and_else_fails_plainly(
        new_cluster: NewCluster, example: Example) -> None:
    n, cluster = 8500, new_cluster(workers=8, settings={"memory_mb": 425})
    assert "only if the matrix compresses" in cluster.run("estimate", n).checked().stdout
    dam, random = example("dam", n), example("random", n)
    for system, method in (dam, "dense"), (random, "auto"):
        refusal = cluster.run("submit", system.a, system.b, id="refused", method=method)
        assert refusal.code == 2 and "too large" in refusal.stderr
        assert cluster.run("status", "refused").code == 5
    cluster.ask("upload", random.a, id="rows", n=n, run=issued("rows"))
    cluster.ask("commit", "rows", random.b, run=issued("rows"))
    failure = cluster.run("wait", "rows", json=True)
    assert failure.code == 1 and "does not compress" in failure.json["reason"]
    assert cluster.solve(dam)["attempts"][-1]["method"] == "low-rank"


def test_a_model_is_priced_without_its_matrix(cluster: Cluster, scratch: Path) -> None:
    (data := scratch / "data").write_text("30000 complex")
    model = cluster.ask("estimate", model=program().parent / "wayward", data=data)
    stored = cluster.ask("estimate", 30000, dtype="complex128")
    assert (model["n"], model["dtype"]) == (30000, "complex128")
    assert 100 * model["input_bytes"] < stored["input_bytes"]
    cheap, dear = (cluster.request("GET", f"/v1/estimate?n=30000&ns_per_entry={ns}").json for ns in (1, 1000))
    assert 3 * cheap["methods"]["low-rank"]["solve_s"] < dear["methods"]["low-rank"]["solve_s"]
    assert cluster.run("estimate").code == 2
