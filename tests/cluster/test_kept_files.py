"""No command replaces a user's input, or erases a result before its replacement exists."""

import farsolve
import h5py
import numpy as np
import pytest
import scipy.io
import scipy.sparse
from common import BAD_INPUT, WAYWARD, new_id

N = 20
A = np.random.default_rng(1).standard_normal((N, N)) + 9 * np.eye(N)
B = np.random.default_rng(2).standard_normal(N)


@pytest.fixture(autouse=True)
def _in_scratch(scratch, monkeypatch):
    monkeypatch.chdir(scratch)
    np.save("A.npy", A), np.save("b.npy", B), np.save("f.npy", [1.0, 2.0, 3.0])
    (scratch / "data").write_text(f"{N} real")


def contents(folder):
    return {file.name: file.read_bytes() for file in folder.iterdir()}


def save_hdf5(name):
    with h5py.File(name, "w") as file:
        file["x"] = A


def test_x_replaces_an_earlier_x_of_any_shape_but_no_matrix(cluster, scratch):
    job = cluster.ask("solve", "A.npy", "b.npy", output="x.npy")["id"]
    np.save("R.npy", A[:2]), np.savetxt("A.csv", A, delimiter=","), A.tofile("A.bin")
    scipy.io.mmwrite("A.mtx", A), save_hdf5("A.h5"), np.savez("A.npz", x=A), np.save("eye.npy", np.eye(N))
    (scratch / "two.bin").write_bytes(2 * (b"\x08\0\0\0" + B[:1].tobytes() + b"\x08\0\0\0"))
    np.savetxt("K.csv", A[:7, :8], delimiter=","), scipy.io.mmwrite("S.mtx", scipy.sparse.coo_matrix(A))
    (scratch / "headed.bin").write_bytes(bytes(484) + A.tobytes() + 3 * B.tobytes())
    before = contents(scratch)
    for name in ("A.npy", "R.npy", "A.csv", "A.bin", "A.mtx", "A.h5", "A.npz", "K.csv", "S.mtx",
                 "two.bin:records=1", "headed.bin"):
        assert cluster.run("solve", "b.npy", matrix_of=job, output=name).code == BAD_INPUT, name
        assert cluster.run("result", job, output=name).code == BAD_INPUT, name
    assert cluster.run("solve", "eye.npy", matrix_of=job, output="A.npy").code == BAD_INPUT
    assert cluster.run("timeline", job, output="b.npy").code == BAD_INPUT
    assert cluster.run("example", "random", N, ".").code == BAD_INPUT
    assert contents(scratch) == before

    cluster.ask("solve", "eye.npy", matrix_of=job, output="x.npy")
    for name in 2 * ("x.npy", "x.csv", "x.bin", "x.mtx", "x.h5", "x.npz"):
        cluster.ask("result", job, output=name)
    assert A @ np.load("x.npy") == pytest.approx(B)
    for n in (5, 6):
        cluster.ask("example", "random", n, "example")
    assert np.load("example/A.npy").shape == (6, 6)
    (scratch / "mesh.bin").write_text("mine")
    for n in (90, 90, 120):
        cluster.ask("example", "dam", n, ".", model=True)
    assert (scratch / "mesh.bin.old").read_text() == "mine" and len(list(scratch.glob("mesh*"))) == 3


def test_a_groups_results_replace_only_themselves(cluster, scratch):
    group, job = new_id(), new_id()
    np.save(f"{job}.npy", B)
    cluster.ask("solve", "A.npy", f"{job}.npy", id=job, group=group, output="x.npy")
    assert cluster.run("result", group=group, output=".").code == BAD_INPUT
    assert np.array_equal(np.load(f"{job}.npy"), B)
    for _ in range(2):
        cluster.ask("result", group=group, output="out")
    assert A @ np.load(f"out/{job}.npy") == pytest.approx(B)


def test_a_sweep_erases_a_result_only_once_it_has_replaced_it(cluster, scratch):
    options = dict(model=WAYWARD, data="data", parameters="f.npy", group=new_id(), output="out")
    cluster.ask("sweep", **options)
    first = contents(scratch / "out")
    assert cluster.run("sweep", "out/x-0001.npy", **options).code == BAD_INPUT
    assert contents(scratch / "out") == first
    assert cluster.run("sweep", entry_error=0.5, **options).code == 1
    old = {f"{name}.old": x for name, x in first.items()}
    assert contents(scratch / "out") == old

    cluster.ask("sweep", "b.npy", **options)
    second = contents(scratch / "out")
    np.save("f.npy", [4.0])
    cluster.ask("sweep", **options)
    left = contents(scratch / "out").values()
    assert second.pop("x-0000.npy") not in left and set(second.values()) < set(left)


