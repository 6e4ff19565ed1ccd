"""Files that other software wrote, solved on a real cluster.

The service cannot notice a transposed matrix, so numpy checks each x against the matrix that was meant.
"""

import fcntl
import hashlib
import os
import pickle
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import h5py
import hdf5storage
import numpy as np
import pytest
import scipy.io
import scipy.sparse
from numpy.typing import NDArray

import farsolve
from farsolve_lab import Cluster, Running, issued, program, wait_until
from farsolve_lab.processes import peak_resident_bytes

Array = NDArray[Any]
WRITERS = Path(__file__).parent / "writers"
N = 61
RANDOM = np.random.default_rng(0)
REAL = RANDOM.integers(-99, 99, (N, N)).astype(float)  # so that every dtype holds it
COMPLEX = REAL + 1j * RANDOM.integers(-99, 99, (N, N))
B = RANDOM.standard_normal((N, 3))
FORMULA = 1 / np.add.outer(np.arange(1, N + 1), 2 * np.arange(1, N + 1)) + np.eye(N)


@pytest.fixture(autouse=True)
def in_scratch(scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(scratch)
    np.save("A.npy", REAL)
    np.save("b.npy", B)


def job_for(*arrays: Array) -> str:
    """One job for each system: a further file must give the same numbers to the last bit."""
    return "files-" + hashlib.sha256(b"".join((each + 0).tobytes() for each in arrays)).hexdigest()[:16]


def assert_solves(cluster: Cluster, a_name: str, a: Array, b_name: str = "b.npy", b: Array = B) -> None:
    cluster.ask("solve", a_name, b_name, "-o", "x.npy", id=job_for(a, b))
    np.testing.assert_allclose(a @ np.load("x.npy"), b, atol=1e-9)
    # To the Python package, the same names must mean the same numbers.
    farsolve.Client(cluster.config).submit(a_name, b_name, id=job_for(a, b))


def refusal(cluster: Cluster, a_name: str, b_name: str = "b.npy", x_name: str = "x.npy") -> str:
    reply = cluster.run("solve", a_name, b_name, "-o", x_name, json=True)
    assert reply.code == 2, reply
    return str(reply.json["error"])


def save_hdf5(file: str, data: Array, **options: object) -> None:
    with h5py.File(file, "a") as open_file:
        open_file.create_dataset(options.pop("name", "model/K"), data=data, **options)


def solve_while(cluster: Cluster, meanwhile: Callable[[], object], *words: str) -> tuple[int, str]:
    """`meanwhile` comes after the command has opened its files, and before it sends anything: it must first
    tell the job's id, and its standard error is a pipe that is full until then."""
    ours, theirs = os.pipe()
    os.write(theirs, b" " * fcntl.fcntl(theirs, fcntl.F_GETPIPE_SZ))
    command = subprocess.Popen([program(), "solve", *words], stdout=subprocess.DEVNULL, stderr=theirs,
                               env=os.environ | {"FARSOLVE_CONFIG": str(cluster.config)})
    os.close(theirs)

    def has_its_draft() -> bool:
        with suppress(FileNotFoundError):
            names = [file.readlink().name for file in Path(f"/proc/{command.pid}/fd").iterdir()]
            return any(name.startswith(("#", ".farsolve")) for name in names)
        return False

    with open(ours) as said:
        wait_until(has_its_draft, "the command to open its files")
        meanwhile()
        text = said.read().strip()
    return command.wait(), text


def test_raw_files_from_numpy_are_read_in_the_order_that_is_stated(cluster: Cluster) -> None:
    REAL.tofile("rows")
    COMPLEX.T.astype(">c8").tofile("columns")
    B.T.tofile("b")
    assert_solves(cluster, "rows:dtype=float64,order=C", REAL, f"b:dtype=float64,shape={N}x3,order=F")
    assert_solves(cluster, "columns:order=F,dtype=>c8", COMPLEX)
    assert "needs its order" in refusal(cluster, "rows:dtype=float64")
    assert "dtype=TYPE,order=ORDER" in refusal(cluster, "rows")
    assert "not a square matrix" in refusal(cluster, "rows:dtype=float32,order=C")


def test_files_from_a_fortran_program_are_read_by_columns(cluster: Cluster) -> None:
    # It splits records as it otherwise does at 2 GB.
    subprocess.run(["gfortran", "-fmax-subrecord-length=999", WRITERS / "unformatted.f90", "-o", "write"],
                   check=True)
    subprocess.run("./write", check=True)
    for name in ("stream.dat:dtype=float64,order=F", "record.dat:dtype=float64,order=F",
                 "big-endian.dat:dtype=>f8,order=F,offset=4", "text.mtx", "records.dat:dtype=float64,order=F",
                 "model.dat:dtype=>f8,order=F,records=2"):
        assert_solves(cluster, name, FORMULA)
    assert "records=K" in refusal(cluster, "model.dat:dtype=>f8,order=F")


@pytest.mark.parametrize("a, options", [
    (REAL, {}), (REAL, {"dtype": ">f4", "chunks": (7, 13)}), (REAL, {"dtype": "i8", "chunks": (N, 1)}),
    (REAL, {"compression": "gzip", "shuffle": True, "fletcher32": True, "chunks": (16, 16)}),
    (COMPLEX, {}), (COMPLEX, {"dtype": "c8", "compression": "gzip"})])
def test_datasets_from_h5py_are_read_as_h5py_shows_them(
        cluster: Cluster, a: Array, options: dict[str, object]) -> None:
    save_hdf5("m.h5", a, **options)
    save_hdf5("m.h5", B, name="loads")
    save_hdf5("m.h5", np.array(3.0), name="frequency")
    assert_solves(cluster, "m.h5:order=C", a, "m.h5")
    save_hdf5("m.h5", a.T, name="by-columns", **options)
    assert_solves(cluster, "m.h5:by-columns,order=F", a, "m.h5:/loads")
    assert "by-columns, model/K" in refusal(cluster, "m.h5")


def test_matlab_files_from_libmatio_are_read_by_columns(cluster: Cluster) -> None:
    subprocess.run(["gcc", WRITERS / "matio.c", "-lmatio", "-o", "write"], check=True)
    subprocess.run("./write", check=True)
    assert_solves(cluster, "matio.mat:A", FORMULA)
    assert_solves(cluster, "matio.mat:Z", FORMULA + 1j * FORMULA**2)


@pytest.mark.parametrize("a", [REAL, COMPLEX])
def test_matlab_files_from_hdf5storage_are_read_by_columns(cluster: Cluster, a: Array) -> None:
    hdf5storage.savemat("m.mat", {"K": a, "f": B, "title": "a dam", "omega": 3.0})
    assert_solves(cluster, "m.mat", a, "m.mat")


@pytest.mark.parametrize("symmetry, field, a", [
    ("general", "real", REAL), ("general", "integer", REAL), ("general", "complex", COMPLEX),
    ("symmetric", "complex", COMPLEX + COMPLEX.T), ("hermitian", "complex", COMPLEX + COMPLEX.T.conj()),
    ("skew-symmetric", "real", (REAL - REAL.T)[1:, 1:])])  # of an odd order it would be singular
def test_matrix_market_arrays_from_scipy_are_read_with_their_symmetry(
        cluster: Cluster, symmetry: str, field: str, a: Array) -> None:
    scipy.io.mmwrite("A.mtx", a.astype(int) if field == "integer" else a, "a comment", symmetry=symmetry)
    scipy.io.mmwrite("b.mtx", B[:len(a)], precision=17)
    assert scipy.io.mminfo("A.mtx")[3:] == ("array", field, symmetry)
    assert_solves(cluster, "A.mtx", a, "b.mtx", B[:len(a)])


@pytest.mark.parametrize("a, b", [(REAL, B), (COMPLEX, B), (REAL, B[:, 0])])
def test_other_software_reads_x_in_each_format(cluster: Cluster, a: Array, b: Array) -> None:
    np.save("A.npy", a)
    np.save("b.npy", b)
    assert_solves(cluster, "A.npy", a, "b.npy", b)
    x = np.load("x.npy")
    readers: dict[str, Callable[[], Array]] = {
        "x.h5": lambda: h5py.File("x.h5")["x"][()],
        "y.h5:results/u,order=F": lambda: h5py.File("y.h5")["results/u"][()].T,
        "x.mat:u": lambda: hdf5storage.loadmat("x.mat")["u"],
        "x.npz": lambda: np.load("x.npz")["x"],
        "y.npz:u": lambda: np.load("y.npz")["u"],
        "y.bin:order=F,records=1":
            lambda: scipy.io.FortranFile("y.bin").read_record(x.dtype).reshape(x.shape, order="F"),
        "x.mtx": lambda: scipy.io.mmread("x.mtx"),
        "x.csv": lambda: np.loadtxt("x.csv", x.dtype, delimiter=","),
        "x.txt": lambda: np.loadtxt("x.txt", x.dtype),
        "x.bin:order=C": lambda: np.fromfile("x.bin", x.dtype).reshape(x.shape),
        "x.raw:order=F": lambda: np.fromfile("x.raw", x.dtype).reshape(x.shape, order="F")}
    for name, read in readers.items():
        cluster.ask("result", job_for(a, b), "-o", name)
        np.testing.assert_array_equal(read(), x.reshape(N, -1) if ".m" in name else x)
    assert scipy.io.matlab.matfile_version("x.mat") == (2, 0)
    assert not list(Path().glob(".farsolve*"))


def test_x_never_replaces_a_file_that_holds_other_datasets(cluster: Cluster) -> None:
    save_hdf5("m.h5", REAL)
    assert "holds 'model/K'" in refusal(cluster, "m.h5:order=C", x_name="m.h5:x")
    assert "order=C" in refusal(cluster, "A.npy", x_name="x.bin")
    assert "choose .npy" in refusal(cluster, "A.npy", x_name="x.json")
    assert ".bin and .raw" in refusal(cluster, "A.npy", x_name="x.dat:order=F,records=1")
    np.savez("both.npz", x=B, K=REAL)
    assert "holds 'K'" in refusal(cluster, "A.npy", x_name="both.npz")
    for name in ["x.h5", "x.npz"] * 2:
        cluster.ask("solve", "m.h5:order=C", "b.npy", "-o", name, id=job_for(REAL, B))


def with_attribute(file: str) -> None:
    save_hdf5(file, B, name="x")
    with h5py.File(file, "a") as root:
        root.attrs["measured on"] = "Monday"


def two_arrays(file: str) -> None:
    with open(file, "wb") as data:
        np.save(data, B)
        np.save(data, REAL)


@pytest.mark.parametrize("name, write", [
    ("model.hdf", lambda file: save_hdf5(file, REAL)), ("x.csv", lambda file: save_hdf5(file, REAL)),
    ("v7.mat", lambda file: scipy.io.savemat(file, {"mesh": REAL}, do_compression=True)),
    ("v4.mat", lambda file: scipy.io.savemat(file, {"mesh": REAL}, format="4")),
    ("workspace", lambda file: scipy.io.savemat(file, {"mesh": REAL}, appendmat=False)),
    ("x.h5", with_attribute), ("x.npy", two_arrays)])
def test_what_a_file_holds_decides_whether_it_may_be_replaced(
        cluster: Cluster, name: str, write: Callable[[str], None]) -> None:
    cluster.ask("solve", "A.npy", "b.npy", "-o", "first.npy", id=job_for(REAL, B))
    write(name)
    before = Path(name).read_bytes()
    for command in ("result", "timeline"):
        reply = cluster.run(command, job_for(REAL, B), "-o", name)
        assert reply.code == 2 and "would be replaced whole" in reply.stderr
    assert Path(name).read_bytes() == before


def test_under_a_name_of_no_known_format_only_an_earlier_x_is_replaced(cluster: Cluster) -> None:
    shutil.make_archive("model", "tar", base_dir="A.npy")
    Path("model.pickle").write_bytes(pickle.dumps({"K": REAL, "f": B}))
    for name in "model.tar", "model.pickle":
        before = Path(name).read_bytes()
        reply = cluster.run("solve", "A.npy", "b.npy", "-o", name, id=job_for(REAL, B))
        assert reply.code == 2 and "would be replaced whole" in reply.stderr
        assert Path(name).read_bytes() == before
    Path("x.out").touch()
    for _ in range(2):
        cluster.ask("solve", "A.npy", "b.npy", "-o", "x.out", id=job_for(REAL, B))


def test_x_replaces_an_earlier_x_and_never_the_input(cluster: Cluster) -> None:
    Path("link.h5").symlink_to("target.h5")
    for name in 2 * ["x.npy", "x.mat:u", "y.h5:/results//u", "link.h5", "x.csv", "x.mtx"]:
        cluster.ask("solve", "A.npy", "b.npy", "-o", name, id=job_for(REAL, B))
    np.testing.assert_array_equal(h5py.File("target.h5")["x"], np.load("x.npy"))
    assert "holds A" in refusal(cluster, "A.npy", x_name="A.npy")
    assert "holds b" in refusal(cluster, "A.npy", x_name="b.npy")


def test_data_that_is_saved_during_the_job_is_kept_and_so_is_x(cluster: Cluster) -> None:
    code, said = solve_while(cluster, lambda: save_hdf5("out.h5", REAL), "A.npy", "b.npy", "-o", "out.h5:u")
    assert code == 2 and list(h5py.File("out.h5")) == ["model"] and not list(Path().glob(".farsolve*"))
    cluster.ask(*said.split("`")[1].replace("FILE", "x.npy").split()[1:])
    np.testing.assert_allclose(REAL @ np.load("x.npy"), B, atol=1e-9)


@pytest.mark.parametrize("name, is_a, renamed", [
    ("A.npy", True, False), ("A.npy", True, True), ("m.h5", True, False), ("m.h5", True, True),
    ("A.mtx", True, False), ("b.npy", False, False)])
def test_a_file_that_is_saved_again_gets_no_job(
        cluster: Cluster, name: str, is_a: bool, renamed: bool) -> None:
    def save(factor: int) -> None:
        file, numbers = "new-" + name if renamed else name, factor * (REAL if is_a else B)
        if name.endswith(".h5"):
            with h5py.File(file, "w", locking=False) as root:
                root["K"] = numbers
        else:
            (scipy.io.mmwrite if name.endswith(".mtx") else np.save)(file, numbers)
        os.replace(file, name)

    save(1)
    os.utime(name, (0, 0))
    a_name = name.replace(".h5", ".h5:order=C")
    code, said = solve_while(cluster, lambda: save(2), a_name if is_a else "A.npy", "b.npy", "-o", "x.npy")
    assert code == 2 and f"{name} changed while it was read" in said and not Path("x.npy").exists()
    assert not said.startswith("job ") or cluster.run("status", said.split()[1]).code == 5


def test_neither_client_passes_over_a_matrix_that_it_cannot_read(cluster: Cluster) -> None:
    others: dict[str, Callable[[Any], object]] = {
        "matlab.h5": lambda root: root.create_group("K").attrs.create("MATLAB_sparse", N),
        "scipy.h5": lambda root: root.create_dataset("K/indptr", data=np.arange(N + 1)),
        "octave.h5": lambda root: root.create_dataset("K/value/cidx", data=np.arange(N + 1)),
        "records.h5": lambda root: root.create_dataset("K", (N, N), [("a", float), ("b", float)]),
        "link.h5": lambda root: root.update(K=h5py.ExternalLink("elsewhere.h5", "K"))}
    for file, add in others.items():
        with h5py.File(file, "w") as root:
            root["M"] = REAL
            add(root)
        assert "several datasets" in refusal(cluster, file)
        with pytest.raises(farsolve.InvalidInput, match="name one after a colon"):
            farsolve.Client(cluster.config).solve(file, B)


def test_octaves_matrix_lies_by_columns_however_it_is_named(cluster: Cluster) -> None:
    with h5py.File("m.h5", "w") as root:
        root["A/value"] = REAL.T
        root["A"].attrs["OCTAVE_NEW_FORMAT"] = 1
        root["soft"], root["hard"] = h5py.SoftLink("/A/value"), root["A/value"]
    for name in ("A/value/", "/A//value//", "A/./value/.", "soft", "hard"):
        assert_solves(cluster, f"m.h5:{name}", REAL)


def test_a_stream_that_cannot_be_written_damages_nothing_and_is_no_success(cluster: Cluster) -> None:
    def exit_code(words: str) -> int:
        return subprocess.run(["sh", "-c", f'exec "$0" {words}', program()], stdout=subprocess.DEVNULL,
                              env=os.environ | {"FARSOLVE_CONFIG": str(cluster.config)}).returncode

    save_hdf5("m.h5", REAL)
    for streams, code in {">&-": 2, "2>&-": 0, "<&- >&- 2>&-": 2, "2>/dev/full": 0, ">/dev/full": 2}.items():
        assert exit_code(f"solve m.h5:order=C b.npy -o x.bin:order=C {streams}") == code
        np.testing.assert_allclose(REAL @ np.fromfile("x.bin").reshape(B.shape), B, atol=1e-9)
        os.remove("x.bin")
    assert exit_code("list --json >/dev/full") == exit_code("--help >/dev/full") == 2
    assert exit_code("status nobody --json >/dev/full 2>&1") == 5


def test_what_is_not_supported_is_told_what_to_do(cluster: Cluster) -> None:
    scipy.io.netcdf_file("old.nc", "w").close()
    scipy.io.mmwrite("sparse.mtx", scipy.sparse.eye(N))
    np.savetxt("A.gz", REAL)
    save_hdf5("m.h5", REAL, name="lzf", compression="lzf")
    save_hdf5("m.h5", np.full((N, N), 2**53 + 1), name="long")
    save_hdf5("m.h5", np.ones((2, 2, 2)), name="cube")
    with h5py.File("m.h5", "a") as file:
        file.create_group("S").attrs["MATLAB_sparse"] = N
    advice = {"old.nc": "nccopy", "sparse.mtx": "toarray()", "A.gz": "gunzip", "m.h5:lzf": "with gzip",
              "m.h5:long,order=C": "cannot hold exactly", "m.h5:cube": "(2, 2, 2)", "m.h5:S": "full(S)",
              "m.h5:K": "It holds S, cube, long, lzf", "A.npy:order=F": "its own order"}
    for name, sentence in advice.items():
        assert sentence in refusal(cluster, name)


def test_an_hdf5_file_cannot_make_the_client_read_another_file(cluster: Cluster) -> None:
    save_hdf5("secret.h5", REAL, name="K")
    REAL.tofile("secret.bin")
    with h5py.File("m.h5", "w") as file:
        file["link"] = h5py.ExternalLink("secret.h5", "/")
        file["soft"] = h5py.SoftLink("/link/K")
        file.create_dataset("stored", REAL.shape, "f8", external=[("secret.bin", 0, REAL.nbytes)])
        layout = h5py.VirtualLayout(REAL.shape, "f8")
        layout[:] = h5py.VirtualSource("secret.h5", "K", REAL.shape)
        file.create_virtual_dataset("virtual", layout)
    for name in ("link/K", "soft", "stored", "virtual"):
        assert "other file" in refusal(cluster, f"m.h5:{name}")
    with h5py.File("m.h5") as file:
        for given in ("m.h5:stored", "m.h5:virtual", file["stored"], file["virtual"]):
            with pytest.raises(farsolve.InvalidInput, match="other files"):
                farsolve.Client(cluster.config).submit(given, B)


@pytest.mark.parametrize("chunked", [False, True])
def test_entries_that_were_never_written_count_only_if_they_have_a_fill_value(
        cluster: Cluster, chunked: bool) -> None:
    a = np.triu(REAL) + np.diag(np.abs(REAL).sum(axis=1))
    creation = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    creation.set_fill_time(h5py.h5d.FILL_TIME_NEVER)
    if chunked:
        creation.set_chunk((16, 16))
        creation.set_deflate(1)
    with h5py.File("m.h5", "w") as file:
        for name in (b"whole", b"undefined"):
            h5py.h5d.create(file.id, name, h5py.h5t.IEEE_F64LE, h5py.h5s.create_simple(a.shape), creation)
        file["whole"][:] = a
        filled = file.create_dataset("filled", a.shape, "f8", chunks=(16, 16), fillvalue=0)
        default = file.create_dataset("default", a.shape, "f8", chunks=(16, 16) if chunked else None)
        for dataset in (filled, default, file["undefined"]) if chunked else (filled,):
            for row in range(0, N, 16):
                dataset[row:row + 16, row:] = a[row:row + 16, row:]
    assert_solves(cluster, "m.h5:whole,order=C", a)
    assert_solves(cluster, "m.h5:filled,order=C", a)
    assert "never written" in refusal(cluster, "m.h5:default,order=C")
    assert "never written" in refusal(cluster, "m.h5:undefined")
    with pytest.raises(farsolve.InvalidInput, match="never written"):
        farsolve.Client(cluster.config).submit("m.h5:undefined", B)


def test_a_damaged_hdf5_file_is_bad_input(cluster: Cluster) -> None:
    save_hdf5("m.h5", REAL, compression="gzip")
    whole = Path("m.h5").read_bytes()
    Path("cut.h5").write_bytes(whole[:-100])
    Path("spoilt.h5").write_bytes(whole[:-100] + bytes(100))
    assert "truncated" in refusal(cluster, "cut.h5")
    assert "HDF5 library" in refusal(cluster, "spoilt.h5:order=C")


def test_a_large_file_in_fortran_order_is_read_in_little_memory(cluster: Cluster) -> None:
    with open("zeros.npy", "wb") as file:  # sparse, so it takes no room
        header = b"{'descr': '<f8', 'fortran_order': True, 'shape': (12000, 12000)}"
        file.write(b"\x93NUMPY\1\0\x76\0" + header.ljust(118))
        file.truncate(128 + 8 * 12000**2)
    client, peak = cluster.start("submit", "zeros.npy", matrix_of="any"), 0
    while not client.done:
        peak = max(peak, peak_resident_bytes(client.process.pid))
        time.sleep(0.01)
    assert "no job" in client.wait().stderr  # which is said only once all of it has been read
    assert 0 < peak < 512e6


def test_only_hdf5_files_need_the_hdf5_library(cluster: Cluster) -> None:
    assert "hdf5" not in subprocess.run(["ldd", program()], capture_output=True, text=True).stdout
    save_hdf5("m.h5", REAL)
    shutil.copy(program(), "farsolve")
    alone = Running("./farsolve", "submit", "m.h5", "b.npy", config=cluster.config).wait()
    assert alone.code == 2 and "needs the program" in alone.stderr


def test_the_death_of_the_hdf5_library_is_reported_as_bad_input(cluster: Cluster) -> None:
    with h5py.File("m.h5", "w") as file:  # a small file that takes long to read, since it is all zeros
        file.create_dataset("b", (2**21, 2**10), "f8", chunks=(16, 2**10), fillvalue=0)
    client = cluster.start("submit", "m.h5", matrix_of="any")
    children = Path(f"/proc/{client.process.pid}/task/{client.process.pid}/children")
    os.kill(int(wait_until(children.read_text, "the helper", every_s=0.001).split()[0]), signal.SIGSEGV)
    reply = client.wait()
    assert reply.code == 2 and "crashed or hung on m.h5" in reply.stderr


@pytest.mark.parametrize("kind", ["cell", "cube", "record", "square"])
def test_no_dataset_is_guessed_beside_another_that_may_hold_the_numbers(cluster: Cluster, kind: str) -> None:
    with h5py.File("m.h5", "w") as root:
        root["M"], root["xyz"], root["#refs#/a"] = REAL, B, FORMULA
        if kind == "cell":
            root.create_dataset("meant", (1, 1), h5py.ref_dtype)[0, 0] = root["#refs#/a"].ref
        elif kind == "record":
            root.create_dataset("meant", (), [("K", float, (N, N))])
        else:
            root["meant"] = FORMULA[None] if kind == "cube" else FORMULA
    for a, b in ("m.h5", "b.npy"), ("m.h5:M,order=C", "m.h5"):
        assert "several datasets" in refusal(cluster, a, b)
        with pytest.raises(farsolve.InvalidInput, match="name one after a colon"):
            farsolve.Client(cluster.config).solve(a, b)
    assert_solves(cluster, "m.h5:M,order=C", REAL, "m.h5:xyz")


@pytest.mark.parametrize("order", ["C", "F"])
def test_both_clients_upload_the_only_dataset_with_n_columns_or_none(cluster: Cluster, order: str) -> None:
    def write(**arrays: Array) -> None:
        with h5py.File("rank.h5", "w") as root:
            for key, array in arrays.items():
                root[key] = array.T if order == "F" else array

    client, name, job_id = farsolve.Client(cluster.config), f"rank.h5:order={order}", f"files-rank-{order}"
    write(K_rows=REAL[:32], M=FORMULA)
    assert "several datasets" in cluster.run("upload", name, id=job_id, n=N, run=issued(job_id)).stderr
    with pytest.raises(farsolve.InvalidInput, match="name one after a colon"):
        client.upload(name, id=job_id, n=N, rows=range(32), run=issued(job_id))
    write(K=REAL, f=B[:, 0], loads=B)
    cluster.run("upload", name, id=job_id, n=N, run=issued(job_id))
    client.upload(name, id=f"{job_id}-python", n=N, rows=range(N), run=issued(f"{job_id}-python"))
    for each in job_id, f"{job_id}-python":
        assert np.allclose(REAL @ client.commit(each, B, run=issued(each)).result(), B)


# Holds the command after the call, until the thread of its timeout has slept and has had its turn.
LATE_TIMEOUT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <semaphore.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <pthread.h>
static sem_t due, over;
static pthread_key_t key;
static void ended(void* unused) { sem_post(&over); }
__attribute__((constructor)) static void start(void) {
  sem_init(&due, 0, 0), sem_init(&over, 0, 0), pthread_key_create(&key, ended);
}
int nanosleep(const struct timespec* time, struct timespec* left) {
  int (*real)(const struct timespec*, struct timespec*) = dlsym(RTLD_NEXT, "nanosleep");
  if (time->tv_sec != 54321) return real(time, left);
  while (sem_wait(&due)) continue;
  return pthread_setspecific(key, &key);
}
static void strike(const char* call) {
  if (strcmp(call, getenv("STRIKE_AFTER"))) return;
  sem_post(&due);
  while (sem_wait(&over)) continue;
}
int rename(const char* from, const char* to) {
  int (*real)(const char*, const char*) = dlsym(RTLD_NEXT, "rename");
  const int outcome = real(from, to);
  return strike("rename"), outcome;
}
int fdatasync(int file) { return strike("fdatasync"), fsync(file); }
"""


@pytest.mark.parametrize("call, code", [("fdatasync", 3), ("rename", 0)])
def test_a_timeout_leaves_no_draft_and_fails_no_command_that_wrote_x(
        cluster: Cluster, call: str, code: int) -> None:
    subprocess.run("cc -shared -fPIC -xc - -o late.so".split(), input=LATE_TIMEOUT, text=True, check=True)
    job_id, output = f"files-timeout-{call}", Path(f"late-{call}.h5")
    farsolve.Client(cluster.config).solve(REAL, B, id=job_id)
    output.touch()
    environment = {"LD_PRELOAD": str(Path("late.so").resolve()), "STRIKE_AFTER": call,
                   "FARSOLVE_CONFIG": str(cluster.config)}
    outcome = subprocess.run([program(), "result", job_id, "-o", output, "--timeout", "54321"],
                             env=os.environ | environment, timeout=600)
    assert outcome.returncode == code and (output.stat().st_size > 0) == (code == 0)
    assert not list(Path().glob(".farsolve-*.part"))


# farsolve-hdf5 signals the command, and creates its file only when that has gone. SIGUSR1 ends the timeout.
LATE_WRITER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <semaphore.h>
#include <signal.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static sem_t due;
static void wake(int unused) { sem_post(&due); }
__attribute__((constructor)) static void start(void) {
  sem_init(&due, 0, 0), signal(SIGUSR1, wake), signal(SIGINT, SIG_DFL);
}
int nanosleep(const struct timespec* time, struct timespec* left) {
  int (*real)(const struct timespec*, struct timespec*) = dlsym(RTLD_NEXT, "nanosleep");
  if (time->tv_sec != 54321) return real(time, left);
  while (sem_wait(&due)) continue;
  return 0;
}
long H5Fcreate(const char* path, unsigned flags, long creation, long access) {
  long (*real)(const char*, unsigned, long, long) = dlsym(RTLD_NEXT, "H5Fcreate");
  const pid_t command = getppid();
  for (kill(command, atoi(getenv("SIGNAL"))); getppid() == command;) usleep(1000);
  return real(path, flags, creation, access);
}
"""


@pytest.mark.parametrize("blow, code", [(signal.SIGUSR1, 3), (signal.SIGINT, -signal.SIGINT)])
def test_no_draft_stays_when_a_command_ends_before_its_hdf5_writer(
        cluster: Cluster, blow: signal.Signals, code: int) -> None:
    subprocess.run("cc -shared -fPIC -xc - -o writer.so".split(), input=LATE_WRITER, text=True, check=True)
    job_id, folder = f"files-writer-{blow.name}", Path(blow.name)
    farsolve.Client(cluster.config).solve(REAL, B, id=job_id)
    folder.mkdir()
    environment = {"LD_PRELOAD": str(Path("writer.so").resolve()), "SIGNAL": str(blow.value),
                   "FARSOLVE_CONFIG": str(cluster.config)}
    # The writer inherits this pipe, which so ends only when both have ended. Its descriptors up to 3 are set.
    ours, low = os.pipe()
    theirs = fcntl.fcntl(low, fcntl.F_DUPFD_CLOEXEC, 4)
    os.close(low)
    outcome = subprocess.run([program(), "result", job_id, "-o", folder / "x.h5", "--timeout", "54321"],
                             pass_fds=[theirs], env=os.environ | environment, timeout=600)
    os.close(theirs)
    with open(ours, "rb") as pipe:
        pipe.read()
    assert outcome.returncode == code and not list(folder.iterdir())


# Ctrl-C reaches the whole process group. Here the writer has its signal, and the command's is late for good.
INTERRUPTED_WRITER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <unistd.h>
long H5Fcreate(const char* path, unsigned flags, long creation, long access) {
  long (*real)(const char*, unsigned, long, long) = dlsym(RTLD_NEXT, "H5Fcreate");
  signal(SIGINT, SIG_DFL), kill(getpid(), SIGINT);
  return real(path, flags, creation, access);
}
"""


def test_ctrl_c_is_not_taken_for_a_crash_of_the_hdf5_writer(cluster: Cluster) -> None:
    subprocess.run("cc -shared -fPIC -xc - -o hit.so".split(), input=INTERRUPTED_WRITER, text=True,
                   check=True)
    job_id = "files-interrupted-writer"
    farsolve.Client(cluster.config).solve(REAL, B, id=job_id)
    environment = {"LD_PRELOAD": str(Path("hit.so").resolve()), "FARSOLVE_CONFIG": str(cluster.config)}
    subprocess.run([program(), "result", job_id, "-o", "interrupted.h5"], env=os.environ | environment,
                   timeout=600, check=True)


@pytest.mark.parametrize("missing", [1, 2, 5])
def test_a_matrix_market_file_that_is_cut_inside_its_last_number_is_refused(
        cluster: Cluster, missing: int) -> None:
    scipy.io.mmwrite("b.mtx", 1e-9 * B)
    Path("cut.mtx").write_bytes(Path("b.mtx").read_bytes()[:-missing])
    assert "may be truncated" in refusal(cluster, "A.npy", "cut.mtx")
    with pytest.raises(farsolve.InvalidInput, match="may be truncated"):
        farsolve.Client(cluster.config).solve("A.npy", "cut.mtx")


def test_a_pause_in_a_pipe_that_does_not_block_is_not_its_end(cluster: Cluster) -> None:
    def write(rows: Array) -> None:
        np.save("rows.npy", rows)
        os.write(ours, Path("rows.npy").read_bytes())

    (theirs, ours), job_id = os.pipe(), "files-paused-pipe"
    os.set_blocking(theirs, False)
    write(REAL[:30])
    command = subprocess.Popen([program(), "upload", "-", "--id", job_id, "--n", str(N), "--run",
                                issued(job_id)],
                               stdin=theirs,
                               env=os.environ | {"FARSOLVE_CONFIG": str(cluster.config)})
    with suppress(subprocess.TimeoutExpired):
        command.wait(2)
    write(REAL[30:])
    os.close(ours)
    os.close(theirs)
    assert command.wait() == 0
    cluster.ask("commit", job_id, "b.npy", run=issued(job_id))
    np.testing.assert_allclose(REAL @ farsolve.Client(cluster.config).attach(job_id).result(), B, atol=1e-9)


def test_a_closed_standard_input_is_refused(cluster: Cluster) -> None:
    ended = subprocess.run(["sh", "-c", f"exec {program()} upload - --id files-closed --n {N} <&-"],
                           env=os.environ | {"FARSOLVE_CONFIG": str(cluster.config)}, timeout=60)
    assert ended.returncode == 2


def test_python_guesses_no_dataset_beside_a_pair_of_arrays(cluster: Cluster) -> None:
    with h5py.File("m.h5", "w") as root:
        root["M"] = REAL
        root.create_dataset("K", (), [("real", float, (N, N)), ("imag", float, (N, N))])
    with pytest.raises(farsolve.InvalidInput, match="name one after a colon"):
        farsolve.Client(cluster.config).solve("m.h5", "b.npy")


def test_a_scalar_that_numpy_cannot_hold_does_not_count_as_a_dataset(cluster: Cluster) -> None:
    with h5py.File("m.h5", "w") as root:
        root["K"] = REAL
        wide = h5py.h5t.STD_I64LE.copy()
        wide.set_size(16)
        h5py.h5d.create(root.id, b"count", wide, h5py.h5s.create(h5py.h5s.SCALAR))
    assert_solves(cluster, "m.h5:order=C", REAL)


def test_octaves_text_is_not_taken_for_numbers(cluster: Cluster) -> None:
    script = """K = [1 2; 3 5]; f = int8([1; 2]); F = [4 3; 2 1]; title = 'dam'; note = "wet"; blank = '';
        dofs = ['abc'; 'def']; names = {'ab', 'cd'}; none = zeros(0, 3);
        save -hdf5 m.h5 K f title note blank dofs; save -hdf5 labels.h5 F dofs;
        save -hdf5 cell.h5 F names; save -hdf5 empty.h5 F none"""
    subprocess.run(["octave-cli", "--eval", script], check=True)
    assert_solves(cluster, "m.h5", np.array([[1., 2], [3, 5]]), "m.h5", np.array([[1.], [2]]))
    with h5py.File("m.h5", "a") as root:
        root["soft"], root["hard"] = h5py.SoftLink("/dofs/value"), root["dofs/value"]
    for b in "labels.h5", "cell.h5", "empty.h5", "m.h5:dofs/value", "m.h5:soft", "m.h5:hard":
        refusal(cluster, "m.h5:K/value", b)
        with pytest.raises(farsolve.InvalidInput):
            farsolve.Client(cluster.config).solve("m.h5:K/value", b)


def test_no_rows_are_guessed_beside_those_that_another_order_would_give(cluster: Cluster) -> None:
    client, job_id = farsolve.Client(cluster.config), "files-forgotten-order"
    save_hdf5("rank.h5", REAL[:32].T, name="K_rows")
    save_hdf5("rank.h5", np.arange(3), name="steps")
    assert cluster.run("upload", "rank.h5", id=job_id, n=N, run=issued(job_id)).code == 2
    save_hdf5("rank.h5", FORMULA, name="M")
    assert "several datasets" in cluster.run("upload", "rank.h5", id=job_id, n=N, run=issued(job_id)).stderr
    with pytest.raises(farsolve.InvalidInput, match="name one after a colon"):
        client.upload("rank.h5", id=job_id, n=N, rows=range(N), run=issued(job_id))
    hdf5storage.savemat("m.mat", {"K": REAL, "f": B})  # whose order is known
    assert cluster.run("upload", "m.mat", id=job_id, n=N, run=issued(job_id)).code == 0
    client.upload("m.mat", id=job_id, n=N, rows=range(N), run=issued(job_id))
    np.testing.assert_allclose(REAL @ client.commit(job_id, B, run=issued(job_id)).result(), B, atol=1e-9)


def test_a_looping_link_elsewhere_in_a_file_hinders_no_named_dataset(cluster: Cluster) -> None:
    with h5py.File("loop.h5", "w") as root:
        root["K"], root["other/value"] = REAL, h5py.SoftLink("/other/value")
    assert_solves(cluster, "loop.h5:K,order=C", REAL)
