"""Users on a real cluster: tokens, ids of their own, sharing, the admin's role, quotas and the audit log."""

import hashlib
import os
import secrets
import signal
import stat
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from common import NOT_ALLOWED, UNAVAILABLE, Example, NewCluster, read_live_files

from farsolve_lab import Cluster, Json, System, wait_until


def new_user(cluster: Cluster, **options: object) -> tuple[str, Cluster]:
    name = "u" + uuid.uuid4().hex[:8]
    return name, cluster.add_user(name, **options)


def test_only_health_is_served_without_a_good_token(cluster: Cluster) -> None:
    for token in ("", "nonsense", "fs_" + secrets.token_hex(32)):
        assert cluster.request("GET", "/v1/health", token=token).status == 200
        for method, path in ("GET", "/v1/cluster"), ("GET", "/v1/jobs"), ("PUT", "/v1/jobs/a"), ("GET", "/x"):
            reply = cluster.request(method, path, token=token)
            assert (reply.status, reply.headers["WWW-Authenticate"]) == (401, "Bearer")


def test_a_token_that_has_expired_says_so_and_only_an_admin_can_renew_it(cluster: Cluster) -> None:
    name, user = new_user(cluster, expires="0.1s")
    wait_until(lambda: user.run("whoami").code == NOT_ALLOWED, "the token to expire")
    [token] = cluster.ask("token", "list", name)["tokens"]
    assert token["expired"] and "EXPIRED" in cluster.run("token", "list", name).stdout
    refusal = user.run("list").stderr
    assert "the token expired on" in refusal and f"token renew {name} {token['id']}" in refusal

    renewal = "token", "renew", name, token["id"]
    [renewed] = cluster.ask(*renewal, expires="1d")["tokens"]
    assert renewed["expires_at_s"] >= token["created_at_s"] + 86_400
    assert user.ask("whoami")["tokens"] == [renewed]
    assert user.run(*renewal, expires="2d").code == NOT_ALLOWED
    assert [cluster.run(*renewal, expires=time).code for time in ("1h", "none", "7", "never")] == [2, 2, 2, 0]
    cluster.ask("token", "revoke", name, token["id"])
    assert cluster.run(*renewal, expires="never").code == NOT_ALLOWED


def test_a_token_is_stored_nowhere_but_in_a_private_client_file(cluster: Cluster) -> None:
    name, user = new_user(cluster)
    assert user.ask("whoami")["name"] == name
    assert stat.S_IMODE(user.config.stat().st_mode) == 0o600
    forms = [form for each in (cluster, user) for token in [each.token.encode()]
             for form in (token, token.hex().encode(), bytes.fromhex(token[3:].decode()))]
    patterns = ["nodes/*.toml", "logs/*", "data/*/control/*", "data/*/audit/*", "data/voter1/etcd/**/*.wal"]
    for pattern in patterns:
        assert wait_until(lambda: list(cluster.folder.glob(pattern)), pattern)
        for file, contents in read_live_files(cluster.folder, pattern).items():
            assert not any(form in contents for form in forms), file


def test_a_token_in_place_of_a_name_is_refused_and_reaches_no_voter(cluster: Cluster) -> None:
    name, user = new_user(cluster)
    token, harmless = user.token, "fs_" + secrets.token_hex(32)
    requests: list[tuple[str, str, bytes | Json]] = [
        ("PUT", f"/v1/jobs/{name}", {"n": 1, key: token}) for key in ("matrix_of", "user", "label")]
    requests.append(("POST", f"/v1/users/{name}/tokens", {"sha256": secrets.token_hex(32), "label": token}))
    for text in token, token.upper(), token[3:], "a" + token[3:], token + "a":
        requests += [("GET", f"/v1/version?{kind}={text}", b"") for kind in ("user", "job", "worker")]
        requests += [("GET", f"/v1/jobs/{text}", b""), ("PUT", f"/v1/jobs/{text}", {"n": 1}),
                     ("DELETE", f"/v1/users/{text}?version=0", b"")]
    replies = [cluster.request(*request) for request in requests]
    assert cluster.request("PUT", f"/v1/jobs/{harmless}", {"n": 1}).status == 200
    assert cluster.request("DELETE", f"/v1/jobs/{harmless}").status == 200

    def logs_with(text: str) -> list[Path]:
        logs = cluster.folder.glob("data/voter1/etcd/**/*.wal")
        return [log for log in logs if text.encode() in log.read_bytes().lower()]

    wait_until(lambda: logs_with(harmless), "the voter to log a later request")
    assert logs_with(token[3:]) == []
    assert {reply.status for reply in replies} == {400}


