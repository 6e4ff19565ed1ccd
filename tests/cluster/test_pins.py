"""A living program keeps its matrix, and a factorisation that succeeds has stored it."""

import os
import signal
import subprocess
import sys
import uuid
from pathlib import Path

import c_library as c
import numpy as np
import pytest
from common import ROOT, NewCluster, new_id

import farsolve
from farsolve_lab import Cluster, issued, program, wait_until

N = 60
A = np.random.default_rng(1).standard_normal((N, N)) + 20 * np.eye(N)
B = A.sum(axis=1)


def is_solved_by(lu: farsolve.Factors) -> bool:
    try:
        assert np.allclose(lu.solve(B), 1)
    except farsolve.Unavailable:
        return False
    return True


def test_a_pin_is_renewed_while_the_quota_of_jobs_is_used_up(cluster: Cluster, scratch: Path) -> None:
    user = cluster.add_user(f"u{uuid.uuid4().hex[:8]}", max_jobs=1)
    lu = farsolve.Client(user.config).lu_factor(A, keep="4s")
    np.save(scratch / "top.npy", A[:20])
    opened = user.ask("upload", scratch / "top.npy", id="open", n=N, first_row=0, run=issued("open"))
    since_s = user.status(opened["id"])["created_at_s"]
    user.watch(lu.id, lambda job: (job["matrix"]["kept_until_s"] or 0) > since_s + 9, every_s=0.5)
    assert is_solved_by(lu)


@pytest.mark.usefixtures("configured")
@pytest.mark.parametrize("kind", ["real", "complex"])
def test_a_model_that_computes_no_b_is_factored_and_may_be_again(cluster: Cluster, scratch: Path,
                                                                 kind: str) -> None:
    (data := scratch / "data").write_text(f"{N} {kind}")
    subprocess.run(f"cc -static -Dfarsolve_model_rhs=unused {ROOT}/tests/models/wayward.c "
                   "$(pkg-config --cflags --libs farsolve-model) -o model", shell=True, check=True,
                   cwd=scratch, env=os.environ | {"PKG_CONFIG_PATH": str(ROOT / "build/lib/pkgconfig")})
    model, name = farsolve.Model(scratch / "model", data), new_id()
    for _ in range(2):
        assert np.allclose(farsolve.lu_factor(model, id=name).solve(B), farsolve.solve(model, B))
    cluster.ask("factor", model=scratch / "model", data=data, id=name)
    assert np.allclose(farsolve.lu_factor(model, scales=np.ones(N)).solve(B), farsolve.solve(model, B))
    with pytest.raises(farsolve.InvalidInput, match="computes no b"):
        farsolve.solve(model)
    data.write_text(f"{N + 1} {kind}")
    with pytest.raises(farsolve.IdTaken):
        farsolve.lu_factor(farsolve.Model(scratch / "model", data), id=name)


def test_pins_outlast_an_outage_and_their_renewals_the_voters(new_cluster: NewCluster) -> None:
    cluster = new_cluster(workers=4, settings={"cache_retention_s": 1})
    client = farsolve.Client(cluster.config)
    lu = client.lu_factor(A, keep="2s")
    client.solve(A, B, id="timed", keep="1h")
    until_s = cluster.status("timed")["matrix"]["kept_until_s"]
    cluster.kill(*cluster.voters())
    assert cluster.run("wait", "timed", timeout=10).code == 3
    cluster.restart(*cluster.voters())
    wait_until(lambda: is_solved_by(lu), "the voters")
    cluster.watch("timed", lambda job: job["matrix"]["kept_until_s"] > until_s + 9, every_s=0.5)
    cluster.wipe(*cluster.voters())
    cluster.restart(*cluster.voters())
    wait_until(lambda: is_solved_by(lu), "the new generation", timeout_s=180)


