"""Access that was ended stays ended, and a reader cannot keep another's numbers."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from by_hand import ByHand
from common import BAD_INPUT, MODELS, NOT_ALLOWED, TAKEN, UNAVAILABLE, NewCluster, new_id

from farsolve_lab import Cluster, Json, Reply, System, farsolve, holds, wait_until

N = 20
A, B = np.random.default_rng(0).standard_normal((N, N)) + N * np.eye(N), np.ones(N)


def new_user(cluster: Cluster, **options: object) -> tuple[str, Cluster]:
    return (name := new_id()), cluster.add_user(name, **options)


@pytest.fixture
def system(scratch: Path) -> System:
    return System.of(scratch, A, B)


def load_case(user: Cluster, system: System, lender: str, *words: object, **options: object) -> Reply:
    x = system.b.with_name("x.npy")
    return user.run("solve", system.b, *words, matrix_of=lender, output=x, **options)


def patch(user: Cluster, system: System, lender: str, job_id: str) -> None:
    np.save(indices := system.b.with_name("I.npy"), np.arange(N))
    load_case(user, system, lender, "--rows", indices, system.a, id=job_id).checked()


def test_a_wait_does_not_outlive_its_token_or_its_share(cluster: Cluster) -> None:
    (bob_name, bob), (cat_name, cat), (dan_name, dan) = (new_user(cluster) for _ in range(3))
    upload, via = ByHand(cluster, job_id := new_id(), N), cluster.workers()[0]
    cluster.ask("share", job_id, bob_name, cat_name, dan_name)
    with ThreadPoolExecutor(3) as pool:
        waits = [pool.submit(user.request, "GET", f"/v1/jobs/admin%2F{job_id}?wait_s=30", via=via)
                 for user in (bob, cat, dan)]
        upload.put_matrix(A)
        cluster.ask("user", "remove", bob_name, via=via)
        cluster.ask("unshare", job_id, cat_name)
        are_open = [not wait.done() for wait in waits]
        cluster.ask("cancel", job_id)
        for wait, is_open, status in zip(waits, are_open, (401, 403, 200)):
            assert wait.result().status == status or not is_open


def test_the_overviews_stop_showing_a_job_as_soon_as_it_is_unshared(cluster: Cluster, system: System) -> None:
    (name, bob), job_id, via = new_user(cluster), new_id(), cluster.workers()[0]
    cluster.solve(system, id=job_id)

    def shown() -> list[bool]:
        return [job_id.encode() in bob.request("GET", f"/v1/overview/jobs?find={job_id}", via=via).body,
                bob.request("GET", f"/v1/jobs/admin%2F{job_id}/overview", via=via).status == 200]

    for _ in range(2):
        cluster.ask("share", job_id, name)
        wait_until(lambda: all(shown()), "the share to show")
        cluster.ask("unshare", job_id, name)
        assert shown() == [False, False]


@pytest.mark.parametrize("right", ["share", "admin", "models"])
def test_a_request_that_may_be_late_gives_no_access_that_was_ended(cluster: Cluster, right: str) -> None:
    name, job_id = new_user(cluster)[0], new_id()
    ByHand(cluster, job_id, N)

    def set_right(to: bool, query: str = "") -> int:
        if right == "share":
            target = f"/v1/jobs/{job_id}/shares/{name}{query}"
            return cluster.request("PUT" if to else "DELETE", target).status
        return cluster.request("PUT", f"/v1/users/{name}{query}", {right: to}).status

    assert [set_right(to) for to in (True, True, False, True)] == [200, 200, 200, 409]
    subject = f"job={job_id}" if right == "share" else f"user={name}"
    version = cluster.request("GET", "/v1/version?" + subject)
    assert set_right(True, "?version=" + version.json["version"]) == set_right(False) == 200
    cluster.ask("delete", job_id)


def test_a_reader_cannot_pin_a_patch_that_lies_on_the_reader_s_matrix(cluster: Cluster,
                                                                      system: System) -> None:
    (ann_name, ann), (bob_name, bob) = new_user(cluster), new_user(cluster)
    ann.solve(system, id="base")
    ann.ask("share", "base", bob_name)
    patch(bob, system, f"{ann_name}/base", "his")
    bob.ask("share", "his", ann_name)
    assert load_case(ann, system, f"{bob_name}/his", keep="1h").code == NOT_ALLOWED
    load_case(ann, system, f"{bob_name}/his").checked()
    patch(ann, system, "base", "hers")
    load_case(ann, system, "hers", keep="1h").checked()


def test_a_chain_of_load_cases_lasts_just_as_long_as_its_share(cluster: Cluster, system: System) -> None:
    (ann_name, ann), (bob_name, bob) = new_user(cluster), new_user(cluster)
    ann.solve(system, id="base")
    load_case(ann, system, "base", id="wind").checked()
    ann.ask("share", "wind", bob_name)
    for lender, job_id in zip([f"{ann_name}/wind", "1", "2", "3"], "1234"):
        load_case(bob, system, lender, id=job_id).checked()
    ann.ask("unshare", "wind", bob_name)
    assert load_case(bob, system, "4").code == NOT_ALLOWED


def test_open_load_cases_keep_no_more_patches_than_the_quota(cluster: Cluster, system: System) -> None:
    ann = new_user(cluster, max_stored_gb=2.5 * A.nbytes / 1e9)[1]
    ann.solve(system, id="base")
    for job_id in "abc":
        patch(ann, system, "base", job_id)
    replies = [ann.request("PUT", f"/v1/jobs/{new_id()}", {"n": N, "matrix_of": job}) for job in "abac"]
    assert [reply.status for reply in replies[:3]] == [200] * 3
    assert "of stored patches" in replies[3].json.get("message", "")


def test_a_refused_model_gives_its_place_in_the_quota_back(cluster: Cluster, system: System,
                                                           scratch: Path) -> None:
    ann = new_user(cluster, models=True, max_jobs=1)[1]
    farsolve("example", "dam", 300, scratch / "dam", "--model").checked()
    refusal = ann.run("submit", system.b, model=MODELS / "dam", data=scratch / "dam/mesh.bin", id="dam")
    assert refusal.code == BAD_INPUT and "wrong length" in refusal.stderr
    ann.solve(system)


def test_without_a_quorum_there_is_no_partial_list(new_cluster: NewCluster, system: System) -> None:
    cluster = new_cluster(workers=4)
    cluster.solve(system, id="done")
    holds.hold("slow", "storing")
    cluster.submit(system, id="slow")
    holds.await_coordinator("slow")
    cluster.ask("status", "slow", via="worker1")
    cluster.pause(*cluster.voters())
    wait_until(lambda: not cluster.request("GET", "/v1/health", via="worker1").json["quorum"], "the outage")
    assert cluster.request("GET", "/v1/jobs", via="worker1").status == 503
    assert cluster.run("list", via="worker1", timeout=2).code == UNAVAILABLE
    assert cluster.ask("status", "slow", via="worker1")["state"] == "paused"
    cluster.resume(*cluster.voters())


def test_a_user_is_added_whole_or_not_at_all(cluster: Cluster) -> None:
    assert cluster.run("user", "add", name := new_id(), models=True, label="x" * 101).code == BAD_INPUT
    assert not cluster.add_user(name).ask("whoami")["models"]
    for name in (new_id() for _ in range(3)):
        rivals = [cluster.start("user", "add", name, models=models) for models in (False, True)]
        codes = [rival.wait().code for rival in rivals]
        assert sorted(codes) == [0, TAKEN]
        assert cluster.ask("token", "list", name)["models"] == (codes[1] == 0)


def test_nor_does_a_late_request_give_access_back_after_the_loss_of_the_voters(new_cluster: NewCluster,
                                                                               system: System) -> None:
    cluster = new_cluster(workers=4)
    cluster.add_user("bob", admin=True)
    cluster.solve(system, id="old")
    for words in "share old bob", "unshare old bob", "user set bob --no-admin":
        cluster.ask(*words.split())
    cluster.wipe(*cluster.voters())
    cluster.restart(*cluster.voters())
    wait_until(lambda: cluster.run("submit", system.a, system.b, id="new").code == 0, "a new generation")

    def put(path: str, body: Json | bytes = b"") -> object:
        return wait_until(lambda: (status := cluster.request("PUT", path, body).status) != 503 and status,
                          "an answer")

    assert put("/v1/jobs/old/shares/bob") == put("/v1/users/bob", {"admin": True}) == 409
    assert put("/v1/jobs/new/shares/bob") == 200
    assert put("/v1/users/cat", {"models": True}) == put("/v1/users/cat", {"admin": True}) == 200
    cluster.ask("share", "old", "bob")
