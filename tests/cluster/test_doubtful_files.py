"""A file or an option means what its writer meant, or is refused."""

import struct
import subprocess
from pathlib import Path

import farsolve
import h5py
import netCDF4
import numpy as np
import pandas
import pytest
import scipy.io
import scipy.sparse
from common import BAD_INPUT, WAYWARD, new_id

from farsolve_lab import issued, program

N = 6
A = np.random.default_rng(1).standard_normal((N, N)) + 9 * np.eye(N)
B = np.random.default_rng(2).standard_normal(N)


@pytest.fixture
def loads_in(cluster, scratch, monkeypatch):
    """The b that a file is taken for, or the message of its refusal."""
    def read(name):
        reply = cluster.run("solve", "A.npy", name, output="x.npy")
        return reply.stderr if reply.code == BAD_INPUT else (reply.checked(), A @ np.load("x.npy"))[1]

    monkeypatch.chdir(scratch)
    np.save("A.npy", A), np.save("b.npy", B)
    return read


def saved(text):
    Path("numbers.txt").write_text(text)
    return "numbers.txt"


def printed(form):
    return "\n".join(format(load, form) for load in B)


@pytest.mark.parametrize("text, why", [
    ("1200,350\n,800\n640,75\n950,40\n310,1100\n400,125\n", "several ways"),
    ("dead,wind\n1200,350\n800\n640,75\n950,40\n310,1100\n400,125\n", "several ways"),
    ("120 350\n800\n640 175\n950 140\n310 110\n400 125\n", "several ways"),
    (printed(".18e")[:-1], "truncated"), (printed(".18e")[:-12], "truncated"),
    (printed(".2f")[:-1], "truncated"), (printed("")[:-9], "truncated")])
def test_loads_that_may_mean_something_else_are_refused(loads_in, text, why):
    assert why in str(loads_in(saved(text)))


@pytest.mark.parametrize("text, loads", [
    ("Kraft, kN\n1,5\n2\n3,25\n4\n5\n7\n", [1.5, 2, 3.25, 4, 5, 7]),
    ("1 000\n2 500\n300\n4\n5\n7\n", [1000, 2500, 300, 4, 5, 7]),
    ("1.5\n2.25\n3.5\n4.5\n5.5\n7", [1.5, 2.25, 3.5, 4.5, 5.5, 7]), (printed(".18e"), B), (printed(""), B)])
def test_loads_that_can_mean_only_one_thing_are_read(loads_in, text, loads):
    assert loads_in(saved(text)) == pytest.approx(loads)


@pytest.mark.parametrize("remark", ["  # dead load", " kN", "!dead"])
def test_a_first_load_case_with_a_remark_is_no_heading(loads_in, remark):
    cases = "8 2 3 4 5 7.5{}\n2 2 2 2 2 2.5\n3 3 3 3 3 3.5\n"
    assert "line 1" in str(loads_in(saved(cases.format(remark)) + ":order=F"))
    assert loads_in(saved("3 load cases\n" + cases.format("")) + ":order=F").shape == (N, 3)


@pytest.mark.parametrize("text, parameters", [
    ("2.5  # first mode\n4.0\n", None), ("100Hz\n200\n", None), ("NA\n2\n", None), ("#DIV/0!\n2\n", None),
    ("100 125 160\n200 250\n", None), ("****\n2\n", None), ("'1.5'\n2\n", None),
    ("100,125,160\n200,250\n", None), ("100,125\n160\n", None), ("0\n2.5\n4.0\n", None),
    ("2\n2.5\n4.0\n", None), ("0.0\n0.5\n1\n", [0, 0.5, 1]), ("2,5\n4\n6,3\n", [2.5, 4, 6.3]),
    ("0\n1\n2\n", None), ("#N/mm2\n2.5\n\t\n4\n", [2.5, 4]),
    ("\u20130.4\n2\n", None), ("\u200b0.5\n2\n", None), ("=1/3\n2\n", None),
    ("f = 0.5,\n0.75,\n1.25\n", None),
    ("\u03c9 (1/s)\n2.5\n4\n", [2.5, 4]), ("zeta = 0.05\nf1\n2.5\n4\n", [2.5, 4]),
    ("Modes of dam 2\n2.5\n4\n", [2.5, 4])])
def test_a_sweep_has_all_its_parameters_and_no_others(cluster, loads_in, text, parameters):
    Path("data").write_text("6 real")
    reply = cluster.run("sweep", model=WAYWARD, data="data", parameters=saved(text), group=new_id(),
                        output="out", json=True)
    swept = None if reply.code == BAD_INPUT else [job["parameter"] for job in reply.json["jobs"]]
    assert swept == parameters and (parameters or "numbers.txt" in reply.stderr)


