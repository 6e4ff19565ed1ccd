"""Sending models from every client, the right to do so, and sweeps."""

import os
import subprocess
from hashlib import sha256

import farsolve
import numpy as np
import pytest
from common import BAD_INPUT, MODELS, NOT_ALLOWED, ROOT, TAKEN, WAYWARD, new_id

from farsolve_lab import holds, program, wait_until


def answer(n, parameter, b=None, imaginary=0):
    """See tests/models/wayward.c."""
    i = np.arange(n)[:, None]
    a = (4 + parameter) * np.eye(n) + 1 / (1 + (i - i.T)**2 + i / n) + imaginary * (i - i.T) / n**2
    return pytest.approx(np.linalg.solve(a, 1 + np.arange(n) % 7 if b is None else b), rel=1e-9)


def data_of(scratch, text):
    (scratch / "data").write_text(text)
    return scratch / "data"


def sweep_options(scratch, parameters, group, text="50 real"):
    np.save(scratch / "parameters.npy", parameters)
    return dict(model=WAYWARD, data=data_of(scratch, text), parameters=scratch / "parameters.npy",
                group=group, output=scratch / "out")


def results(scratch):
    return [np.load(file) for file in sorted((scratch / "out").glob("*.npy"))]


def test_a_real_b_goes_with_a_complex_model_and_an_id_with_one_parameter(cluster, scratch):
    b = np.arange(100.0).reshape(50, 2)
    np.save(scratch / "b.npy", b)
    options = dict(model=WAYWARD, data=data_of(scratch, "50 complex"), id=new_id(), output=scratch / "x.npy")
    for _ in range(2):
        cluster.ask("solve", scratch / "b.npy", parameter=-0.5, **options)
        assert np.load(scratch / "x.npy") == answer(50, -0.5, b, 1j)
    assert cluster.run("solve", scratch / "b.npy", parameter=1, **options).code == TAKEN
    assert cluster.run("solve", **options | {"output": scratch / "data"}).code == BAD_INPUT


def test_the_examples_agree_in_both_languages_and_with_the_generated_dam(cluster, scratch):
    cluster.ask("example", "dam", 302, scratch, model=True)

    def solve(name):
        cluster.ask("solve", model=MODELS / name, data=scratch / "mesh.bin", parameter=3,
                    output=scratch / "x.npy")
        return np.load(scratch / "x.npy")

    for name in "dam", "dam-fortran":
        solve(name)
        assert cluster.ask("example", "dam", 302, check=scratch / "x.npy")["passed"]
    assert solve("elastodynamics") == pytest.approx(solve("elastodynamics-fortran"), rel=1e-5, abs=0)


def test_only_users_whom_an_admin_allows_send_models(cluster, scratch):
    name = new_id()
    user, options = cluster.add_user(name), dict(model=WAYWARD, data=data_of(scratch, "20 real"))
    refused = user.run("submit", **options)
    assert refused.code == NOT_ALLOWED and f"user set {name} --models" in refused.stderr
    assert user.run("user", "set", name, models=True).code == NOT_ALLOWED
    assert user.request("PUT", "/v1/jobs/plain", {"n": 20, "run": "one"}).status == 200
    model = {"program_bytes": 1, "parts": ["0" * 64]}
    assert user.request("POST", "/v1/jobs/plain/commit", {"model": model}).status == 403
    user.ask("delete", "plain")

    assert cluster.ask("user", "set", name, models=True)["models"]
    assert user.ask("solve", output=scratch / "x.npy", **options)["n"] == 20
    assert not cluster.ask("user", "set", name, no_models=True)["models"]
    assert user.run("submit", **options).code == NOT_ALLOWED


def test_a_repeated_sweep_keeps_just_the_results_whose_input_is_the_same(cluster, scratch):
    group = new_id()

    def sweep(parameters, n):
        jobs = cluster.ask("sweep", **sweep_options(scratch, parameters, group, f"{n} real"))["jobs"]
        assert results(scratch) == [answer(n, parameter) for parameter in parameters]
        return [job["id"] for job in jobs]

    first = sweep([1, 2, 3, 3], 50)
    assert sweep([1, 2, 3, 3], 50) == first
    second = sweep([2, 2.5, 3], 50)
    assert second[::2] == first[1:3] and second[1] not in first
    assert sweep([2], 51)[0] not in second
    assert len(cluster.ask("delete", group=group)["jobs"]) == 6
    assert sweep([2], 51) == [None]
    os.truncate(scratch / "out/x-0000.npy", 300)
    assert sweep([2], 51)[0].endswith("-2")


def test_a_sweep_goes_on_after_its_client_is_killed_and_its_jobs_are_cancelled(cluster, scratch):
    group, user = new_id(), cluster.add_user(new_id(), models=True, max_jobs=1)
    options = sweep_options(scratch, [1, 2, 3], group)
    ids = [job["id"] for job in cluster.ask("sweep", **options | {"output": scratch / "rehearsal"})["jobs"]]
    with holds.held(ids[1], "publishing"):
        client = user.start("sweep", **sweep_options(scratch, [1, 2], group))  # the second waits for room
        holds.await_coordinator(ids[1])
        wait_until(lambda: results(scratch), "the first result")
        client.kill()
        assert results(scratch) == [answer(50, 1)]
        user.ask("cancel", group=group)
    options = sweep_options(scratch, [1, 2, 3], group)
    assert [job["id"] for job in user.ask("sweep", **options)["jobs"]] == [ids[0], ids[1] + "-2", ids[2]]
    assert results(scratch) == [answer(50, parameter) for parameter in (1, 2, 3)]


