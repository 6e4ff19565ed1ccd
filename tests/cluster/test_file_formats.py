"""Files as people have them are solved as they are meant, or refused. numpy checks each x."""

import os
import subprocess
import zipfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

import h5py
import hdf5storage
import netCDF4
import numpy as np
import pytest
import scipy.io
import scipy.sparse
from test_files import (COMPLEX, REAL, Array, B, N, assert_solves, in_scratch, job_for,  # noqa: F401
                        refusal, save_hdf5, two_arrays)

from farsolve_lab import Cluster, issued, program

ARCHIVES: dict[str, Callable[[str, dict[str, Array]], object]] = {
    "v6.mat": scipy.io.savemat, "v7.mat": partial(scipy.io.savemat, do_compression=True),
    "stored.npz": lambda file, arrays: np.savez(file, **arrays),
    "deflated.npz": lambda file, arrays: np.savez_compressed(file, **arrays)}


def test_plain_hdf5_must_say_its_order_wherever_both_would_fit(cluster: Cluster) -> None:
    save_hdf5("m.h5", REAL.T)
    save_hdf5("m.h5", B.T, name="loads")
    for a, b in ("m.h5", "b.npy"), ("m.h5:model/K", "b.npy"), ("A.npy", "m.h5:model/K"):
        assert "needs its order" in refusal(cluster, a, b)
    assert "needs its order" in cluster.run("upload", "m.h5:model/K", id="files-no-order", n=N).stderr
    assert "wrong length" in refusal(cluster, "A.npy", "m.h5")
    assert_solves(cluster, "m.h5:order=F", REAL, "m.h5:order=F")
    hdf5storage.savemat("m.mat", {"K": REAL})
    assert "its own order" in refusal(cluster, "m.mat:order=C")


def test_netcdf_variables_are_unpacked_and_their_gaps_refused(cluster: Cluster) -> None:
    with netCDF4.Dataset("m.nc", "w") as file:
        file.createDimension("i", N)
        for dtype in "i2", "i8":
            packed = file.createVariable(dtype, dtype, ("i", "i"), zlib=True)
            packed.scale_factor, packed.add_offset = 0.25, 5.0
            packed[:] = REAL
        file.createVariable("unwritten", "f8", "i")
        for dtype in "f4", "f8", "i4":
            file.createVariable(f"short-{dtype}", dtype, "i")[:-1] = 1
        file.createVariable("filled", "f8", "i", fill_value=-999)[:-1] = 1
        for key, value in ("missing_value", 7), ("valid_max", 7), ("valid_range", [1, N]):
            file.createVariable(key, "i8", "i")[:] = np.arange(N)
            file[key].setncattr(key, value)
    for name in "i2", "i8":
        assert_solves(cluster, f"m.nc:{name},order=C", REAL)
    for name in "unwritten short-f4 short-f8 short-i4 filled missing_value valid_max valid_range i".split():
        assert "never written" in refusal(cluster, "A.npy", f"m.nc:{name}")
    with h5py.File("m.h5", "w") as root:
        root.create_dataset("b", data=B).attrs["scale_factor"] = 2
    assert "only netCDF defines" in refusal(cluster, "A.npy", "m.h5")


def test_netcdfs_coordinates_are_not_taken_for_loads(cluster: Cluster) -> None:
    with netCDF4.Dataset("m.nc", "w") as file:
        file.createDimension("node", N)
        file.createVariable("node", "f8", "node")[:] = np.arange(N)
        file.createVariable("K", "f8", ("node", "node"))[:] = REAL
    assert "no dataset that could be b" in refusal(cluster, "m.nc:order=C", "m.nc")
    with netCDF4.Dataset("m.nc", "a") as file:
        file.createVariable("f", "f8", "node")[:] = B[:, 0]
    assert_solves(cluster, "m.nc:order=C", REAL, "m.nc", B[:, 0])


def test_a_second_array_in_a_npy_file_is_not_passed_over(cluster: Cluster) -> None:
    two_arrays("both.npy")
    assert "goes on after its first array" in refusal(cluster, "A.npy", "both.npy")


@pytest.mark.parametrize("file", ARCHIVES)
def test_arrays_in_archives_are_found_or_named(cluster: Cluster, file: str) -> None:
    ARCHIVES[file](file, {"K": REAL, "f": B, "title": np.array("a dam"), "omega": np.array(3.0)})
    assert_solves(cluster, file, REAL, file)
    assert "It holds K, f" in refusal(cluster, f"{file}:M")
    assert "its own order" in refusal(cluster, f"{file}:order=C")
    many = np.random.default_rng(1).standard_normal((N, 2200)).view(complex)  # of more than one piece
    ARCHIVES[file](file, {"Z": np.asfortranarray(COMPLEX), "I": REAL.astype("i2"), "many": many})
    assert "several datasets" in refusal(cluster, file)
    assert_solves(cluster, f"{file}:I", REAL)
    assert_solves(cluster, f"{file}:Z", COMPLEX, f"{file}:many", many)