def test_a_new_user_does_not_inherit_the_rights_of_an_admin_without_tokens(cluster: Cluster) -> None:
    name = "half-made-admin"
    assert cluster.request("PUT", f"/v1/users/{name}", {"admin": True}).status == 200
    assert cluster.run("user", "add", name).code == 4
    assert cluster.ask("token", "list", name)["tokens"] == []
    token = cluster.ask("user", "add", name, "--no-admin")["token"]
    assert cluster.request("GET", "/v1/users", token=token).status == 403


def test_a_name_that_was_somebodys_is_given_to_no_newcomer(cluster: Cluster, example: Example) -> None:
    (owner, user), (idle, _) = new_user(cluster), new_user(cluster)
    user.solve(example("random", 60), id="model")
    cluster.ask("token", "revoke", owner, user.ask("whoami")["tokens"][0]["id"])
    assert cluster.run("user", "add", owner).code == 4
    for name in owner, idle:
        cluster.ask("user", "remove", name)
        again = cluster.run("user", "add", name)
        assert again.code == 4 and "was another user's" in again.stderr
        assert cluster.request("PUT", f"/v1/users/{name}", {"admin": False}).status == 409
        assert cluster.run("token", "add", name).code == NOT_ALLOWED
    assert cluster.status(f"{owner}/model")["state"] == "solved"


def test_a_token_without_its_prefix_is_not_in_the_audit_log(cluster: Cluster) -> None:
    name, user = new_user(cluster)
    digits = user.token[3:]
    assert cluster.request("PUT", f"/v1/jobs/{digits}", {"n": 1}).status == 400
    assert cluster.request("PUT", f"/v1/jobs/{name}", {"n": 1, "matrix_of": digits}).status == 400
    log = cluster.run("audit", json=True).checked().stdout
    assert f"PUT /v1/jobs/{name}" in log and digits not in log


def test_a_token_that_the_worker_does_not_know_is_not_in_the_audit_log(cluster: Cluster) -> None:
    name, digits = uuid.uuid4().hex, secrets.token_hex(32)
    assert cluster.request("PUT", f"/v1/jobs/{name}/{digits}", {"n": 1}, token=f"fs_{digits}").status == 401
    log = cluster.run("audit", json=True).checked().stdout
    assert f"PUT /v1/jobs/{name}" in log and digits not in log


def test_a_token_works_at_once_on_every_worker_and_so_does_its_revocation(cluster: Cluster) -> None:
    def answers(token: str) -> set[int]:
        return {cluster.request("GET", "/v1/jobs", token=token, via=via).status for via in cluster.workers()}

    name, user = new_user(cluster)
    second = cluster.ask("token", "add", name, label="laptop")
    assert answers(second["token"]) == {200}
    assert [token["label"] for token in user.ask("token", "list")["tokens"]] == ["", "laptop"]
    user.ask("token", "revoke", name, second["token_id"])
    assert (answers(second["token"]), answers(user.token)) == ({401}, {200})
    assert cluster.run("user", "add", name).code == 4
    cluster.ask("user", "remove", name)
    assert answers(user.token) == {401}
    assert user.run("list").code == cluster.run("user", "remove", name).code == NOT_ALLOWED