def test_the_headings_of_pandas_are_no_row_of_a_patch(cluster, loads_in):
    def solve(*heading):
        np.savetxt("I.csv", [0] * len(heading) + [2, 4], fmt="%d")
        np.savetxt("R.csv", [*heading, *patched[[2, 4]]], fmt="%.17g", delimiter=",")
        return cluster.run("solve", "b.npy", "--rows", "I.csv", "R.csv:order=C", matrix_of=base,
                           output="x.npy")

    base, patched = cluster.ask("solve", "A.npy", "b.npy", output="x.npy")["id"], A.copy()
    patched[[2, 4]] += 1
    assert solve(range(N)).code == BAD_INPUT
    assert solve().code == 0 and patched @ np.load("x.npy") == pytest.approx(B)


def test_nor_are_they_a_column_of_one(cluster, loads_in):
    base, patched = cluster.ask("solve", "A.npy", "b.npy", output="x.npy")["id"], A.copy()
    patched[:, 2] += 1
    np.savetxt("J.csv", [0, 2], fmt="%d")
    np.savetxt("C.csv", [range(N), patched[:, 2]], fmt="%.17g", delimiter=",")
    assert "skip=1" in cluster.run("solve", "b.npy", "--cols", "J.csv", "C.csv:order=F", matrix_of=base,
                                   output="x.npy").stderr
    job = farsolve.Client(cluster.config).attach(base)
    with pytest.raises(farsolve.InvalidInput, match="skip=1"):
        job.solve(B, cols=("J.csv", "C.csv:order=F"))
    assert patched @ job.solve(B, cols=("J.csv:skip=1", "C.csv:order=F,skip=1")) == pytest.approx(B)


@pytest.mark.parametrize("dtype", ["f8", "f4", "i2", "i4", "i8", "u2", "u4", "u8"])
def test_what_netcdf_shows_as_missing_is_refused(loads_in, dtype):
    loads = np.arange(3, N + 3, dtype=dtype)
    with netCDF4.Dataset("loads.nc", "w") as file:
        file.createDimension("dof", N)
        for name, values in (("whole", loads), ("gappy", np.ma.masked_equal(loads, 5))):
            file.createVariable(name, dtype, ("dof",), fill_value=False)[:] = values
        marked = file.createVariable("marked", "f4", ("dof",))
        marked[:] = np.where(loads == 5, -999.9, loads)
        marked.setncattr("missing_value", -999.9)
    assert loads_in("loads.nc:whole") == pytest.approx(loads)
    assert "missing" in str(loads_in("loads.nc:gappy")) and "missing" in str(loads_in("loads.nc:marked"))


@pytest.mark.parametrize("has_namesake", [False, True])
def test_a_dataset_behind_links_is_the_one_that_h5py_shows(loads_in, configured, has_namesake):
    with h5py.File("dam.h5", "w") as file:
        file["cracked/K"], file["K" if has_namesake else "other"] = A, A + 1
        file["cracked/K"].attrs["valid_min"] = -100
    with h5py.File("study.h5", "w") as file:
        file["model"], file["K"] = h5py.ExternalLink("dam.h5", "/"), h5py.SoftLink("/model/cracked/K")
    with h5py.File("study.h5") as file:
        assert A @ farsolve.solve(file["K"], B) == pytest.approx(B)


@pytest.mark.parametrize("line", [",,,,,", "#NV,1,2,3,4,5", "#¡VALOR!,1,2,3,4,5", "########,1,2,3,4,5"])
def test_no_load_case_vanishes_from_the_middle_of_a_table(loads_in, line):
    cases = "1.5,2,3,4,5,7\n{}\n3,3,3,3,3,3.5\n,,,,,\n"
    assert "line 2" in str(loads_in(saved(cases.format(line)) + ":order=F"))
    assert loads_in(saved(cases.format("#2.5,1,2,3,4,5")) + ":order=F").shape == (N, 2)


def test_nor_does_an_empty_first_one(loads_in):
    assert "line 1" in str(loads_in(saved(",,,,,\n1.5,2,3,4,5,7\n3,3,3,3,3,3.5\n") + ":order=F"))


def test_a_square_beside_a_vector_is_taken_for_a_only_if_it_is(cluster, loads_in):
    np.savez("model.npz", load_matrix=A, vector=B)
    assert "several datasets" in str(loads_in("model.npz"))
    job = cluster.ask("solve", "model.npz", "model.npz", output="x.npy")["id"]
    assert A @ np.load("x.npy") == pytest.approx(B)
    assert "several datasets" in cluster.run("solve", "model.npz", matrix_of=job, output="x.npy").stderr
    with pytest.raises(farsolve.InvalidInput, match="several datasets"):
        farsolve.Client(cluster.config).attach(job).solve("model.npz")
    np.savez("model.npz", K=A, f=2 * B)
    cluster.ask("solve", "model.npz", matrix_of=job, output="x.npy")
    assert A @ np.load("x.npy") == pytest.approx(2 * B)
    np.savez("model.npz", Amat=A, rhs=B), np.savez("loads.npz", unit_loads=A, rhs=B)
    assert loads_in("model.npz") == pytest.approx(B) and "several datasets" in str(loads_in("loads.npz"))