@pytest.mark.usefixtures("configured")
def test_a_program_that_was_stopped_pins_its_matrix_again(cluster: Cluster) -> None:
    text = ("import farsolve, numpy; lu = farsolve.lu_factor(2 * numpy.eye(9), keep='3s'); "
            "print(lu.id, flush=True); input(); assert (lu.solve(9 * [2]) == 1).all()")
    with subprocess.Popen([sys.executable, "-c", text], text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as program:
        assert program.stdout
        name = program.stdout.readline().strip()
        program.send_signal(signal.SIGSTOP)
        try:
            cluster.watch(name, lambda job: not job["matrix"]["pinned"], every_s=0.5)
        finally:
            program.send_signal(signal.SIGCONT)
        cluster.watch(name, lambda job: job["matrix"]["pinned"], every_s=0.5)
        program.communicate("\n")
    assert program.returncode == 0


def by_python(cluster: Cluster, name: str, a: Path, keep: str) -> None:
    farsolve.lu_factor(np.load(a), id=name, keep=keep)


def by_command(cluster: Cluster, name: str, a: Path, keep: str) -> None:
    cluster.ask("factor", a, id=name, keep=keep)


def by_c(cluster: Cluster, name: str, a: Path, keep: str) -> None:
    job = c.Job(name, len(np.load(a)), c.REAL)
    job.set("keep", keep)
    job.lu_factor(np.load(a))
    job.close()


def by_blocks(cluster: Cluster, name: str, a: Path, keep: str) -> None:
    job = c.Job(name, len(np.load(a)), c.REAL)
    job.set("keep", keep)
    for is_last in False, True:
        job.put(0, 0, np.load(a)[:, :7])
        job.put(0, 7, np.load(a)[:, 7:])
        try:
            job.factor()
            break
        except c.Refusal as refusal:
            assert str(refusal).startswith(f"{c.INCOMPLETE}: ") and not is_last
    job.close()


@pytest.mark.usefixtures("configured")
def test_factoring_again_after_the_pins_end_stores_the_matrix_again(cluster: Cluster, scratch: Path) -> None:
    def is_on_a_disk(a: Path) -> bool:
        (scratch / "row").write_bytes(max(np.load(a)[0, :30].tobytes().split(b"\n"), key=len))
        stores = [Path(node.data_dir, "store") for node in cluster.nodes("worker")]
        return subprocess.run(["grep", "-qsrFf", scratch / "row", *stores],
                              env=os.environ | {"LC_ALL": "C"}).returncode == 0

    ways = {new_id(): way for way in (by_python, by_command, by_c, by_blocks)}
    for (name, factor), n in zip(ways.items(), (N, 900, N, N)):
        np.save(scratch / name, np.random.default_rng().standard_normal((n, n)) + n * np.eye(n))
        factor(cluster, name, scratch / f"{name}.npy", "3s")
    for name, factor in ways.items():
        a = scratch / f"{name}.npy"
        cluster.watch(name, lambda job: not job["matrix"]["stored"], every_s=0.5)
        assert cluster.request("POST", f"/v1/jobs/{name}/pin?keep=none").status == 200  # tells the workers
        wait_until(lambda: not is_on_a_disk(a), "the matrix to leave the disks", every_s=2)
        factor(cluster, name, a, "1h")
        assert cluster.status(name)["matrix"]["pinned"]
        with farsolve.lu_attach(name) as lu:
            assert np.allclose(lu.solve(np.load(a).sum(axis=1)), 1)


@pytest.mark.parametrize("in_python", [False, True])
def test_so_does_factoring_a_model_again(cluster: Cluster, scratch: Path, in_python: bool) -> None:
    name, code, data = new_id(), program().parent / "wayward", scratch / "data"
    data.write_text(f"{N} real 1 {name}")

    def factor(keep: str) -> None:
        if in_python:
            farsolve.Client(cluster.config).lu_factor(farsolve.Model(code, data), id=name, keep=keep)
        else:
            cluster.ask("factor", model=code, data=data, id=name, keep=keep)

    factor("3s")
    cluster.watch(name, lambda job: not job["matrix"]["stored"], every_s=0.5)
    assert cluster.request("POST", f"/v1/jobs/{name}/pin?keep=none").status == 200  # tells the workers
    stores = [Path(node.data_dir, "store") for node in cluster.nodes("worker")]
    wait_until(lambda: subprocess.run(["grep", "-qsrFf", data, *stores]).returncode != 0,
               "the model to leave the disks", every_s=2)
    factor("1h")
    assert cluster.status(name)["matrix"]["pinned"]
    np.save(scratch / "b.npy", B)
    cluster.ask("solve", scratch / "b.npy", "-o", scratch / "x.npy", matrix_of=name)
