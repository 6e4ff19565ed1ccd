"""What the Python package makes of files. test_files.py compares it with the command line on many more."""

import functools
import io
import os
import resource
import threading
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import h5py
import hdf5storage
import numpy as np
import pytest
import scipy.io
from common import new_id
from tap import Tap

import farsolve
from farsolve.progress import ProgressBar
from farsolve_lab import Cluster, issued
from farsolve_lab.system import Array

N = 130
A = np.trunc(100 * np.random.default_rng(4).standard_normal((N, N))) + 0.0
B = np.trunc(100 * np.random.default_rng(5).standard_normal((N, 2))) + 0.0

pytestmark = pytest.mark.usefixtures("configured")


def npy(file: Path, array: Array) -> Path:
    with file.open("wb") as data:
        np.save(data, array)
    return file


def raw(file: Path, data: bytes, options: str) -> str:
    file.write_bytes(data)
    return f"{file}:{options}"


def hdf5(file: Path, array: Array, name: str = "") -> str:
    with h5py.File(file, "w") as root:
        root["model/numbers"] = array
        root["model/title"] = "a dam"
    return f"{file}{name}"


def octave(file: Path, array: Array) -> str:
    with h5py.File(file, "w") as root:
        root["K/value"] = array.T
        root["K"].attrs["OCTAVE_NEW_FORMAT"] = 1
    return f"{file}:K/value"


def matlab_variable(file: Path, array: Array) -> Any:
    hdf5storage.savemat(str(file), {"K": array}, appendmat=False)
    return h5py.File(file)["K"]


def matlab_variable_in_memory(file: Path, array: Array) -> Any:
    matlab_variable(file, array)
    return h5py.File(io.BytesIO(file.read_bytes()))["K"]


def matrix_market(file: Path, array: Array) -> Path:
    with file.open("wb") as data:
        scipy.io.mmwrite(data, array)
    return file


FORMS: dict[str, Callable[[Path, Array], Any]] = {
    "npy": npy,
    "npy by columns": lambda file, array: npy(file, np.asfortranarray(array, ">f4")),
    "npy with a colon in its name": lambda file, array: npy(file.with_suffix(".a:b"), array),
    "octave": octave,
    "a memory map": lambda file, array: np.load(npy(file, np.asfortranarray(array)), mmap_mode="r"),
    "a dataset": lambda file, array: h5py.File(hdf5(file, array))["model/numbers"],
    "a dataset with a filter of h5py's own":
        lambda file, array: h5py.File(file, "w").create_dataset("K", data=array, compression="lzf"),
    "a MATLAB variable": matlab_variable,
    "a MATLAB variable that is on no disk": matlab_variable_in_memory,
}


@pytest.mark.parametrize("form", FORMS)
def test_a_file_is_the_same_job_as_its_array(scratch: Path, form: str) -> None:
    x = farsolve.solve(A, B, id="python-files")
    assert np.allclose(A @ x, B)
    a, b = FORMS[form](scratch / "a", A), FORMS[form](scratch / "b", B)
    assert np.array_equal(farsolve.solve(a, b, id="python-files"), x)