def test_no_file_of_a_node_revives_a_token_or_makes_it_the_first_admins(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4)
    tokens = {name: cluster.add_user(name).token for name in ("ann", "bob", "cat")}
    cluster.ask("token", "revoke", "ann", cluster.ask("user", "show", "ann")["tokens"][0]["id"])
    tokens["admin"] = "fs_" + 64 * "0"
    first = hashlib.sha256(cluster.token.encode()).hexdigest()
    named_by = dict(zip(tokens, cluster.workers()))
    cluster.ask("token", "add", "admin")  # any change, so that the first token outlives the files
    for name, worker in named_by.items():
        file = Path(cluster.node(worker).config)
        file.write_text(file.read_text().replace(first, hashlib.sha256(tokens[name].encode()).hexdigest()))
        cluster.restart(worker)
        cluster.ask("list", via=worker)

    def holder(name: str) -> object:
        return cluster.request("GET", "/v1/me", token=tokens[name], via=named_by[name]).json.get("name")

    assert [holder(name) for name in tokens] == [None, "bob", "cat", "admin"]
    via = named_by["ann"]
    cluster.ask("user", "remove", "bob", via=via)
    cluster.ask("token", "revoke", "cat", cluster.ask("user", "show", "cat")["tokens"][0]["id"], via=via)
    unlisted = hashlib.sha256(tokens["admin"].encode()).hexdigest()[:12]
    assert cluster.request("DELETE", f"/v1/users/admin/tokens/{unlisted}", via=via).status == 200
    wait_until(lambda: not any(map(holder, tokens)), "every token to be refused", timeout_s=30)


def test_a_users_own_revocation_does_not_succeed_in_vain(cluster: Cluster) -> None:
    (name, user), (_, other) = new_user(cluster), new_user(cluster)
    own, others = (hashlib.sha256(each.token.encode()).hexdigest() for each in (user, other))
    for mistake in own, own[:11], others[:12]:
        assert cluster.request("DELETE", f"/v1/users/{name}/tokens/{mistake}", token=user.token).status == 400
    for valid in 12 * "0", own[:12]:
        assert cluster.request("DELETE", f"/v1/users/{name}/tokens/{valid}", token=user.token).status == 200
    assert (user.run("list").code, other.run("list").code) == (NOT_ALLOWED, 0)


def test_two_users_solve_different_systems_under_one_id(cluster: Cluster, example: Example) -> None:
    (_, ann), (_, bob) = new_user(cluster), new_user(cluster)
    systems = {ann: example("random", 60, 1), bob: example("random", 60, 2)}
    for user, system in systems.items():
        user.submit(system, id="model")
    for user, system in systems.items():
        assert user.finish("model", system)["id"] == "model"
    bob.ask("delete", "model")
    ann.finish("model", systems[ann])
    assert [job["id"] for job in ann.run("list", json=True).json] == ["model"]
    assert bob.run("list", json=True).json == []


def test_another_user_s_job_looks_exactly_like_none(cluster: Cluster, example: Example) -> None:
    (name, ann), (_, bob) = new_user(cluster), new_user(cluster)
    system = example("random", 60)
    ann.solve(system, id="real")
    ann.request("PUT", "/v1/jobs/open", {"n": 60})
    ann.submit(system, id="gone")
    ann.ask("delete", "gone")

    def attempts(job: str) -> list[tuple[int, bytes]]:
        path, row = f"/v1/jobs/{name}%2F{job}", np.ones(60).tobytes()
        digest = hashlib.sha256(row).hexdigest()
        reuse = {"n": 60, "matrix_of": f"{name}/{job}", "rhs_parts": [digest]}
        replies = [bob.request(method, path + tail, {"n": 60}) for method, tail in [
            ("GET", ""), ("GET", "/parts"), ("GET", "/result"), ("GET", "/timeline"), ("GET", "/logs"),
            ("PUT", ""),
            ("GET", "/overview"),
            ("DELETE", ""), ("POST", "/cancel"), ("POST", "/commit"), ("PUT", "/shares/everyone")]]
        replies += [bob.request("PUT", f"{path}/rhs/0?n=60&sha256={digest}", row),
                    bob.request("PUT", "/v1/jobs/mine", reuse),
                    bob.request("POST", "/v1/jobs/mine/commit", reuse)]
        return [(reply.status, reply.body.replace(job.encode(), b"ID")) for reply in replies]

    assert {status for status, _ in attempts("none")} == {403}
    assert attempts("real") == attempts("open") == attempts("gone") == attempts("none")
    for job in "real", f"{name}/real":
        for words in ["status"], ["cancel"], ["delete"], ["submit", str(system.b), "--matrix-of"]:
            assert bob.run(*words, job).code == NOT_ALLOWED
    for path in "/v1/jobs", "/v1/overview/jobs", "/v1/overview/cluster", "/v1/cluster", "/metrics":
        reply = bob.request("GET", path)
        assert reply.status == 200 and name.encode() not in reply.body and b'real"' not in reply.body
    ann.finish("real", system)
    ann.ask("cancel", "open")