@pytest.mark.parametrize("file", ARCHIVES)
def test_a_damaged_archive_is_refused(cluster: Cluster, file: str) -> None:
    ARCHIVES[file](file, {"f": B})
    whole = bytearray(Path(file).read_bytes())
    Path(file).write_bytes(whole[:-9])
    assert "truncated" in refusal(cluster, "A.npy", file)
    whole[len(whole) // 2] ^= 1
    Path(file).write_bytes(whole)
    assert file == "v6.mat" or "damaged" in refusal(cluster, "A.npy", file)  # that has no checksum


def test_octaves_mat_files_are_read_and_what_is_no_dense_array_is_named(cluster: Cluster) -> None:
    script = """K = [1 2; 3 5]; Z = single(K + 1i); f = [true; false]; S = sparse(K); s.K = K; c = {K};
        t = 'ab'; e = []; save -v7 m.mat; save -v7 two.mat K S; save text.mat f"""
    subprocess.run(["octave-cli", "--eval", script], check=True)
    k, f = np.array([[1., 2], [3, 5]]), np.array([[1.], [0]])
    assert_solves(cluster, "m.mat:K", k, "m.mat:f", f)
    assert_solves(cluster, "m.mat:Z", k + 1j, "m.mat:f", f)
    advice = {"m.mat:S": "full(S)", "m.mat:s": "a struct", "m.mat:c": "a cell", "m.mat:t": "as text",
              "m.mat:e": "is empty", "two.mat": "several datasets", "text.mat": "save -v7"}
    for name, sentence in advice.items():
        assert sentence in refusal(cluster, name)


def test_other_zip_archives_are_told_what_to_do(cluster: Cluster) -> None:
    scipy.sparse.save_npz("sparse.npz", scipy.sparse.eye(N, format="csr"))
    with zipfile.ZipFile("loads.xlsx", "w") as book:
        book.writestr("xl/workbook.xml", "<workbook/>")
    assert "toarray()" in refusal(cluster, "A.npy", "sparse.npz:data")
    assert "as CSV" in refusal(cluster, "A.npy", "loads.xlsx")


@pytest.mark.parametrize("b", [B, B[:, 0], B + 1j])
def test_loads_are_read_from_text_and_so_is_an_x_that_was_written_as_text(cluster: Cluster, b: Array) -> None:
    np.savetxt("A.txt", REAL)
    np.savetxt("b.csv", b, delimiter=",", header="loads")
    assert_solves(cluster, "A.txt:order=C", REAL, "b.csv", b)
    x = np.load("x.npy")
    for name in "x.csv", "x.txt":
        cluster.ask("solve", "A.npy", "b.csv", "-o", name, id=job_for(REAL, b))
        assert_solves(cluster, "A.npy", REAL, name, x)


def test_sparse_loads_from_scipy_are_read(cluster: Cluster) -> None:
    scipy.io.mmwrite("b.mtx", scipy.sparse.eye(N, 4, -3))
    assert_solves(cluster, "A.npy", REAL, "b.mtx", np.eye(N, 4, -3))


@pytest.mark.parametrize("loads", [np.eye(N, 4, -3, int), np.eye(N, 4, -3) * [1.5, 2j, 0, 3 - 1j]])
def test_sparse_loads_are_the_same_job_from_scipys_archives_and_mat_files(cluster: Cluster,
                                                                          loads: Array) -> None:
    for form in "csr", "csc", "coo", "dia":
        scipy.sparse.save_npz(f"{form}.npz", scipy.sparse.coo_matrix(loads).asformat(form))
    scipy.io.savemat("scipy.mat", {"f": scipy.sparse.csc_matrix(loads),
                                   "mask": scipy.sparse.csc_matrix(loads != 0)})
    scipy.io.savemat("g.mat", {"g": loads * 1.0})
    subprocess.run(["octave-cli", "--eval", "load g.mat; f = sparse(g); save -v7 octave.mat f"], check=True)
    for name in "csr.npz", "csc.npz", "coo.npz", "scipy.mat:f", "octave.mat":
        assert_solves(cluster, "A.npy", REAL, name, loads * 1.0)
    assert_solves(cluster, "A.npy", REAL, "scipy.mat:mask", (loads != 0) * 1.0)
    assert "tocsc()" in refusal(cluster, "A.npy", "dia.npz")
    assert "toarray()" in refusal(cluster, "csr.npz")
    for part in "indices", "indptr", "shape":
        np.savez("broken.npz", **dict(np.load("csr.npz")) | {part: np.load("csr.npz")[part] + 1})
        assert "damaged" in refusal(cluster, "A.npy", "broken.npz")


def test_text_in_a_pipe_is_not_taken_for_raw_numbers(cluster: Cluster) -> None:
    words = "upload /dev/stdin:dtype=float64,order=C --id files-piped-text --n 2".split()
    words += ["--run", issued("files-piped-text")]
    ended = subprocess.run([program(), *words], input="1250.25 -310.75\n4400.50 1875.00\n", text=True,
                           capture_output=True, env=os.environ | {"FARSOLVE_CONFIG": str(cluster.config)})
    assert ended.returncode == 2 and "is text" in ended.stderr