def test_a_sweep_completes_the_upload_with_which_its_killed_client_filled_the_quota(cluster, scratch):
    group, user = new_id(), cluster.add_user(new_id(), models=True, max_jobs=1)
    options = sweep_options(scratch, [1, 2], group)
    ids = [job["id"] for job in cluster.ask("sweep", **options | {"output": scratch / "rehearsal"})["jobs"]]
    file = WAYWARD.read_bytes() + b"50 real"
    model = dict(program_bytes=len(file) - 7, data_bytes=7, parts=[sha256(file).hexdigest()], parameter=2)
    assert user.request("PUT", f"/v1/jobs/{ids[1]}", dict(model=model, run="", group=group)).status == 200
    assert [job["id"] for job in user.ask("sweep", **options)["jobs"]] == ids
    assert results(scratch) == [answer(50, 1), answer(50, 2)]


@pytest.mark.parametrize("in_group", [False, True])
def test_a_sweep_waits_while_another_job_fills_the_quota(cluster, scratch, in_group):
    group, user = new_id(), cluster.add_user(new_id(), models=True, max_jobs=1)
    other = dict(n=20, run="one", group=group if in_group else "another")
    assert user.request("PUT", "/v1/jobs/other", other).status == 200
    client = user.start("sweep", **sweep_options(scratch, [1], group))
    wait_until(lambda: client.done or "a quota of 1" in client.said(), "the sweep to meet the quota")
    user.ask("cancel", "other")
    assert ("with other input" in client.wait().checked().stderr) == in_group
    assert results(scratch) == [answer(50, 1)]


def test_one_failed_frequency_stops_no_other(cluster, scratch):
    cluster.ask("example", "dam", 90, scratch, model=True)
    options = sweep_options(scratch, [-1, 1, -2, 2], new_id())
    options |= {"model": MODELS / "elastodynamics", "data": scratch / "mesh.bin"}
    reply = cluster.run("sweep", json=True, **options)
    assert reply.code == 1 and "must not be negative" in reply.stderr
    assert [job["state"] for job in reply.json["jobs"]] == ["failed", "solved"] * 2
    assert sorted(file.name for file in (scratch / "out").iterdir()) == ["x-0001.npy", "x-0003.npy"]


def test_a_refused_parameter_stops_no_repetition(cluster, scratch):
    np.save(scratch / "b.npy", b := np.ones(50))
    options = sweep_options(scratch, [0, 1, -1], new_id(), "50 refined")
    for _ in range(2):
        assert cluster.run("sweep", scratch / "b.npy", **options).code == 1
        assert results(scratch) == [answer(50, 0, b), answer(50, -1, b)]
        (scratch / "out/x-0002.npy").unlink()


def test_a_sweep_refuses_bad_parameters_and_spares_other_files(cluster, scratch):
    group = new_id()
    for parameters in [1, np.nan], [1j], np.ones((2, 2)), np.ones(10_001):
        assert cluster.run("sweep", **sweep_options(scratch, parameters, group)).code == BAD_INPUT
    (scratch / "out").mkdir()
    np.save(scratch / "out/x-0001.npy", [7])
    assert cluster.run("sweep", **sweep_options(scratch, [1, 2], group)).code == BAD_INPUT
    assert results(scratch) == [7] and cluster.ask("list", group=group) == []


@pytest.mark.usefixtures("configured")
def test_python_solves_and_sweeps_a_model(scratch):
    model, group, b = farsolve.Model(WAYWARD, data_of(scratch, "50 real"), 0.5), new_id(), np.ones(50)
    assert farsolve.solve(model, group=group) == answer(50, 0.5)
    for folder in None, scratch / "out":
        outcomes = farsolve.sweep(model, [1, 2], b, group=group, folder=folder, progress=True)
        assert [each.result() for each in outcomes] == [answer(50, 1, b), answer(50, 2, b)]
    assert len(results(scratch)) == 2
    with pytest.raises(ValueError, match="give b"):
        farsolve.solve(np.eye(3))
    with pytest.raises(ValueError, match="must be real"):
        farsolve.solve(farsolve.Model(model.program, model.data, np.complex128(1 + 2j)))
    with farsolve.Client() as client:
        assert [job.state for job in client.group(group).wait()] == ["solved"] * 3
        assert [job.id for job in client.jobs(group=group, label="parameter 2")] == [outcomes[1].job.id]
        client.group(group).delete()
        with pytest.raises(farsolve.NoSuchJob):
            client.group(group).jobs()


@pytest.mark.usefixtures("configured")
def test_fortran_sends_a_model_through_the_c_library(cluster, scratch):
    group = new_id()
    printed = subprocess.check_output(["bash", "-ec", f"""
        export PKG_CONFIG_PATH={program().parents[1]}/lib/pkgconfig
        gfortran {ROOT}/tests/cluster/callers/model.f90 $(pkg-config --cflags --libs farsolve-fortran)
        ./a.out {WAYWARD} {data_of(scratch, "50 real")} {group}"""], cwd=scratch)
    expected = [answer(50, 1.5, b).expected[0] for b in (None, np.full(50, 2))]
    assert list(map(float, printed.split())) == pytest.approx(expected)
    assert len(cluster.ask("list", group=group)) == 2
