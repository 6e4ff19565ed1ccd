"""Patched matrices: only the changed rows and columns are sent, and x is that of the whole changed matrix."""

import uuid
from pathlib import Path

import c_library as c
import h5py
import numpy as np
import pytest
import scipy.io
from common import BAD_INPUT, NOT_ALLOWED, TAKEN, Example, NewCluster, new_id

import farsolve
from farsolve_lab import Cluster, System
from farsolve_lab.command import Json
from farsolve_lab.system import Array

RNG = np.random.default_rng(5)


def random(*shape: int, dtype: type = float) -> Array:
    return RNG.uniform(-1, 1, shape) + (1j * RNG.uniform(-1, 1, shape) if dtype is complex else 0)


def dominant(n: int, dtype: type = float) -> Array:
    return random(n, n, dtype=dtype) + 2 * n**0.5 * np.eye(n)


class Model:
    """A matrix that the test keeps whole, beside the job that has it."""

    def __init__(self, user: Cluster, folder: Path, a: Array, **options: object) -> None:
        self.user, self.folder, self.a, self.id = user, folder, a, new_id()
        self.job = user.solve(System.of(folder, a, a @ random(len(a))), id=self.id, **options)

    def files(self, **arrays: object) -> list[object]:
        """The command line's words for b, I, R, J and C."""
        words: list[object] = []
        for name, array in arrays.items():
            np.save(path := self.folder / f"{name}.npy", np.asarray(array))
            words += [*{"I": ["--rows"], "J": ["--cols"]}.get(name, []), path]
        return words

    def become(self, a: Array, rows: Array, cols: Array, **options: object) -> Json:
        """Sends those rows and columns of `a`, which must have no other change, and checks x."""
        equations = a.conj().T if options.get("conjugate") else a.T if options.get("transpose") else a
        system = System.of(self.folder, equations, equations @ random(len(a)))
        words = self.files(**({"I": rows, "R": a[rows]} if len(rows) else {}),
                           **({"J": cols, "C": a[:, cols]} if len(cols) else {}))
        self.job = self.user.ask("solve", *words, system.b, "-o", system.x, matrix_of=self.id, **options)
        system.check()
        self.a, self.id = a, self.job["id"]
        return self.job

    def change(self, rows: list[int], cols: list[int], **options: object) -> Json:
        n = max([len(self.a) - 1, *rows, *cols]) + 1
        a, other = np.pad(self.a, (0, n - len(self.a))), dominant(n, type(self.a.flat[0].item()))
        a[rows], a[:, cols] = other[rows], other[:, cols]
        return self.become(a, np.array(rows, np.uint16), np.array(cols, np.int32), **options)


def new_users(cluster: Cluster, count: int, **options: object) -> list[tuple[str, Cluster]]:
    names = ["p" + uuid.uuid4().hex[:8] for _ in range(count)]
    return [(name, cluster.add_user(name, **options)) for name in names]


@pytest.mark.parametrize("dtype", [float, complex])
def test_a_chain_of_patches_replaces_and_appends(cluster: Cluster, scratch: Path, dtype: type) -> None:
    model = Model(cluster, scratch, dominant(301, dtype))
    first = model.id
    assert model.change([200, 3, 17], [])["patch"] == {"rows": 3, "cols": 0}
    cluster.ask("delete", first)
    model.change([], [299, 0, 17], transpose=True)
    middle = model.id
    assert model.change([*range(320, 300, -1), 3], [5, *range(301, 321)])["n"] == 321
    cluster.ask("delete", middle)
    model.change([310, 17], [0], transpose=True, conjugate=True)
    assert model.change([], [])["patch"] is None


@pytest.mark.parametrize("name, method", [("dam", "low-rank"), ("helmholtz", "low-rank"), ("random", "dense"),
                                          ("complex-random", "dense")])