def test_slabs_join_up(scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("farsolve.sources.SLAB_BYTES", 8 * N * 11)
    farsolve.submit(A, B, id="python-files")
    farsolve.submit(FORMS["a dataset"](scratch / "a", A), B, id="python-files")


@contextmanager
def client_under(change: Callable[[], object], cluster: Cluster, folder: Path) -> Iterator[farsolve.Client]:
    """The change comes when its first part is on its way. The last of a small A has not been read by then."""
    lock, once = threading.Lock(), functools.cache(change)

    def change_once() -> None:
        with lock:
            once()

    with Tap(cluster, folder) as tap:
        tap.before_numbers_pass = change_once
        threading.Thread(target=tap.serve_forever).start()
        try:
            yield tap.client
        finally:
            tap.shutdown()


SMALL_A, SMALL_B = A[:63, :63].copy(), B[:63]  # each row is a part, and so many are not sent at once


@pytest.mark.parametrize("form, change", [
    ("npy", lambda file: npy(file, 2 * SMALL_A)), ("npy by columns", lambda file: os.truncate(file, 0)),
    ("npy", lambda file: npy(file.with_name("new"), 2 * SMALL_A).replace(file)),
    ("octave", lambda file: npy(file.with_name("new"), 2 * SMALL_A).replace(file)),
    ("a memory map", lambda file: np.load(file, mmap_mode="r+")[-1].fill(7)),
    ("npy", lambda file: npy(file.with_name("b"), 2 * SMALL_B))])
def test_a_file_that_changes_gets_no_job(
        cluster: Cluster, scratch: Path, form: str, change: Callable[[Path], object]) -> None:
    a, b = FORMS[form](scratch / "a", SMALL_A), npy(scratch / "b", SMALL_B)
    for file in scratch.iterdir():
        os.utime(file, (0, 0))
    with (client_under(lambda: change(scratch / "a"), cluster, scratch) as client,
          pytest.raises(farsolve.InvalidInput, match="changed while it was read") as raised):
        client.solve(a, b, scales=np.ones(63))  # or all of it would be read before any is sent
    with pytest.raises(farsolve.NoSuchJob):
        farsolve.attach(str(raised.value.job_id))


def test_a_file_that_changes_before_its_one_request_gets_no_job(scratch: Path) -> None:
    class Meddler:
        shape, dtype = SMALL_B.shape, SMALL_B.dtype

        def __getitem__(self, rows: slice) -> Array:
            change()
            return SMALL_B[rows]

    a, change = npy(scratch / "a", SMALL_A), functools.cache(lambda: npy(scratch / "a", 2 * SMALL_A))
    os.utime(a, (0, 0))
    with pytest.raises(farsolve.InvalidInput, match="changed while it was read") as raised:
        farsolve.solve(a, Meddler())
    with pytest.raises(farsolve.NoSuchJob):
        farsolve.attach(str(raised.value.job_id))


def test_rows_that_change_unseen_by_the_files_times_are_never_sent(cluster: Cluster, scratch: Path) -> None:
    mapped, job_id = np.load(npy(scratch / "a", SMALL_A), mmap_mode="r+"), new_id()
    mapped[-1] += 1  # only the first write to a page is noticed
    with client_under(lambda: mapped[-1].fill(7), cluster, scratch) as client:
        with pytest.raises(farsolve.InvalidInput, match="changed while"):
            client.upload(scratch / "a", id=job_id, n=63, rows=range(63), run=issued(job_id))
        with pytest.raises(farsolve.InvalidInput, match="missing"):
            client.commit(job_id, SMALL_B, run=issued(job_id))


def model(file: Path, factor: int, libver: str | None = None) -> Path:
    with h5py.File(file, "w", libver=libver) as root:
        root.create_dataset("K", data=factor * A, chunks=(50, 50))
        root["f"] = factor**2 * B
    return file


def assert_is_of_model(x: Array, factor: int) -> None:
    np.testing.assert_allclose(A @ x, factor * B, rtol=0, atol=1e-6)


def solve_model(file: Path, a: str = "", b: str = "") -> Array:
    return farsolve.solve(f"{file}:{a}order=C", f"{file}:{b}order=C")


def test_an_hdf5_file_that_is_overwritten_after_an_error_is_read_anew(scratch: Path) -> None:
    file = model(scratch / "model.h5", 0)
    with pytest.raises(farsolve.SingularMatrix) as kept:
        solve_model(file)
    assert_is_of_model(solve_model(model(file, 2)), 2)
    assert kept.traceback


@pytest.mark.parametrize("mode", ["r", "r+"])
def test_and_so_is_one_that_the_caller_holds_open(scratch: Path, mode: str) -> None:
    file = model(scratch / "model.h5", 1)
    with h5py.File(file, mode) as root:
        held = root["K"], root["f"]
        assert_is_of_model(np.linalg.solve(held[0][:], held[1][:]), 1)
        assert_is_of_model(solve_model(file, "K,", "f,"), 1)
        file.write_bytes(model(scratch / "corrected.h5", 2).read_bytes())
        assert_is_of_model(solve_model(file, "K,", "f,"), 2)


@pytest.mark.parametrize("libver", [None, "latest"])
def test_what_the_caller_has_not_flushed_is_not_missed(scratch: Path, libver: str | None) -> None:
    with h5py.File(file := model(scratch / "model.h5", 1, libver), "r+") as root:
        held = root["K"]
        held[:] = A / 2
        assert_is_of_model(solve_model(file), 2)


@pytest.mark.parametrize("libver", [None, "latest"])
def test_a_dataset_that_netcdf_has_packed_is_unpacked(scratch: Path, libver: str | None) -> None:
    with h5py.File(model(scratch / "model.h5", 1, libver), "r+") as root:
        root.attrs["_NCProperties"], root["K"].attrs["scale_factor"] = "version=2", 0.5
        assert_is_of_model(farsolve.solve(root["K"], root["f"]), 2)


def test_a_name_need_not_be_utf8(scratch: Path) -> None:
    farsolve.submit(A, B, id="python-files")
    assert farsolve.submit(npy(scratch / os.fsdecode(b"\xe9"), A), B, id="python-files").id == "python-files"


def shortened(file: Path) -> Path:
    file.write_bytes(file.read_bytes()[:-30])
    return file


@pytest.mark.parametrize("write", [
    lambda file: shortened(npy(file, A)),
    lambda file: npy(file, A.astype(object)),
    lambda file: f"{npy(file, A)}:order=F",
    lambda file: raw(file, A.tobytes(), ""),
    lambda file: raw(file, A.tobytes(), "dtype=float64"),
    lambda file: raw(file, A.tobytes()[8:], "dtype=float64,order=C"),
    lambda file: raw(file, A.tobytes(), "order=C,dtype=nonsense"),
    lambda file: hdf5(file, A, ":other"),
    lambda file: hdf5(file, B),
    lambda file: shortened(matrix_market(file, A)),
])
def test_a_bad_file_is_a_value_error_in_the_command_lines_words(
        cluster: Cluster, scratch: Path, write: Callable[[Path], Any]) -> None:
    a, b = write(scratch / "a.mat"), npy(scratch / "b.npy", B)
    with pytest.raises(farsolve.InvalidInput, match="a.mat|nonsense") as raised:
        farsolve.solve(a, b)
    assert str(raised.value) in cluster.run("submit", a, b).stderr


@pytest.mark.parametrize("word", ["1_0", "1,5", "1.5\0", "0x10", "1e"])
def test_a_word_that_is_not_a_number_is_refused(scratch: Path, word: str) -> None:
    (file := scratch / "A").write_text(f"%%MatrixMarket matrix array real general\n1 1\n{word}\n")
    with pytest.raises(farsolve.InvalidInput, match="number"):
        farsolve.submit(file, [1])


def test_a_small_text_is_converted_although_tmpdir_is_missing(
        scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TMPDIR", str(scratch / "missing"))
    assert_is_of_model(farsolve.solve(matrix_market(scratch / "A", A), B), 1)


def test_a_lack_of_scratch_space_is_an_error_and_no_signal(scratch: Path) -> None:
    n, usual = 2100, resource.getrlimit(resource.RLIMIT_FSIZE)
    (file := scratch / "A").write_text(f"%%MatrixMarket matrix array real general\n{n} {n}\n" + "1\n" * n * n)
    resource.setrlimit(resource.RLIMIT_FSIZE, (4 * n * n, usual[1]))
    try:
        with pytest.raises(farsolve.InvalidInput, match="scratch space.*set TMPDIR"):
            farsolve.submit(file, np.ones(n))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, usual)


def test_a_call_leaves_the_warning_filters_of_other_threads_alone() -> None:
    def draw() -> None:
        with ProgressBar(True) as bar:
            bar.show("solving", 0.5, "")

    draw()  # the first imports tqdm
    with pytest.MonkeyPatch.context() as patch:
        patch.delattr(warnings, "catch_warnings")  # two threads in it restore each other's filters
        draw()