def test_the_digests_of_another_user_s_parts_give_nothing(cluster: Cluster, example: Example) -> None:
    (_, ann), (_, bob) = new_user(cluster), new_user(cluster)
    ann.solve(example("random", 60), id="model")
    parts = ann.request("GET", "/v1/jobs/model/parts").json["matrix"]
    b = np.ones(60).tobytes()
    digest = hashlib.sha256(b).hexdigest()
    assert parts and not bob.request("PUT", "/v1/jobs/model", {"n": 60}).json["resumed"]
    assert bob.request("GET", "/v1/jobs/model/parts").json == {"matrix": [], "rhs": []}
    assert bob.request("PUT", f"/v1/jobs/model/rhs/0?n=60&sha256={digest}", b).status == 200
    submission = {"n": 60, "matrix_parts": [part["sha256"] for part in parts], "rhs_parts": [digest]}
    assert bob.request("POST", "/v1/jobs/model/commit", submission).status == 422


def test_a_shared_job_can_be_read_and_reused_and_nothing_else(cluster: Cluster, example: Example) -> None:
    (ann_name, ann), (bob_name, bob), (_, cat) = (new_user(cluster) for _ in range(3))
    system, shared = example("random", 60), f"{ann_name}/model"
    case = System.of(system.folder / "case", np.load(system.a), np.ones(60))
    ann.solve(system, id="model")
    assert ann.run("share", "model", "nobody").code == 2
    assert ann.ask("share", "model", bob_name)["shared_with"] == [bob_name]
    assert [job["id"] for job in bob.run("list", json=True).json] == [shared]
    assert bob.finish(shared, system)["owner"] == ann_name
    assert bob.ask("submit", case.b, matrix_of=shared, id="case")["matrix_of"] == shared
    bob.finish("case", case)
    for words in ("cancel", shared), ("delete", shared), ("share", shared, "everyone"):
        assert bob.run(*words).code == NOT_ALLOWED
    assert cat.run("status", shared).code == ann.run("status", f"{bob_name}/case").code == NOT_ALLOWED

    ann.ask("unshare", "model", bob_name)
    assert bob.run("status", shared).code == bob.run("submit", case.b, matrix_of=shared).code == NOT_ALLOWED
    bob.ask("submit", case.b, matrix_of=shared, id="case")  # it was acknowledged, so repeating it is safe
    ann.ask("share", "model", "everyone")
    cat.finish(shared, system)
    ann.ask("delete", "model")