def test_the_old_factors_serve_small_patches(cluster: Cluster, example: Example, scratch: Path, name: str,
                                             method: str) -> None:
    a = np.load(example(name, 600).a)
    model = Model(cluster, scratch / "model", a[:594, :594], method=method)
    a[7] = a[7] + a[100] * np.abs(a[7]).max() / np.abs(a[100]).max()
    a[:, 33] *= -1e6
    jobs = [model.become(a, np.r_[7, 594:600], np.r_[33, 594:600])]
    a[594] *= 1 + random(600) / 2
    jobs += [model.become(a, np.r_[594], np.r_[0:0], transpose=True), model.change([], [])]
    for job in jobs:
        assert [(each["method"], each["reused_factors"]) for each in job["attempts"]] == [(method, True)]
    a[:200] *= 2
    assert not model.become(a, np.r_[:200], np.r_[0:0])["attempts"][0]["reused_factors"]


def test_other_workers_solve_for_the_lines_of_a_patch(new_cluster: NewCluster, example: Example,
                                                      scratch: Path) -> None:
    cluster = new_cluster(workers=12, settings={"batch_bytes": 8192})
    for name in ("dam", "helmholtz"):
        a = np.load(example(name, 600).a)
        model = Model(cluster, scratch / name, a.copy(), method="low-rank")
        first = model.job["attempts"][0]
        a[30:55] *= 1 + random(25, 600) / 10
        a[:, 90:101] *= 1 + random(600, 11) / 10
        (attempt,) = model.become(a, np.r_[30:55], np.r_[90:101])["attempts"]
        assert attempt["reused_factors"] and attempt["passes"] <= first["passes"] + 3


def test_a_patch_leaves_its_base_as_it_was(cluster: Cluster, scratch: Path) -> None:
    model = Model(cluster, scratch, a := dominant(60))
    base = model.id
    model.change(list(range(60)), [])
    model.a, model.id = a, base
    model.change([], [])


def test_columns_count_where_they_cross_the_rows(cluster: Cluster, scratch: Path) -> None:
    model = Model(cluster, scratch, a := dominant(50))
    row, column = dominant(50)[7], dominant(50)[:, 9]
    a[7], a[:, 9] = row, column
    system = System.of(scratch, a, random(50))
    reply = cluster.run("solve", system.b, *model.files(I=[7], R=row, J=[9], C=column), "-o", system.x,
                        matrix_of=model.id).checked()
    system.check()
    assert "differ where they cross, as in row 7, column 9" in reply.stderr


def test_a_bad_patch_is_refused_and_leaves_no_job(cluster: Cluster, scratch: Path) -> None:
    (_, user), = new_users(cluster, 1)
    model = Model(user, scratch, dominant(20))
    with_nan = random(20, 2)
    with_nan[4, 1] = np.nan
    cases: dict[str, dict[str, object]] = {
        "names row 3 twice": {"b": random(20), "I": [3, 5, 3], "R": random(3, 20)},
        "names column -1": {"b": random(20), "J": [-1], "C": random(20, 1)},
        "names row 20, and b has 20": {"b": random(20), "I": [20], "R": random(1, 20)},
        "which is no index": {"b": random(20), "I": [1.5], "R": random(1, 20)},
        "R has the wrong shape": {"b": random(20), "I": [1, 2], "R": random(20, 2)},
        "C has the wrong shape": {"b": random(20), "J": [1, 2], "C": random(19, 2)},
        "lacks column 20": {"b": random(21), "I": [20], "R": random(1, 21)},
        "lacks row 20": {"b": random(22), "I": [21], "R": random(1, 22), "J": [21], "C": random(22, 1)},
        "b has the wrong length": {"b": random(19), "I": [1], "R": random(1, 19)},
        "C has a NaN at row 4, column 1": {"b": random(20), "J": [1, 2], "C": with_nan},
        "the patch is complex": {"b": random(20), "I": [1], "R": random(1, 20, dtype=complex)},
    }
    for sentence, arrays in cases.items():
        reply = user.run("submit", *model.files(**arrays), matrix_of=model.id)
        assert reply.code == BAD_INPUT and sentence in reply.stderr
    assert len(user.run("list", json=True).json) == 1


