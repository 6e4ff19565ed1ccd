"""The request of a solve on held factors: what it confirms, what it serves, and what it outlives."""

import json
from hashlib import sha256
from pathlib import Path
from urllib.parse import urlencode

import numpy as np
import pytest
from common import WAYWARD, WIDTH, Example, NewCluster, new_id
from test_held import N, assert_as_scipy, numbers

import farsolve
from farsolve_lab import Cluster, Json, api
from farsolve_lab.system import Array


def post(cluster: Cluster, job: str, b: Array, via: str | None = None, **changes: object) -> api.Response:
    query = {"rhs_count": b.size // len(b), "dtype": b.dtype, "sha256": sha256(b.tobytes()).hexdigest()}
    return cluster.request("POST", f"/v1/jobs/{job}/solve?{urlencode(query | changes)}", b.tobytes(), via=via)


def solve_in_each_form(cluster: Cluster, job: str, a: Array, error: float = 1e-9) -> Json:
    """By single requests, so nothing can fall back to a job. Returns the last one's document."""
    for trans, dtype in enumerate((a.dtype.type, a.dtype.type, complex)):
        b = numbers(len(a), 2, dtype=dtype)
        reply = post(cluster, job, b, transpose="NTC"[trans])
        assert reply.status == 200, reply.body
        assert_as_scipy(np.frombuffer(reply.body[:b.nbytes], b.dtype).reshape(b.shape), a, b, trans, error)
    document: Json = json.loads(reply.body[b.nbytes:])
    return document


def test_each_request_confirms_rights_and_quota_and_makes_no_job(cluster: Cluster) -> None:
    ann, bob, a, b = "a" + new_id()[:8], "b" + new_id()[:8], numbers(N, N), numbers(N)
    owner, reader = (farsolve.Client(cluster.add_user(name, max_jobs=1).config) for name in (ann, bob))
    lu = owner.lu_factor(a, id="lent")
    assert_as_scipy(lu.solve(b), a, b)  # A job would be one too many.
    lu.job.share(bob)
    borrowed = reader.lu_attach(f"{ann}/lent")
    assert_as_scipy(borrowed.solve(b), a, b)
    cluster.ask("user", "set", bob, max_stored_gb=1e-6)
    with pytest.raises(farsolve.OverQuota):
        borrowed.solve(b)
    cluster.ask("user", "set", bob, max_stored_gb=0)
    lu.job.unshare(bob)
    with pytest.raises((farsolve.NotAllowed, farsolve.NoSuchJob)):
        borrowed.solve(b)
    many = numbers(N, 12000)
    assert_as_scipy(lu.solve(many), a, many)


def test_a_request_that_does_not_fit_its_matrix_is_refused(cluster: Cluster) -> None:
    b = numbers(N, dtype=complex)
    with farsolve.Client(cluster.config).lu_factor(numbers(N, N, dtype=complex)) as lu:
        for wrong in (b[1:], b.real.copy(), b * np.nan, numbers(N, 1800, dtype=complex)):
            assert post(cluster, lu.id, wrong).status == 400
        mistakes: Json = dict(rhs_count=-1, transpose="X", dtype="int8", rhs_rounding="nan", host=99,
                              sha256="0" * 64, input="0" * 64)
        for name, value in mistakes.items():
            assert post(cluster, lu.id, b, **{name: value}).status // 100 == 4, name
        assert post(cluster, lu.id, b).status == 200


def test_a_resident_follows_its_jobs_scales_and_precision(cluster: Cluster) -> None:
    client, units = farsolve.Client(cluster.config), 10.0 ** np.linspace(-40, 40, N)
    with client.lu_factor(numbers(N, N) * units, scales=1 / units) as lu:
        assert_as_scipy(lu.solve(numbers(N)) * units, numbers(N, N), numbers(N))
        assert post(cluster, lu.id, numbers(N)).status == 200
    u, _, v = np.linalg.svd(numbers(N, N))
    a = u * np.logspace(0, -9, N) @ v
    with client.lu_factor(a) as lu:
        assert solve_in_each_form(cluster, lu.id, a, 1e-5)["resident"]


def test_a_computed_matrix_stays_spread(cluster: Cluster, scratch: Path) -> None:
    (scratch / "data").write_text(f"{N} real")
    i = np.arange(N)[:, None]
    a = 5 * np.eye(N) + 1 / (1 + (i - i.T)**2 + i / N)
    with farsolve.Client(cluster.config).lu_factor(farsolve.Model(WAYWARD, scratch / "data", 1)) as lu:
        assert not solve_in_each_form(cluster, lu.id, a)["resident"]


@pytest.mark.wan
@pytest.mark.parametrize("resident", [True, False])
def test_solves_stay_right_through_faults(new_cluster: NewCluster, example: Example, resident: bool) -> None:
    cluster = new_cluster(settings={} if resident else {"resident_share": 0})
    client, a, b = farsolve.Client(cluster.config), np.load(example("helmholtz", 600).a), numbers(600)
    base = client.lu_factor(a, id="base", method="low-rank", panel_width=WIDTH)
    assert solve_in_each_form(cluster, "base", a)["resident"] == resident
    a[7] *= 2
    base.job.submit(b, id="patched", rows=([7], a[7:8]), method="dense", panel_width=WIDTH, keep="1h")
    lu, hosts = client.lu_attach("patched"), solve_in_each_form(cluster, "patched", a)["hosts"]
    assert_as_scipy(lu.solve(b), a, b)

    cluster.kill(hosts[0]["name"])
    assert_as_scipy(lu.solve(b), a, b)
    cluster.pause(hosts[1]["name"])
    assert_as_scipy(lu.solve(b, 2), a, b, 2)
    cluster.resume(hosts[1]["name"])
    cluster.cut(hosts[0]["site"], keep_clients=True)
    assert_as_scipy(lu.solve(b), a, b)
    cluster.heal()
    cluster.pause(*cluster.voters()[1:])
    with pytest.raises(farsolve.Unavailable):
        lu.solve(b, timeout=2)
    cluster.resume(*cluster.voters()[1:])
    assert_as_scipy(lu.solve(b), a, b)