def test_only_an_admin_manages_workers_users_and_others_jobs(cluster: Cluster, example: Example) -> None:
    (name, ann), system = new_user(cluster), example("random", 60)
    for words in [("drain", "worker1"), ("remove", "worker1"), ("recover",), ("audit",), ("user", "list"),
                  ("user", "set", name, "--admin"), ("user", "show", "admin"), ("token", "add", name),
                  ("token", "revoke", "admin", "0"), ("submit", system.a, system.b, "--user", "admin")]:
        assert ann.run(*words).code == NOT_ALLOWED, words
    assert ann.solve(system, id="model")["user"] == name

    boss_name, boss = new_user(cluster, admin=True)
    assert cluster.ask("user", "set", boss_name, max_jobs=9)["admin"]
    assert f"{name}/model" in [job["id"] for job in boss.run("list", json=True).json]
    boss.finish(f"{name}/model", system)
    boss.ask("delete", f"{name}/model")
    assert ann.run("status", "model").code == NOT_ALLOWED
    cluster.ask("user", "set", boss_name, no_admin=True)
    assert boss.run("audit").code == NOT_ALLOWED


@pytest.mark.parametrize("quota", [{"max_jobs": 3}, {"max_stored_gb": 3.5 * 100 * 102 * 8 / 1e9}], ids=str)
def test_requests_through_all_workers_at_once_cannot_exceed_a_quota(cluster: Cluster, quota: Json) -> None:
    _, user = new_user(cluster, **quota)
    vias = 3 * cluster.workers()
    with ThreadPoolExecutor(len(vias)) as pool:
        replies = list(pool.map(lambda i: user.request("PUT", f"/v1/jobs/j{i}", {"n": 100}, via=vias[i]),
                                range(len(vias))))
    assert sorted(reply.status for reply in replies) == 3 * [200] + (len(vias) - 3) * [429]
    assert user.ask("whoami")["usage"] == {"stored_bytes": 3 * 100 * 102 * 8, "unfinished_jobs": 3}
    for job in user.run("list", json=True).json:
        user.ask("cancel", job["id"])
    assert user.request("PUT", "/v1/jobs/later", {"n": 100}).status == 200
    user.ask("cancel", "later")


def test_a_result_counts_against_the_quota_until_it_is_deleted(cluster: Cluster, example: Example) -> None:
    name, user = new_user(cluster, max_stored_gb=(60 * 62 * 8 + 100) / 1e9)
    system = example("random", 60)
    user.solve(system, id="first")
    assert user.ask("whoami")["usage"] == {"stored_bytes": 60 * 8, "unfinished_jobs": 0}
    refusal = user.run("submit", system.a, system.b, id="second")
    assert refusal.code == NOT_ALLOWED and "quota" in refusal.stderr
    user.ask("delete", "first")
    user.solve(system, id="second")
    cluster.ask("user", "set", name, max_stored_gb=0)
    user.solve(system, id="third")


def test_usage_adds_up_the_jobs_that_the_caller_may_see(cluster: Cluster, example: Example) -> None:
    (name, user), (_, stranger) = new_user(cluster), new_user(cluster)
    jobs = [user.solve(example("random", 60, seed=seed), id=f"job{seed}") for seed in (1, 2)]
    assert user.request("PUT", "/v1/jobs/open", {"n": 100}).status == 200
    user.ask("cancel", "open")
    (use,) = user.run("usage", since="1h", json=True).json
    assert (use["user"], use["jobs"], use["solved"]) == (name, 3, 2) and use["wan_bytes"] > 0
    assert 0 < use["worker_s"] == pytest.approx(sum(job["workers"] * job["seconds"]["solve"] for job in jobs))
    assert name in cluster.run("usage").stdout
    assert stranger.run("usage", json=True).json == user.run("usage", until="1h", json=True).json == []


def test_an_upload_cannot_hoard_parts_beyond_its_quota(cluster: Cluster) -> None:
    _, user = new_user(cluster, max_stored_gb=1e-6)
    assert user.request("PUT", "/v1/jobs/small", {"n": 1}).status == 200
    assert user.request("PUT", "/v1/jobs/small", {"n": 1000}).status == 429
    part = np.ones(1000).tobytes()
    path = f"/v1/jobs/small/rhs/0?n=1&rhs_count=1000&sha256={hashlib.sha256(part).hexdigest()}"
    assert user.request("PUT", path, part).status == 429
    assert user.status("small")["state"] == "cancelled"