def test_an_id_is_bound_to_its_patch_and_its_base(cluster: Cluster, scratch: Path) -> None:
    model = Model(cluster, scratch, dominant(30))
    root, base = model.id, model.change([1], [])["id"]
    b, rows, job = random(30), dominant(30)[4:6], new_id()
    for _ in range(2):
        cluster.ask("submit", *model.files(b=b, I=[4, 5], R=rows), matrix_of=base, id=job)
    others: list[dict[str, object]] = [{}, {"I": [5, 4], "R": rows}, {"I": [4, 5], "R": 2 * rows},
                                       {"J": [4, 5], "C": rows.reshape(30, 2)}]
    for patch in others:
        assert cluster.run("submit", *model.files(b=b, **patch), matrix_of=base, id=job).code == TAKEN
    words = model.files(b=b, I=[4, 5], R=rows)
    assert cluster.run("submit", *words, matrix_of=root, id=job).code == TAKEN
    cluster.ask("delete", base)
    assert cluster.ask("submit", *words, matrix_of=base, id=job)["acknowledged"]


def test_a_patch_that_makes_the_matrix_singular_is_refused(cluster: Cluster, scratch: Path) -> None:
    model = Model(cluster, scratch, a := dominant(200))
    a[7] = a[8] - a[9]
    reply = cluster.run("solve", *model.files(b=a @ random(200), I=[7], R=a[7:8]), "-o", scratch / "y.npy",
                        matrix_of=model.id, json=True)
    assert reply.code == 1 and "free to move" in reply.json["reason"]


def test_a_patch_in_float32_has_its_own_error_whatever_was_stated(cluster: Cluster, scratch: Path) -> None:
    model = Model(cluster, scratch, a := dominant(30), entry_error=1e-15)
    words = model.files(b=random(30), I=[2], R=np.float32(2) * a[2:3].astype(np.float32))
    assert cluster.ask("submit", *words, matrix_of=model.id)["entry_error"] == 2.0**-23


def test_a_patch_is_the_same_from_any_format(cluster: Cluster, scratch: Path,
                                             monkeypatch: pytest.MonkeyPatch) -> None:
    model, a, job = Model(cluster, scratch, dominant(30)), dominant(30), new_id()
    arrays = {"I": np.array([9, 2]), "R": a[[9, 2]], "J": np.array([4, 5, 6]), "C": a[:, 4:7]}
    cluster.ask("submit", *model.files(b=random(30), **arrays), matrix_of=model.id, id=job)
    monkeypatch.chdir(scratch)
    np.savez("p.npz", **arrays)
    scipy.io.savemat("p.mat", arrays)
    with h5py.File("p.h5", "w") as file:
        for name, array in arrays.items():
            file[name] = array
            np.savetxt(f"{name}.csv", array, delimiter=",")
            array.astype(float).T.tofile(f"{name}.bin")
    for form in "p.npz:{}", "p.mat:{}", "p.h5:{},order=C", "{}.csv:order=C", "{}.bin:dtype=float64,order=F":
        cluster.ask("submit", "b.npy", "--rows", *map(form.format, "IR"), "--cols", *map(form.format, "JC"),
                    matrix_of=model.id, id=job)


@pytest.mark.usefixtures("configured")
def test_python_and_c_send_the_same_patch(cluster: Cluster, scratch: Path) -> None:
    a, job = dominant(42, complex), new_id()
    model = Model(cluster, scratch, a[:40, :40].copy())
    rows, cols = np.array([41, 3, 40]), np.array([40, 41])
    a[rows] = dominant(42)[rows]
    system = System.of(scratch, a, b := random(42))
    base = farsolve.attach(model.id)
    x = base.solve(b, rows=(rows, a[rows].real), cols=(range(40, 42), a[:, cols]), id=job)
    np.save(system.x, x)
    system.check()
    handle = c.Job(job, model.id, how="open_on")
    handle.patch_rows(rows.ctypes, 3, a[rows].real)
    with pytest.raises(c.Refusal, match="other numbers"):
        handle.result(x.copy())
    handle.patch_cols(cols.ctypes, 2, np.asfortranarray(a[:, cols]))
    assert np.array_equal(handle.solve(b, complex), x)


def test_a_kept_chain_counts_each_patch_once_until_it_is_overwritten(cluster: Cluster, scratch: Path) -> None:
    (_, user), = new_users(cluster, 1, max_stored_gb=0.00018)
    model = Model(user, scratch, dominant(100), keep="1h")  # 80 kB, and each patch 40
    first = model.change(list(range(50)), [], keep="1h")["id"]
    model.change(list(range(50)), [], keep="1h")
    model.change([], [], keep="1h")
    refusal = user.run("submit", *model.files(b=random(100), I=range(50), R=model.a[:50]), matrix_of=model.id)
    assert refusal.code == NOT_ALLOWED and "quota" in refusal.stderr
    user.ask("delete", first)
    model.change(list(range(50, 100)), [], keep="1h")


