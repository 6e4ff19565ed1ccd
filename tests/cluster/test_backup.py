"""`backup` and `restore`: what comes back, what never does, and commands that are killed half-way."""

import copy
import shutil
import stat
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import test_computed as computed
from common import BAD_INPUT, NO_SUCH_JOB, NOT_ALLOWED, TAKEN, UNAVAILABLE, Example, NewCluster, new_id
from preloading import BUILT
from tap import Tap

from farsolve_lab import Cluster, System, holds, wait_until
from farsolve_lab.command import Running, farsolve, program


@contextmanager
def stuck(cluster: Cluster, folder: Path, at: Callable[[str], bool], *words: object) -> Iterator[Running]:
    """Starts the command. Its requests pass but for those `at` which it sticks until the block ends."""
    reached, go_on = threading.Event(), threading.Event()

    def stick(path: str, body: bytes) -> str:
        if at(path):
            reached.set()
            go_on.wait()
        return path

    tap = Tap(cluster, folder)
    tap.redirect = stick
    threading.Thread(target=tap.serve_forever, daemon=True).start()
    tapped = copy.copy(cluster)
    tapped.config = tap.config
    command = tapped.start(*words, via="tap", json=True)
    try:
        wait_until(lambda: reached.is_set() or command.done, "the command to get half-way")
        assert not command.done, command.wait()
        yield command
        go_on.set()
        wait_until(lambda: command.done, "the command to end")
    finally:
        go_on.set()
        command.kill()
        tap.shutdown()


def block_of(kind: str, job_id: str, part: int) -> Callable[[str], bool]:
    return lambda path: f"/blocks/{kind}.{job_id.encode().hex()}" in path and f"/{part}?" in path


def x_of(user: Cluster, job_id: str, folder: Path) -> bytes:
    user.ask("result", job_id, "-o", folder / "again.npy")
    return (folder / "again.npy").read_bytes()