def test_a_model_that_was_saved_without_its_loads_is_refused(cluster, loads_in):
    np.savez("model.npz", K=A), scipy.io.savemat("model.mat", {"K": A})
    for name in "model.npz", "model.mat":
        assert "no dataset that could be b" in cluster.run("solve", name, name, output="x.npy").stderr
    cluster.ask("solve", "model.npz", "model.npz:K", output="x.npy")
    assert np.load("x.npy") == pytest.approx(np.eye(N), abs=1e-9)


def test_netcdf_has_gaps_in_complex_and_short_variables_too(loads_in):
    with netCDF4.Dataset("b.nc", "w") as file:
        file.createDimension("i", N), file.createDimension("case", None)
        pair = file.createCompoundType(np.dtype([("r", "f8"), ("i", "f8")]), "pair")
        for name, last in (("marked", -9999 - 9999j), ("unmarked", 1j)):
            loads = file.createVariable(name, pair, ("i",))
            loads[:] = np.r_[B[:-1], last].view(pair.dtype)
            loads.setncattr("missing_value", np.array([-9999 - 9999j]).view(pair.dtype))
        for name, cases in (("long", 3), ("short", 2)):
            file.createVariable(name, "f8", ("case", "i"))[:cases] = [B] * cases
    assert "missing" in str(loads_in("b.nc:marked")) and "missing" in str(loads_in("b.nc:short,order=F"))
    assert loads_in("b.nc:unmarked")[-1] == pytest.approx(1j)
    assert loads_in("b.nc:long,order=F").shape == (N, 3)


def test_the_parts_of_a_complex_load_are_no_two_cases(loads_in, configured):
    parts = np.column_stack([B, B[::-1]])
    with h5py.File("b.h5", "w") as file:
        for name, marks in (("petsc", {"complex": 1}), ("triqs", {"__complex__": "1"}),
                            ("flagged", {"is_complex": True}), ("real", {"complex": 0}),
                            ("denied", {"complex": "False"})):
            file.create_dataset(name, data=parts).attrs.update(marks)
    with netCDF4.Dataset("b.nc", "w") as file:
        for side, length in ("dof", N), ("complex", 2), ("case", 2):
            file.createDimension(side, length)
        for side in "complex", "case":
            file.createVariable(f"by_{side}", "f8", ("dof", side))[:] = parts
    for name in "b.h5:petsc", "b.h5:triqs", "b.h5:flagged", "b.nc:by_complex":
        assert "parts of complex numbers" in str(loads_in(name)), name
    for name in "b.h5:real", "b.h5:denied", "b.nc:by_case":
        assert loads_in(name) == pytest.approx(parts)
    with h5py.File("b.h5") as file, pytest.raises(farsolve.InvalidInput, match="parts of complex numbers"):
        farsolve.solve(A, file["petsc"])


def saved_as_sparse(flags, count, *numbers):
    def element(kind, data):
        return struct.pack("<II", kind, len(data)) + data + bytes(-len(data) % 8)

    parts = [(6, struct.pack("<II", flags, count)), (5, struct.pack("<ii", N, 1)), (1, b"b"),
             (5, np.arange(count, dtype="i4").tobytes()), (5, struct.pack("<ii", 0, count)), *numbers]
    Path("b.mat").write_bytes(b"MATLAB 5.0 MAT-file".ljust(116) + bytes(8) + b"\0\1IM"
                              + element(14, b"".join(element(*part) for part in parts)))
    return "b.mat"


