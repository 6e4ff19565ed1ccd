"""What ordinary programs write is read, and its near misses are not."""

import fcntl
import struct
from pathlib import Path

import farsolve
import h5py
import hdf5storage
import numpy as np
import pytest
import scipy.io
import scipy.sparse
import scipy.sparse.linalg
from test_doubtful_files import A, B, N, loads_in, saved

__all__ = ["loads_in"]
WHOLE = np.array([1250, 0, 4400, 0, 920, 3050])
WAVES = B + 1j * B[::-1]


def is_read_as(got, loads):
    return not isinstance(got, str) and got.ravel() == pytest.approx(loads, rel=1e-6, abs=1e-9)


def sparse(loads, dtype=None):
    return scipy.sparse.csc_matrix(loads[:, None], dtype=dtype)


def records(*contents):
    marker = struct.Struct("i").pack
    Path("f.dat").write_bytes(b"".join(marker(len(each)) + each + marker(len(each)) for each in contents))
    return "f.dat:dtype=float64"


@pytest.mark.parametrize("version", ["4", "5"])
def test_mat_files_may_have_loads_in_any_shape_and_type(loads_in, version):
    types = [(B, "f8"), (B, "f4"), (WAVES, "c16"), (WAVES, "c8"), (WHOLE, "i2"), (WHOLE, "u4"), (WHOLE, "u8")]
    for loads, dtype in types:
        for stored in (loads.astype(dtype), loads.astype(dtype)[:, None], sparse(loads, dtype)):
            scipy.io.savemat("b.mat", {"K": A, "title": "dam", "f": stored}, format=version)
            assert is_read_as(got := loads_in("b.mat"), loads), (stored, got)


@pytest.mark.parametrize("form", ["csr", "coo"])
def test_sparse_loads_of_version_4_never_change_their_load_cases(loads_in, form):
    scipy.io.savemat("b.mat", {"f": scipy.sparse.csr_matrix(A[:, :2]).asformat(form)}, format="4")
    assert is_read_as(got := loads_in("b.mat"), A[:, :2].ravel()), got


def test_a_sparse_vector_of_one_dimension_is_a_vector(loads_in):
    places = np.flatnonzero(WHOLE)
    common = {"shape": (N,), "data": WHOLE[places], "_is_array": True}
    np.savez("coo.npz", format=b"coo", coords=places[None], **common)
    np.savez("csr.npz", format=b"csr", indices=places, indptr=[0, len(places)], **common)
    for name in "coo.npz", "csr.npz":
        assert is_read_as(got := loads_in(name), WHOLE) and got.shape == (N,), got


def test_a_named_type_is_no_dataset(loads_in):
    with h5py.File("b.h5", "w") as file:
        file["pair"] = WAVES.dtype
        file.create_dataset("f", data=WAVES, dtype=file["pair"])
    assert is_read_as(got := loads_in("b.h5"), WAVES), got


def test_a_dataset_that_the_library_cannot_open_is_not_denied(loads_in):
    with h5py.File("b.h5", "w") as file:
        file["f"] = B
    float64 = b"\x20\x3f\0\x08\0\0\0"  # its description, after the version and the class
    Path("b.h5").write_bytes(Path("b.h5").read_bytes().replace(b"\x11" + float64, b"\x91" + float64))
    assert "newer form" in loads_in("b.h5:f")


def test_a_pipe_is_refused_as_one(loads_in):
    assert "a pipe gives its numbers only once" in loads_in("-")


def test_a_matrix_needs_no_slices_but_its_entries(configured):
    class Converting:
        shape, dtype = A.shape, A.dtype

        def __array__(self, dtype=None):
            return A

    assert A @ farsolve.solve(Converting(), B) == pytest.approx(B)
    with pytest.raises(farsolve.InvalidInput, match="needs its entries"):
        farsolve.solve(scipy.sparse.linalg.aslinearoperator(A), B)


def test_a_large_dataset_is_read_though_a_writer_has_locked_its_file(scratch):
    n = 2100
    with h5py.File(scratch / "A.h5", "w") as file:
        file["A"] = 2 * np.eye(n)
    with open(scratch / "A.h5") as writer, h5py.File(scratch / "A.h5", locking=False) as file:
        fcntl.flock(writer, fcntl.LOCK_EX)
        assert farsolve.solve(file["A"], np.ones(n), here=True) == pytest.approx(0.5)


def test_a_row_of_matlab_v73_is_a_vector(loads_in):
    hdf5storage.savemat("b.mat", {"f": B[None, :]}, store_python_metadata=False)
    assert is_read_as(loads_in("b.mat"), B)