def test_every_kind_of_job_comes_back_in_an_empty_cluster_though_both_commands_are_killed(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    old, folder = new_cluster(workers=4, rtt_ms=0), scratch / "backup"
    ended, pinned, raw, coded = (example("dam", n, seed=n) for n in (90, 120, 300, 600))
    alice, _ = old.add_user("alice", admin=True), old.add_user("bob")
    old.ask("user", "remove", "bob")
    old.add_user("carol")
    alice.solve(ended, id="ended")
    alice.ask("share", "ended", "carol")
    old.solve(pinned, id="pinned", keep="1h")
    old.solve(ended, id="deleted")
    old.ask("delete", "deleted")
    a = np.load(raw.a)
    a[5] *= 2
    patched = System.of(scratch / "patched", a, np.load(raw.b))
    np.save(scratch / "I.npy", [5]), np.save(scratch / "R.npy", a[[5]])
    unfinished = {"raw": raw, "coded": coded, "patched": patched}
    old.solve(raw, id="base")
    for job_id in (*unfinished, "model"):
        holds.hold(job_id, "loading")

    def submit_the_unfinished(cluster: Cluster) -> None:
        cluster.submit(raw, id="raw")
        cluster.submit(coded, id="coded", coding="coded")
        cluster.ask("submit", "--rows", scratch / "I.npy", scratch / "R.npy", raw.b, matrix_of="base",
                    id="patched")
        assert computed.commit(cluster, "model", "100 real").status == 200

    submit_the_unfinished(old)

    with stuck(old, scratch, block_of("matrix", "raw", 7), "backup", folder, "--pinned") as first:
        assert old.run("backup", folder).code == TAKEN
        first.kill()
    assert not folder.exists()
    assert farsolve("restore", scratch / "backup.partial", check=True).code == BAD_INPUT
    saved = old.ask("backup", folder, pinned=True)
    assert [saved[key] for key in ("users", "results", "unfinished", "pinned", "deleted")] == [3, 3, 4, 1, 1]
    assert not (scratch / "backup.partial").exists()
    assert all(stat.S_IMODE(path.stat().st_mode) & 0o77 == 0 for path in (folder, *folder.iterdir()))
    old.solve(ended, id="later")
    x = x_of(alice, "ended", scratch)
    old.down()
    holds.release_all()

    new = new_cluster(workers=5, rtt_ms=0)
    with stuck(new, scratch, block_of("matrix", "coded", 0), "restore", folder) as first:
        first.kill()
    assert new.run("status", "coded").code == NO_SUCH_JOB
    assert new.status("pinned")["state"] == "solved"
    report = new.run("restore", folder).checked().stdout
    assert "cancels it: coded, model, patched, raw\n" in report
    assert "NAME`: alice, carol\n" in report and "ids from after that are unknown" in report
    again = new.ask("restore", folder)
    assert (again["added"], again["known"], again["conflicts"]) == (0, 7, [])

    # All that it has confirmed outlives the voters and a minority of the workers.
    struck = new.voters()
    new.wipe(*struck)
    new.restart(*struck)
    wait_until(lambda: new.run("status", "pinned", timeout=5).code == 0, "the cluster to serve")
    new.kill(*new.workers()[-2:])
    assert {new.status(job_id)["pause"]["cause"] for job_id in (*unfinished, "model")} == {"restored"}
    new.ask("backup", scratch / "read")  # which needs all their input, before the repeats could mend it
    submit_the_unfinished(new)
    for job_id, system in unfinished.items():
        new.finish(job_id, system)
    computed.check(new, "model", computed.matrix(100), computed.own_rhs(100))
    assert new.status("coded")["matrix"]["coded"] and new.status("pinned")["matrix"]["pinned"]
    new.ask("solve", pinned.b, "-o", pinned.x, matrix_of="pinned")
    pinned.check()
    assert new.run("status", "later").code == NO_SUCH_JOB
    assert new.run("submit", raw.a, raw.b, id="deleted").code == TAKEN

    users = {user["name"]: user for user in new.request("GET", "/v1/users").json["users"]}
    assert users.keys() == {"admin", "alice", "carol"}
    assert not users["alice"]["tokens"] and not users["alice"]["admin"]
    assert new.request("GET", "/v1/me", token=alice.token).status == 401
    assert new.run("user", "add", "bob", output=scratch / "bob.toml").code == TAKEN
    alice = copy.copy(new)
    alice.config = scratch / "alice.toml"
    new.ask("token", "add", "alice", output=alice.config)
    assert x_of(alice, "ended", scratch) == x
    job = alice.status("ended")
    assert not job["shared_with"] and not job["matrix"]["stored"]


def test_a_restore_only_adds(new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster, early, late = new_cluster(workers=4, rtt_ms=0), scratch / "early", scratch / "late"
    system, other = example("dam", 100), example("dam", 100, seed=2)
    ids = ("ends", "cancelled", "deleted", "taken", "open")
    cluster.add_user("dave")
    for job_id in ids:
        holds.hold(job_id, "loading")
        cluster.submit(system, id=job_id)
    assert cluster.ask("backup", early)["unfinished"] == len(ids)

    # A job that is deleted under the backup's hands is saved as deleted.
    def asks_for_its_matrix(path: str) -> bool:
        return "/v1/backup/matrix?id=deleted" in path

    with stuck(cluster, scratch, asks_for_its_matrix, "backup", scratch / "during") as during:
        cluster.ask("delete", "deleted")
    assert [during.wait().checked().json[key] for key in ("unfinished", "deleted")] == [len(ids) - 1, 1]
    cluster.run("cancel", "cancelled")
    cluster.ask("user", "remove", "dave")
    holds.release_all()
    results = {name: cluster.finish(name, system)["result_sha256"] for name in ("ends", "taken", "open")}
    outcome = cluster.ask("restore", early)
    assert [outcome[key] for key in ("added", "known", "deleted", "added_users")] == [0, 4, 1, []]
    assert cluster.status("ends")["result_sha256"] == results["ends"]
    assert cluster.status("cancelled")["state"] == "cancelled"
    assert cluster.run("status", "deleted").code == NO_SUCH_JOB
    cluster.ask("backup", late)
    cluster.down()

    new = new_cluster(workers=4, rtt_ms=0)
    own = new.solve(other, id="taken")["result_sha256"]
    assert new.request("PUT", "/v1/jobs/open", {"n": 100}).status == 200
    refused = new.run("restore", early, json=True)
    assert refused.code == TAKEN and refused.json["left_out"] == ["open"]
    assert refused.json["awaiting_owners"] == ["cancelled", "deleted", "ends"]
    new.finish(refused.json["conflicts"][0]["kept_as"], system)
    new.ask("delete", "cancelled")

    # The later backup gives a job that waits its first result, and deletes what was deleted.
    outcome = new.run("restore", late, json=True).json
    assert (outcome["added"], outcome["deleted"]) == (1, 1) and outcome["deleted_now"] == ["deleted"]
    assert new.finish("ends", system)["result_sha256"] == results["ends"]
    assert new.finish("taken", other)["result_sha256"] == own
    assert new.finish(outcome["conflicts"][0]["kept_as"], system)["result_sha256"] == results["taken"]
    assert new.run("status", "deleted").code == new.run("status", "cancelled").code == NO_SUCH_JOB


def test_an_id_that_names_another_matrix_after_a_restore_neither_answers_for_the_first_nor_lends_it(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    first, revised, folder = example("dam", 100), example("dam", 100, seed=2), scratch / "backup"
    np.save(scratch / "I.npy", [3]), np.save(scratch / "R.npy", 2 * np.load(first.a)[[3]])
    jobs: dict[str, list[object]] = {"case": [], "patch": ["--rows", scratch / "I.npy", scratch / "R.npy"]}

    def codes(user: Cluster, lender: str) -> list[int]:
        return [user.run("solve", *words, first.b, "-o", first.x, matrix_of=lender, id=job_id).code
                for job_id, words in jobs.items()]

    def with_dam(system: System) -> tuple[Cluster, Cluster, Cluster]:
        cluster = new_cluster(workers=3, rtt_ms=0)
        alice, bob = cluster.add_user("alice"), cluster.add_user("bob")
        alice.solve(system, id="dam", keep="1h")
        alice.ask("share", "dam", "bob")
        return cluster, alice, bob

    old, alice, bob = with_dam(first)
    assert codes(alice, "dam") == codes(bob, "alice/dam") == [0, 0]
    alice.ask("unshare", "dam", "bob")
    old.ask("backup", folder, pinned=True)
    read = f"GET /v1/backup/blocks/result.{b'alice/dam'.hex()}"
    wait_until(lambda: read in old.run("audit", user="admin").stdout, "the reading of x to be audited")
    alice.ask("delete", "dam")
    assert codes(alice, "dam") == codes(bob, "alice/dam") == [0, 0]
    old.down()

    new, alice, bob = with_dam(revised)
    new.ask("restore", folder)
    assert codes(alice, "dam") == codes(bob, "alice/dam") == [TAKEN, TAKEN]
    assert bob.run("solve", first.b, "-o", first.x, matrix_of="case").code == NOT_ALLOWED
    assert [job["id"] for job in alice.ask("list", matrix_of="dam")] == ["dam"]
    alice.ask("delete", "dam")
    assert codes(alice, "dam") == [TAKEN, TAKEN]


def test_two_backups_bring_back_the_jobs_and_spent_ids_of_a_user_who_was_removed_between_them(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    old, system = new_cluster(workers=3, rtt_ms=0), example("dam", 90)
    ann, bob = old.add_user("ann"), old.add_user("bob")
    ann.solve(system, id="first")
    old.ask("backup", scratch / "weekly")
    cat = old.add_user("cat")
    for user in (ann, bob, cat):
        user.solve(system, id="later")
    for user in (old, ann):
        user.solve(system, id="spent")
        user.ask("delete", "spent")
    for name in ("ann", "bob", "cat"):
        old.ask("user", "remove", name)
    old.ask("backup", scratch / "daily")
    old.down()

    new = new_cluster(workers=3, rtt_ms=0)
    new.ask("restore", scratch / "weekly")
    new.add_user("cat")
    assert new.request("PUT", "/v1/jobs/spent", {"n": 90}).status == 200
    restored = new.run("restore", scratch / "daily", json=True)
    assert restored.code == TAKEN and restored.json["left_out"] == ["spent"]
    assert [conflict["id"] for conflict in restored.json["conflicts"]] == ["cat/later"]
    assert {user["name"] for user in new.ask("user", "list")} == {"admin", "cat"}
    assert new.status("ann/later")["state"] == new.status("bob/later")["state"] == "solved"
    assert new.ask("backup", scratch / "again")["deleted"] == 1


def test_a_removed_user_who_was_given_a_token_between_two_restores_keeps_her_jobs_and_spent_ids(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    system, lost = example("dam", 60), new_cluster(workers=3, sites=3, rtt_ms=0)
    alice = lost.add_user("alice")
    lost.ask("backup", scratch / "weekly", pinned=True)
    alice.solve(system, id="later"), alice.solve(system, id="spent")
    alice.ask("delete", "spent")
    lost.ask("user", "remove", "alice")
    lost.ask("backup", scratch / "daily")
    lost.down()

    cluster = new_cluster(workers=3, sites=3, rtt_ms=0)
    cluster.ask("restore", scratch / "weekly")
    cluster.ask("token", "add", "alice", output=scratch / "alice.toml")
    outcome = cluster.ask("restore", scratch / "daily")
    assert (outcome["conflicts"], outcome["removed_users"]) == ([], ["alice"])
    assert cluster.ask("backup", scratch / "after")["deleted"] == 1
    assert cluster.status("alice/later")["state"] == "solved"
    assert Running(program(), "list", config=scratch / "alice.toml").wait().code == NOT_ALLOWED


def test_a_restored_job_that_had_not_ended_waits_for_its_owner(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    old = new_cluster(workers=3, rtt_ms=0)
    holds.hold("dam", "loading")
    system, other = example("dam", 90), example("dam", 90, seed=2)
    old.submit(system, id="dam")
    old.ask("backup", scratch / "backup")
    old.down()
    holds.release_all()
    new = new_cluster(workers=3, rtt_ms=0)
    new.ask("restore", scratch / "backup")
    new.solve(other, id="later")
    assert new.run("submit", other.a, other.b, id="dam").code == TAKEN
    assert new.status("dam")["state"] == "paused"
    new.solve(system, id="dam")


def test_a_repeated_load_case_needs_the_scales_that_it_had(cluster: Cluster, example: Example) -> None:
    system, (plain, scaled, stated, inherited) = example("dam", 50), (new_id() for _ in range(4))
    np.save(scales := system.folder / "scales.npy", 2.0 ** (np.arange(50) % 5))

    def code(lender: str, job_id: str, *words: object) -> int:
        return cluster.run("solve", system.b, "-o", system.x, *words, matrix_of=lender, id=job_id).code

    cluster.solve(system, id=plain)
    cluster.solve(system, id=scaled, scales=scales)
    assert code(plain, stated, "--scales", scales) == code(scaled, inherited) == 0
    assert code(plain, stated) == code(plain, inherited) == TAKEN
    cluster.ask("delete", scaled)
    assert code(plain, stated, "--scales", scales) == code(scaled, inherited) == 0


def test_a_backup_goes_to_a_share_that_shows_another_owner(new_cluster: NewCluster, scratch: Path) -> None:
    cluster = new_cluster(workers=3, rtt_ms=0)
    (scratch / "repeated.partial").mkdir()
    for name in ("new", "repeated"):
        Running("env", f"LD_PRELOAD={BUILT / 'other_owner.so'}", program(), "backup", scratch / name,
                config=cluster.config).wait().checked()
    assert {path.name for path in scratch.glob("[nr]e[wp]*")} == {"new", "repeated"}


def test_a_result_that_is_lost_fails_a_backup_and_comes_back_from_one(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster, system = new_cluster(workers=3, rtt_ms=0), example("dam", 100)
    cluster.solve(system, id="lost")
    cluster.ask("backup", scratch / "before")
    cluster.wipe(*cluster.workers())
    cluster.restart(*cluster.workers())
    wait_until(lambda: cluster.run("solve", system.a, system.b, "-o", system.x, id="next").code == 0,
               "the cluster to serve")
    failed = cluster.run("backup", scratch / "after")
    assert failed.code == UNAVAILABLE and "job lost" in failed.stderr and not list(scratch.glob("after*"))
    assert cluster.ask("restore", scratch / "before")["known"] == 1
    system.x.unlink()
    cluster.finish("lost", system)


def test_strangers_and_bad_folders_are_refused(new_cluster: NewCluster, example: Example,
                                               scratch: Path) -> None:
    cluster, folder = new_cluster(workers=3, rtt_ms=0), scratch / "backup"
    cluster.solve(example("dam", 50), id="job")
    cluster.ask("backup", f"{folder}/")
    user = cluster.add_user("u" + new_id()[:8])
    assert user.run("backup", scratch / "theirs").code == user.run("restore", folder).code == NOT_ALLOWED
    assert not list(scratch.glob("theirs*"))
    block = f"/v1/backup/blocks/result.{b'job'.hex()}/0?name={64 * '0'}"
    routes = [("GET", "/v1/backup/matrix?id=job"), ("GET", block), ("PUT", block),
              *((method, f"/v1/backup/{what}") for method in ("GET", "POST") for what in ("users", "jobs"))]
    for method, path in routes:
        assert user.request(method, path).status == 403
    for method, path in (("PUT", block), ("PUT", block.replace("result", "record")),
                         ("POST", "/v1/backup/jobs"), ("POST", "/v1/backup/users")):
        assert cluster.request(method, path, b"\xff").status == 400

    (scratch / "other.partial").mkdir()
    (scratch / "other.partial/notes").touch()
    for wrong in (folder, scratch / "no/such", scratch / "other", ""):
        assert cluster.run("backup", wrong).code == BAD_INPUT
    assert (scratch / "other.partial/notes").exists()
    for wrong in (scratch / "absent", scratch):
        assert cluster.run("restore", wrong).code == BAD_INPUT

    assert farsolve("restore", folder, check=True).code == 0
    cluster.ask("delete", "job")
    for name in ("index", "blocks"):
        whole = (folder / name).read_bytes()
        for damaged in (whole[:-1], whole[:99] + bytes([whole[99] ^ 1]) + whole[100:]):
            shutil.copytree(folder, scratch / "damaged", dirs_exist_ok=True)
            (scratch / "damaged" / name).write_bytes(damaged)
            refused = cluster.run("restore", scratch / "damaged")
            assert refused.code == BAD_INPUT and "is damaged" in refused.stderr