@pytest.mark.parametrize("count", [N // 2, N])
def test_the_indices_of_octaves_sparse_logical_loads_are_not_taken_for_them(loads_in, count):
    assert "as double" in str(loads_in(saved_as_sparse(0x209, count, (9, np.ones(count).tobytes()))))
    scipy.io.savemat("b.mat", {"a_long_name_of_loads": B > 0}, do_compression=count == N)
    assert loads_in("b.mat").ravel() == pytest.approx(1. * (B > 0), abs=1e-9)


def test_sparse_imaginary_parts_are_not_cast_to_the_type_of_the_real_ones(loads_in):
    def read(kind, real):
        return loads_in(saved_as_sparse(0x805, N, (kind, real.tobytes()), (9, B.tobytes())))

    assert read(9, np.ones(N)).ravel() == pytest.approx(1 + 1j * B)
    assert "full(b)" in str(read(2, np.ones(N, "u1")))


def test_python_reads_an_open_dataset_as_it_would_its_file(loads_in, configured):
    body = np.random.default_rng(0).random((60, 60)) / 7
    body -= np.diag(body.sum(1))
    with netCDF4.Dataset("model.nc", "w") as file:
        file.createDimension("i", 60), file.createDimension("dof", N)
        for name, sides, values in (("K", ("i", "i"), body), ("f", ("dof",), B)):
            packed = file.createVariable(name, "i2", sides)
            packed.scale_factor, packed.add_offset = np.ptp(values) / 65000, (values.max() + values.min()) / 2
            packed[:] = values
    with h5py.File("model.h5", "w") as file:
        file.create_dataset("K", data=body, scaleoffset=6)
    for opener, name in ((h5py.File, "model.h5"), (netCDF4.Dataset, "model.nc")):
        with opener(name) as file, pytest.raises(np.linalg.LinAlgError):
            farsolve.solve(file["K"], np.sin(np.arange(60)))
    with h5py.File("model.nc") as file, farsolve.lu_factor(A) as lu:
        assert A @ farsolve.lu_solve(lu, file["f"]) == pytest.approx(B, abs=1e-4)
        with pytest.raises(farsolve.InvalidInput, match="other numbers"):
            farsolve.solve(iter([file["K"]]), np.ones(60))


def test_options_are_obeyed_or_refused(cluster, loads_in):
    assert cluster.ask("example", "random", "010", "padded", seed="010") | {"A": 0, "b": 0} == \
        cluster.ask("example", "random", 10, "plain", seed=10) | {"A": 0, "b": 0}
    for output in ("x.csv:decimal=comma", "x.csv:delimiter=semicolon", "x.csv:columns=1", "-"):
        assert cluster.run("solve", "A.npy", "b.npy", "-o", output).code == BAD_INPUT
    B.tofile("b.bin")
    assert "leave out" in str(loads_in("b.bin:dtype=float64,columns=2"))
    job = new_id()
    assert "no options" in subprocess.run(
        [program(), "upload", f"--id={job}", "/dev/stdin:order=F", f"--n={N}", f"--run={issued(job)}"],
        input=Path("A.npy").read_bytes(), capture_output=True,
        env={"FARSOLVE_CONFIG": str(cluster.config)}).stderr.decode()


@pytest.mark.parametrize("form", ["csc", "coo"])
def test_python_takes_sparse_loads(configured, form):
    assert A @ farsolve.solve(A, scipy.sparse.csc_matrix(B[:, None]).asformat(form))[:, 0] == pytest.approx(B)


@pytest.mark.parametrize("file", ["model.npz", "model.h5"])
def test_no_dataset_is_passed_over_that_may_be_the_one_meant(cluster, loads_in, file):
    def save(**arrays):
        np.savez("model.npz", **arrays)
        with h5py.File("model.h5", "w") as root:
            root.update(arrays)

    save(K=np.eye(N), frequencies=abs(B))
    assert "several datasets" in str(loads_in(file))
    assert "several datasets" in cluster.run("solve", "A.npy", "b.npy", scales=file, output="x.npy").stderr
    save(omega=[2.5], b=B)
    Path("data").write_text("6 real")
    assert "several datasets" in cluster.run("sweep", model=WAYWARD, data="data", parameters=file,
                                             group=new_id(), output="out").stderr
    assert loads_in(file) == pytest.approx(B)


@pytest.mark.parametrize("file", ["model.npz", "model.h5", "model.mat"])
@pytest.mark.parametrize("name", ["x", "coords", "node_pos_x"])
def test_a_mesh_or_an_answer_beside_a_is_not_taken_for_b(loads_in, file, name):
    arrays = {"K": A, name: B}
    np.savez("model.npz", **arrays), scipy.io.savemat("model.mat", arrays)
    with h5py.File("model.h5", "w") as root:
        root.update(arrays)
    a = file + ":order=C" * file.endswith("h5")
    reply = subprocess.run([program(), "solve", "--here", a, file, "-o", "x.npy"], capture_output=True,
                           text=True)
    assert reply.returncode == BAD_INPUT and f"FILE:{name}" in reply.stderr
    assert loads_in(f"{file}:{name}").ravel() == pytest.approx(B)
    np.savez("alone.npz", **{name: B})
    assert loads_in("alone.npz") == pytest.approx(B)


def test_python_takes_a_series_by_position_whatever_its_index(configured):
    for index in np.linspace(0, 300, N), [4.0, 2, 6, 1, 5, 3]:
        assert A @ farsolve.solve(A, pandas.Series(B, index=index)) == pytest.approx(B)