def test_an_upload_cannot_hoard_tiny_parts_either(cluster: Cluster) -> None:
    _, user = new_user(cluster, max_stored_gb=1e-3)
    assert user.request("PUT", "/v1/jobs/crumbs", {"n": 1, "rhs_count": 5100}).status == 200

    def put(number: int) -> int:
        part = np.float64(number).tobytes()
        path = f"/v1/jobs/crumbs/rhs/0?n=1&sha256={hashlib.sha256(part).hexdigest()}"
        return user.request("PUT", path, part).status

    with ThreadPoolExecutor(32) as pool:
        assert any(429 in pool.map(put, range(first, first + 64)) for first in range(0, 1500, 64))
    assert user.status("crumbs")["state"] == "cancelled"


def test_a_quota_too_large_to_store_is_refused_and_users_can_still_be_removed(cluster: Cluster) -> None:
    name, user = new_user(cluster)
    assert cluster.run("user", "set", name, max_stored_gb=1e9).code == 2
    cluster.ask("user", "remove", name)
    assert user.run("list").code == NOT_ALLOWED


def test_the_host_s_other_accounts_cannot_enter_a_node_s_data(cluster: Cluster) -> None:
    for node in cluster.nodes():
        assert Path(node.read_config()["data_dir"]).stat().st_mode & stat.S_IRWXO == 0


def test_the_audit_log_says_who_did_what_at_any_worker(cluster: Cluster, example: Example) -> None:
    name, user = new_user(cluster)
    user.solve(example("random", 60), id="model", via="worker2")
    user.run("delete", "admin/model", via="worker5")
    entries = cluster.ask("audit", user=name, via="worker8")["entries"]
    assert [(each["request"], each["outcome"], each["worker"]) for each in entries] == [
        ("POST /v1/jobs/model/submit", "ok", "worker2"),
        ("GET /v1/jobs/model/result", "ok", "worker2"), ("DELETE /v1/jobs/admin/model", "denied", "worker5")]
    token_id = user.ask("whoami")["tokens"][0]["id"]
    assert {each["token_id"] for each in entries} == {token_id}
    cluster.ask("user", "remove", name)
    user.run("list")
    entries = cluster.ask("audit", limit=10_000)["entries"]
    assert ("", token_id, "unauthenticated") in [(e["user"], e["token_id"], e["outcome"]) for e in entries]
    assert f"DELETE /v1/users/{name}" in cluster.run("audit", user="admin").checked().stdout


def test_the_audit_log_outlasts_a_clean_stop_and_keeps_no_token(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4)
    name, user = new_user(cluster)
    user.request("DELETE", f"/v1/users/{name}/tokens/{user.token}")
    cluster.ask("user", "set", name, admin=True, via="worker2")
    cluster.stop("worker2")
    cluster.restart("worker2")
    cluster.run("may-stop", "worker3", wait=True, timeout=60).checked()
    entries = cluster.ask("audit", limit=1000)["entries"]
    assert any('"admin":true' in each["detail"] for each in entries)
    assert f"DELETE /v1/users/{name}/tokens/fs_(hidden)" in [each["request"] for each in entries]


def test_a_worker_that_is_stopped_right_after_a_request_has_logged_it(new_cluster: NewCluster) -> None:
    """The signal comes well before the routine flush."""
    cluster = new_cluster(workers=4)
    name, user = new_user(cluster)
    worker = next(node for node in cluster.nodes("worker") if node.name == "worker2")
    assert worker.pid
    assert user.request("GET", "/v1/users", via=worker.name).status == 403
    os.kill(worker.pid, signal.SIGTERM)
    cluster.stop(worker.name)  # which waits for its end, but would begin too late
    kept = "".join(file.read_text() for file in cluster.folder.glob(f"data/worker2/audit/{name}*"))
    assert "GET /v1/users" in kept


