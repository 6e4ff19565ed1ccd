"""A stored matrix as its users see it: status, --keep, the quota, and who may use it."""

import time
import uuid

import c_library as c
import numpy as np
import pytest
from common import NOT_ALLOWED, Example

from farsolve_lab import Cluster, issued

DAY_S = 86400


def new_users(cluster: Cluster, count: int, **options: object) -> list[tuple[str, Cluster]]:
    names = ["m" + uuid.uuid4().hex[:8] for _ in range(count)]
    return [(name, cluster.add_user(name, **options)) for name in names]


def test_status_says_whether_the_matrix_is_stored_and_until_when(cluster: Cluster, example: Example) -> None:
    (_, user), = new_users(cluster, 1)
    system = example("random", 100)
    for job, options, days in ("cached", {}, 1), ("pinned", {"keep": "7d"}, 7):
        matrix = user.solve(system, id=job, **options)["matrix"]
        assert matrix == {"stored": True, "pinned": job == "pinned", "coded": False,
                          "raw_bytes": 80_000, "sent_bytes": 80_000, "stored_bytes": 80_000,
                          "kept_until_s": pytest.approx(time.time() + days * DAY_S, abs=300)}
        assert "stored until" in user.run("status", job).stdout

    user.solve(system, id="freed", keep="none")
    assert user.status("freed")["matrix"].items() >= {
        "stored": False, "pinned": False, "kept_until_s": None}.items()
    assert "no longer stored" in user.run("status", "freed").stdout
    refusal = user.run("submit", system.b, matrix_of="freed")
    assert refusal.code == 5 and "submit it again with A.npy" in refusal.stderr
    assert {job["id"]: job["matrix"]["stored"] for job in user.run("list", json=True).json} == {
        "cached": True, "pinned": True, "freed": False}


def test_a_load_case_on_an_upload_that_broke_off_is_told_to_send_the_matrix(
        cluster: Cluster, example: Example) -> None:
    (_, user), = new_users(cluster, 1)
    system = example("random", 100)
    user.ask("upload", system.a, id="broken", n=100, share="0/2", run=issued("broken", "first"))
    for command in "status", "cancel":
        assert not (user.ask(command, "broken")["matrix"] or {}).get("stored")
        refusal = user.run("submit", system.b, matrix_of="broken", id="case")
        assert refusal.code == 5 and "submit it again with A.npy" in refusal.stderr
    user.solve(system, id="case")


@pytest.mark.parametrize("keep", ["7", "-1d", "forever", ""])
def test_a_bad_time_to_keep_is_refused(cluster: Cluster, example: Example, keep: str) -> None:
    system = example("random", 100)
    refusal = cluster.run("submit", system.a, system.b, "--keep", keep)
    assert refusal.code == 2 and "keep is none, or a time" in refusal.stderr


def test_a_kept_matrix_counts_against_the_quota(cluster: Cluster, example: Example) -> None:
    (_, user), = new_users(cluster, 1, max_stored_gb=0.00012)
    system = example("random", 100)
    user.solve(system, id="cached")
    user.solve(system, id="pinned", keep="7d")
    user.ask("solve", system.b, "-o", system.x, matrix_of="pinned", id="again", keep="8d")
    for words in [system.a, system.b], [system.b, "--matrix-of", "cached", "--keep", "1d"]:
        refusal = user.run("submit", *words)
        assert refusal.code == NOT_ALLOWED and "quota" in refusal.stderr
    assert {job["state"] for job in user.run("list", json=True).json} == {"solved"}
    for job in "pinned", "again":
        user.ask("delete", job)
    user.solve(system)


def test_so_do_the_loads_that_are_kept_with_scales(cluster: Cluster, example: Example) -> None:
    (_, user), = new_users(cluster, 1, max_stored_gb=0.003)
    system = example("random", 100)
    np.save(system.b, np.ones((100, 1000)))  # 0.8 MB, and so is x
    np.save(scales := system.b.with_name("scales.npy"), np.ones(100))
    user.solve(system, id="scaled", scales=scales)
    refusal = user.run("submit", system.a, system.b)
    assert refusal.code == NOT_ALLOWED and "take 1.60 MB" in refusal.stderr
    user.ask("delete", "scaled")
    user.solve(system)


def test_a_load_case_tells_nothing_of_the_entries_of_another_users_matrix(
        cluster: Cluster, example: Example, monkeypatch: pytest.MonkeyPatch) -> None:
    (owner_name, owner), (reader_name, reader) = new_users(cluster, 2)
    system = example("random", 100)
    owner.solve(system, id="first")
    owner.ask("share", "first", reader_name)
    reader.ask("solve", system.b, "-o", system.x, matrix_of=f"{owner_name}/first", id="mine")
    owner.ask("unshare", "first", reader_name)
    monkeypatch.setenv("FARSOLVE_CONFIG", str(reader.config))
    for factor in 2, 1:
        job = c.Job("mine", 100, c.REAL)
        job.put(0, 0, factor * np.load(system.a)[:1, :1])
        with pytest.raises(c.Refusal, match="other rows"):
            job.result(np.load(system.x))


@pytest.mark.parametrize("ending", ["unshare", "delete"])
@pytest.mark.parametrize("lent", ["first", "case"])
def test_the_owner_of_a_matrix_decides_at_each_use(cluster: Cluster, example: Example, ending: str,
                                                   lent: str) -> None:
    (owner_name, owner), (reader_name, reader), (third_name, third) = new_users(cluster, 3)
    system = example("random", 100)
    owner.solve(system, id="first")
    owner.ask("submit", system.b, matrix_of="first", id="case")
    owner.ask("submit", system.b, matrix_of="first", id="pin", keep="1h")
    owner.ask("share", lent, reader_name)
    shared = f"{owner_name}/{lent}"

    reader.ask("submit", system.b, matrix_of=shared, id="mine")
    reader.ask("submit", system.b, matrix_of="mine", id="next")
    assert reader.run("submit", system.b, matrix_of=shared, keep="1d").code == NOT_ALLOWED
    assert "uploading" not in {job["state"] for job in reader.run("list", json=True).json}
    reader.ask("share", "mine", third_name)
    assert third.run("submit", system.b, matrix_of=f"{reader_name}/mine").code == NOT_ALLOWED

    owner.ask(ending, lent, *[reader_name][:ending == "unshare"])
    for job in shared, "mine", "next":
        assert reader.run("submit", system.b, matrix_of=job).code == NOT_ALLOWED
    reader.ask("submit", system.b, matrix_of="mine", id="next")
    reader.finish("next", system)