def test_singles_in_mat_files_count_as_rounded(cluster, loads_in):
    scipy.io.savemat("A.mat", {"A": A.astype("f4"), "f": B}, format="4")
    assert cluster.ask("solve", "A.mat", "A.mat", output="x.npy")["entry_error"] > 1e-8
    assert A @ np.load("x.npy").ravel() == pytest.approx(B, abs=1e-5)
    np.save("soft.npy", np.diag(np.arange(1., N + 1)) * 2.0**-30 + 1)
    for dtype, state in (("f8", "solved"), ("f4", "failed")):
        scipy.io.savemat("b.mat", {"f": sparse(np.full(N, 1 / 3), dtype)})
        assert cluster.run("solve", "soft.npy", "b.mat", output="x.npy", json=True).json["state"] == state


def test_a_mat_file_of_version_4_that_is_cut_short_is_refused(loads_in):
    scipy.io.savemat("b.mat", {"f": B, "g": 2 * B}, format="4")
    whole = Path("b.mat").read_bytes()
    for size in (30, len(whole) // 2 + 3, len(whole) // 2 + 12, len(whole) - 1):
        Path("b.mat").write_bytes(whole[:size])
        assert "truncated" in str(loads_in("b.mat"))


def test_fortran_records_may_be_empty_or_hold_several_things(cluster, loads_in):
    assert is_read_as(loads_in(records(b"", B.tobytes(), b"")), B)
    assert is_read_as(loads_in(records(b"", B.tobytes()) + ",records=2"), B)
    assert "nothing in" in str(loads_in(records(b"", B.tobytes()) + ",records=1"))
    name = records(struct.pack("i", N) + A.tobytes("F") + B.tobytes())
    cluster.ask("solve", f"{name},order=F,records=1,offset=4,shape={N}x{N}",
                f"{name},records=1,offset={4 + A.nbytes}", output="x.npy")
    assert A @ np.load("x.npy") == pytest.approx(B)
    assert "several things" in str(loads_in(f"{name},shape={N}"))
    np.zeros(N).tofile("zeros.bin")
    assert is_read_as(loads_in("zeros.bin:dtype=float64"), 0 * B)


def test_a_dataset_may_have_an_equals_sign_in_its_path(loads_in):
    with h5py.File("b.h5", "w") as file:
        file["f=2.5/b"], file["order=F"] = B, 2 * B
    assert is_read_as(loads_in("b.h5:f=2.5/b"), B) and is_read_as(loads_in("b.h5:/order=F"), 2 * B)


def test_complex_numbers_of_cpp_are_told_from_an_accountants_negative_ones(loads_in):
    assert is_read_as(loads_in(saved("(4400.5,1875)\n" + 5 * "(1,250)\n")), [4400.5 + 1875j, *5 * [1 + 250j]])
    for doubtful in ("(1,250.5)", "(1.250,5)", "(12,5)"):
        assert "negative" in str(loads_in(saved(f"{doubtful}\n" + 5 * "7\n")))
    assert is_read_as(loads_in("numbers.txt:decimal=point"), [12 + 5j, *5 * [7]])
    assert "label" in str(loads_in(saved("dof,load\n" + 6 * '"(7, 1)",4400.5\n')))
    assert "negative" in str(loads_in(saved(6 * "(1,250)\n") + ":decimal=point"))


@pytest.mark.parametrize("form", ["csc", "csr", "coo"])
def test_sparse_loads_may_all_be_zero(loads_in, form):
    scipy.sparse.save_npz("b.npz", sparse(0 * B).asformat(form))
    assert is_read_as(loads_in("b.npz"), 0 * B)
    for version in "45":
        scipy.io.savemat("b.mat", {"f": sparse(0 * B).asformat(form)}, format=version)
        assert is_read_as(got := loads_in("b.mat"), 0 * B), got


def test_a_packed_dataset_may_be_compressed_with_lzf(loads_in, configured):
    body = np.random.default_rng(0).random((60, 60)) / 7
    body -= np.diag(body.sum(1))
    with h5py.File("A.h5", "w") as file:
        x = farsolve.solve(file.create_dataset("A", data=A, scaleoffset=9, compression="lzf"), B)
        floating = file.create_dataset("K", data=body, scaleoffset=6, compression="lzf")
        with pytest.raises(np.linalg.LinAlgError):
            farsolve.solve(floating, np.sin(np.arange(60)))
    assert A @ x == pytest.approx(B)


def test_an_open_file_may_have_names_in_another_encoding(loads_in, configured):
    with h5py.File("A.h5", "w") as file:
        file["Größe".encode("latin-1")], file["A"] = [1.0], A
        assert A @ farsolve.solve(file["A"], B) == pytest.approx(B)


def test_an_open_dataset_may_have_a_path_that_is_not_utf_8(loads_in, configured):
    path = "Brücke/K".encode("latin-1")
    with h5py.File("A.h5", "w") as file:
        file["bridge/K"] = A
        file["bridge/K"].attrs["valid_min"] = -100
        file.id.move(b"bridge", path[:-2])
    with h5py.File("A.h5") as file:
        assert A @ farsolve.solve(file[path], B) == pytest.approx(B)