@pytest.mark.wan
def test_tokens_outlive_a_lost_quorum_and_the_loss_of_all_voters(new_cluster: NewCluster,
                                                                 example: Example) -> None:
    cluster, system = new_cluster(workers=4), example("random", 60)
    ann, bob, boss = cluster.add_user("ann"), cluster.add_user("bob"), cluster.add_user("boss", admin=True)
    for user in ann, bob:
        user.solve(system, id="model")

    def has_bobs_entry(worker: str) -> bool:
        logs = read_live_files(Path(cluster.node(worker).data_dir), "audit/*").values()
        return any(b'/submit"' in line and b'"bob"' in line for log in logs for line in log.splitlines())

    (lonely,) = cluster.workers("site1")
    cluster.cut("site1", keep_clients=True)
    wait_until(lambda: cluster.run("user", "remove", "bob").code != UNAVAILABLE, "the removal")
    wait_until(lambda: not cluster.request("GET", "/v1/health", via=lonely).json["quorum"], "the cut to tell")
    for user in ann, bob:
        assert user.request("GET", "/v1/jobs/model/result", via=lonely).status == 503
        assert user.request("DELETE", "/v1/jobs/model", via=lonely).status == 503
    cluster.heal()
    answers = wait_until(lambda: {bob.request("GET", "/v1/jobs/model", via=lonely).status} - {503}, "healing")
    assert answers == {401}
    wait_until(lambda: any(map(has_bobs_entry, set(cluster.workers()) - {lonely})), "the entry's copy")

    cluster.wipe(*cluster.voters(), lonely)
    cluster.restart(*cluster.workers())
    for via in lonely, cluster.workers()[-1]:
        assert ann.run("status", "model", via=via, timeout=3).code == UNAVAILABLE
    cluster.restart(*cluster.voters())
    order = ("recover", "--without", lonely, "--key", cluster.folder / "ca.key")
    assert wait_until(lambda: {boss.run(*order, via=lonely).code} - {UNAVAILABLE}, "the recovery") == {0}
    boss.ask("token", "renew", "ann", boss.ask("token", "list", "ann")["tokens"][0]["id"], expires="never")
    ann.finish("model", system)
    assert "revoked; ask an admin" in (refusal := bob.run("status", "model")).stderr
    assert refusal.code == NOT_ALLOWED
    assert boss.ask("audit", user="bob")["entries"][0]["request"] == "POST /v1/jobs/model/submit"


def test_the_audit_log_outlives_workers_that_are_retired_one_by_one(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=8, rtt_ms=2)
    cluster.add_user("mallory", admin=True, via="worker1")

    def holders() -> list[str]:
        return [node.name for node in cluster.nodes("worker")
                if any(b"mallory" in log for log in read_live_files(Path(node.data_dir), "audit/*").values())]

    def state(name: str) -> str:
        return next(node["state"] for node in cluster.ask("cluster")["nodes"] if node["name"] == name)

    wait_until(lambda: len(holders()) >= 2, "the copy")
    for name in holders():
        cluster.ask("drain", name)
        wait_until(lambda: state(name) == "drained", "the drain", every_s=1)
        cluster.stop(name)
        wait_until(lambda: state(name) == "down", "the stop", every_s=1)
        cluster.ask("remove", name)
    assert any("/users/mallory" in entry["request"] for entry in cluster.ask("audit")["entries"])


@pytest.mark.parametrize("in_capitals", [False, True])
def test_digits_that_are_presented_without_their_prefix_are_not_in_the_audit_log(cluster: Cluster,
                                                                                 in_capitals: bool) -> None:
    name, digits = uuid.uuid4().hex, secrets.token_hex(32)
    digits = digits.upper() if in_capitals else digits
    assert cluster.request("PUT", f"/v1/jobs/{name}/{digits}", {"n": 1}, token=digits).status == 401
    log = cluster.run("audit", json=True).checked().stdout
    assert f"PUT /v1/jobs/{name}" in log and digits not in log
