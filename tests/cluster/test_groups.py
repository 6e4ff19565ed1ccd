"""Groups of jobs, and the filters of `list`."""

import numpy as np
from common import BAD_INPUT, NO_SUCH_JOB, UNAVAILABLE, new_id

from farsolve_lab import holds


def ids(user, **filters):
    return [job["id"] for job in user.ask("list", **filters)]


def test_a_group_is_awaited_fetched_cancelled_and_deleted_as_one(cluster, example, scratch):
    system, group, first, second, other = example("random", 60), new_id(), new_id(), new_id(), new_id()
    cluster.solve(system, id=first, group=group)
    cluster.solve(system, id=other)
    assert cluster.ask("wait", group=group)["solved"] == 1
    with holds.held(second, "publishing"):
        cluster.ask("submit", system.b, matrix_of=first, id=second, group=group)
        assert cluster.run("result", group=group, output=scratch / "out").code == UNAVAILABLE
        states = [job["state"] for job in cluster.ask("cancel", group=group)["jobs"]]
    assert states == ["solved", "cancelled"]
    assert [file.name for file in (scratch / "out").iterdir()] == [f"{first}.npy"]
    assert np.array_equal(np.load(scratch / f"out/{first}.npy"), np.load(system.x))
    assert cluster.run("wait", group=group).code == 1

    assert [job["id"] for job in cluster.ask("delete", group=group)["jobs"]] == [first, second]
    assert cluster.run("status", first).code == cluster.run("wait", group=group).code == NO_SUCH_JOB
    for words in ["--group", ""], ["--group", "admin/"], ["--group", "a b"], [], [other, "--group", group]:
        assert cluster.run("delete", *words).code == BAD_INPUT
    assert cluster.status(other)["state"] == "solved"


def test_a_group_is_its_owners_and_lists_are_filtered(cluster, example):
    system, group, name = example("random", 40), new_id(), new_id()
    ann, bob = cluster.add_user(name), cluster.add_user(new_id())
    ann.solve(system, id="first", group=group, label="north pier, 50% & more")
    ann.submit(system, id="second", label="south pier")
    ann.ask("submit", system.b, matrix_of="first", id="third", group=group)

    assert ids(ann, group=group) == ids(ann, matrix_of="third") == ["first", "third"]
    assert ids(ann, label="pier") == ["first", "second"] and ids(ann, label="% &", group=group) == ["first"]
    assert len(ids(ann, since="1d", until="2999-01-01")) == len(ids(ann, since="2001-02-03T04:05")) == 3
    assert ids(ann, until="1d") == ids(ann, since="2999-01-01") == []
    assert ann.run("list", since="yesterday").code == BAD_INPUT

    assert ids(cluster, group=group) == ids(bob, group=f"{name}/{group}") == []
    assert bob.run("delete", group=f"{name}/{group}").code == NO_SUCH_JOB
    assert bob.run("list", matrix_of=f"{name}/first").code == NO_SUCH_JOB
    assert cluster.run("delete", group=group).code == NO_SUCH_JOB
    cluster.ask("delete", group=f"{name}/{group}")
    assert ids(ann) == ["second"]