def test_an_outcome_gives_its_own_x_or_an_error(configured):
    model, group = farsolve.Model(WAYWARD, "data"), new_id()
    coarse = farsolve.sweep(model, [2, 8], group=group, folder="out")
    own = [each.result() for each in coarse]
    coarse[1].job.delete()
    assert np.array_equal(coarse[1].result(), own[1])
    farsolve.sweep(model, [4, 5], group=group, folder="out")
    assert np.array_equal(coarse[0].result(), own[0])
    with pytest.raises(farsolve.Error):
        coarse[1].result()


def test_result_replaces_an_earlier_x_but_not_the_jobs_own_b(cluster, scratch):
    np.savetxt("b.txt", B), np.save("waves.npy", A * (1 + 2j)), np.save("eye.npy", np.eye(N))
    B.tofile("b.bin")
    for matrix in ("A.npy", "waves.npy"):
        job = cluster.ask("solve", matrix, "b.npy", output="x.npy")["id"]
        before = contents(scratch)
        for name in ("b.npy", "b.txt", "b.bin"):
            assert cluster.run("result", job, output=name).code == BAD_INPUT
        cluster.ask("result", job, output="x.npy")
        assert contents(scratch) == before
    cluster.ask("result", cluster.ask("solve", "eye.npy", "b.npy", output="x.npy")["id"], output="x.npy")


@pytest.mark.parametrize("factor", [1, 1 + 2j])
def test_result_replaces_neither_the_scales_nor_the_b_that_they_follow(cluster, scratch, factor):
    np.save("A.npy", factor * A), np.save("b.npy", np.c_[B, 2 * B]), np.save("sizes.npy", 1 + B**2)
    (1 + B**2).tofile("sizes.bin")
    job = cluster.ask("solve", "A.npy", "b.npy", scales="sizes.npy", output="x.npy")["id"]
    before = contents(scratch)
    for name in ("b.npy", "sizes.npy", "sizes.bin:order=C"):
        assert cluster.run("result", job, output=name).code == BAD_INPUT, name
    cluster.ask("result", job, output="x.npy")
    assert contents(scratch) == before


def test_a_load_case_does_not_replace_the_scales_that_it_inherits(cluster):
    np.save("sizes.npy", 1 + B**2), np.save("x.npy", B)
    job = cluster.ask("solve", "A.npy", "b.npy", scales="sizes.npy", output="first.npy")["id"]
    assert cluster.run("solve", "b.npy", matrix_of=job, output="sizes.npy").code == BAD_INPUT
    assert np.array_equal(np.load("sizes.npy"), 1 + B**2)
    cluster.ask("solve", "b.npy", matrix_of=job, output="x.npy")
    assert A @ np.load("x.npy") == pytest.approx(B)


def test_steps_in_time_may_take_turns_with_two_files(cluster):
    job = cluster.ask("solve", "A.npy", "b.npy", output="x.npy")["id"]
    cluster.ask("solve", "x.npy", matrix_of=job, output="b.npy")
    assert A @ A @ np.load("b.npy") == pytest.approx(B)


def test_x_replaces_no_input_that_needs_options_to_be_read(cluster, scratch):
    (scratch / "nodes.csv").write_text("node,load\n" + "".join(f"{i + 1},{B[i]}\n" for i in range(N)))
    (scratch / "german.csv").write_text("".join(f"{load}\n".replace(".", ",") for load in B))
    (scratch / "K.txt").write_text("".join(f"N{i} {' '.join(map(str, A[i]))}\n" for i in range(N)))
    job, before = cluster.ask("solve", "A.npy", "b.npy", output="x.npy")["id"], contents(scratch)
    for name in ("nodes.csv", "german.csv", "K.txt"):
        assert cluster.run("result", job, output=name).code == BAD_INPUT, name
    assert contents(scratch) == before

    np.save("eye.npy", np.eye(N)), np.save("whole.npy", np.full((N, 2), 125.))
    np.savetxt("x.txt", A[:, :2], header="from numpy")
    for name in 2 * ("x.csv", "x.txt"):
        cluster.ask("solve", "eye.npy", "whole.npy", output=name)


@pytest.mark.parametrize("dtype, cases", [("f4", N // 4), ("f8", N // 2)])
def test_a_wide_x_replaces_no_raw_matrix_of_another_size(cluster, dtype, cases):
    A.astype(dtype).tofile("A.bin"), np.save("b.npy", A[:, :cases])
    job = cluster.ask("solve", "A.npy", "b.npy", output="x.bin:order=C")["id"]
    assert cluster.run("result", job, output="A.bin:order=C").code == BAD_INPUT
    assert np.array_equal(np.fromfile("A.bin", dtype), A.astype(dtype).ravel())
    for name in ("x.bin:order=F,records=1", "x.bin:order=C"):
        cluster.ask("result", job, output=name)