def test_every_owner_of_a_patched_matrix_decides_at_each_use(cluster: Cluster, scratch: Path) -> None:
    (owner_name, owner), (reader_name, reader), (third_name, third) = new_users(cluster, 3)
    model = Model(owner, scratch, dominant(30))
    root, lent = model.id, model.change([1], [])["id"]
    for job in root, lent:
        owner.ask("share", job, reader_name)
    model.user, model.id = reader, f"{owner_name}/{lent}"
    model.change([2], [])
    words = model.files(b=random(30), I=[3], R=2 * model.a[3:4])
    reader.ask("submit", *words, matrix_of=model.id, id="mine")
    assert reader.run("submit", *words, matrix_of="mine", keep="1h").code == NOT_ALLOWED
    reader.ask("share", "mine", third_name)
    assert third.run("submit", *words, matrix_of=f"{reader_name}/mine").code == NOT_ALLOWED

    owner.ask("unshare", lent, reader_name)
    for given in words, words[:1]:
        assert reader.run("submit", *given, matrix_of="mine").code == NOT_ALLOWED
    assert reader.ask("wait", "mine")["state"] == "solved"


def test_an_acknowledged_patch_outlives_a_minority_and_the_deletion_of_its_base(
        new_cluster: NewCluster, example: Example, scratch: Path) -> None:
    cluster = new_cluster(settings={"defer_parity_from_n": 0})
    model = Model(cluster, scratch / "model", a := np.load(example("dam", 1500).a), method="low-rank")
    changed = np.arange(300, 1100)  # two parts of R, and two of C
    a[changed] *= 2
    a[:, changed] *= 1.5
    system = System.of(model.folder, a, a @ random(1500))
    words = model.files(I=changed, R=a[changed], J=changed, C=a[:, changed])
    cluster.ask("submit", system.b, *words, matrix_of=model.id, id="patched")
    cluster.ask("delete", model.id)
    cluster.wipe(*(cluster.workers(site)[0] for site in cluster.sites()[:3]))
    cluster.finish("patched", system)
    model.id = "patched"
    a[5] *= 3
    model.become(a, np.array([5]), np.array([], int))


def test_a_load_case_that_is_refused_for_its_matrix_is_closed(cluster: Cluster, scratch: Path) -> None:
    model, path = Model(cluster, scratch, dominant(50)), f"/v1/jobs/{new_id()}"
    body = {"n": 50, "matrix_of": model.id}
    assert cluster.request("PUT", path, body).status == 200
    cluster.ask("delete", model.id)
    assert cluster.request("POST", f"{path}/commit", body | {"rhs_parts": ["0" * 64]}).status == 404
    assert cluster.request("GET", path).status == 404


def test_a_lost_matrix_that_is_needed_is_restored_by_its_own_job(
        new_cluster: NewCluster, example: Example) -> None:
    settings = {"defer_parity_from_n": 0, "disk_mb": 36}  # which has no room for a cache's parity
    cluster, system = new_cluster(workers=8, settings=settings), example("dam", 900)
    x_digest = cluster.solve(system, id="root", method="low-rank")["result_sha256"]
    cluster.watch("root", lambda job: job["acknowledged"])
    assert cluster.request("PUT", "/v1/jobs/case", {"n": 900, "matrix_of": "root"}).status == 200
    workers = cluster.nodes("worker")
    cluster.kill(*cluster.workers())
    for worker in workers:
        for file in Path(worker.data_dir).rglob("*.segment"):
            if file.stat().st_size > 100_000:  # parts of A, and no record
                file.unlink()
    cluster.restart(*cluster.workers())
    cluster.watch("root", lambda job: not job["matrix"]["stored"])
    job = cluster.solve(system, id="root", method="low-rank")
    assert job["result_sha256"] == x_digest and job["matrix"]["stored"]
    cluster.ask("solve", system.b, "-o", system.x, matrix_of="root", id="case")
    system.check()
