"""Room that an upload has claimed, and does not use."""

from common import Example, NewCluster

from farsolve_lab import wait_until


def test_an_abandoned_upload_gives_way_before_any_cache(new_cluster: NewCluster, example: Example) -> None:
    """The second upload fits the disks, but not beside the claim of the first, which has sent nothing."""
    cluster = new_cluster(workers=4, rtt_ms=0, settings={"upload_expiry_s": 4, "disk_mb": 900})
    system, other = example("random", 300), cluster.add_user("other")
    cluster.solve(system, id="cached")
    assert other.request("PUT", "/v1/jobs/abandoned", {"n": 11_600}).status == 200
    assert other.request("PUT", "/v1/jobs/clock", {"n": 2}).status == 200
    wait_until(lambda: other.request("GET", "/v1/jobs/clock").status == 404, "a later upload to expire")

    wait_until(lambda: cluster.request("PUT", "/v1/jobs/newcomer", {"n": 9000}).status == 200, "its room",
               every_s=0.5)
    load_case = cluster.run("solve", system.b, matrix_of="cached", output=system.x)
    assert load_case.code == 0, load_case.stderr
