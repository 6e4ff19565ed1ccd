"""What the Python package makes of files. test_files.py compares it with the command line on many more."""

import errno
import os
import signal
import warnings
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import h5py
import hdf5storage
import numpy as np
import pytest
import scipy.io
from common import new_id

import farsolve
from farsolve.files import open_file
from farsolve.progress import ProgressBar
from farsolve.upload import Uploader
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
    "a MATLAB variable": matlab_variable,
}


@pytest.mark.parametrize("form", FORMS)
def test_a_file_is_the_same_job_as_its_array(scratch: Path, form: str) -> None:
    x = farsolve.solve(A, B, id="python-files")
    assert np.allclose(A @ x, B)
    a, b = FORMS[form](scratch / "a", A), FORMS[form](scratch / "b", B)
    assert np.array_equal(farsolve.solve(a, b, id="python-files"), x)


@pytest.mark.parametrize("form", ["npy by columns", "a dataset", "a MATLAB variable"])
def test_slabs_join_up(scratch: Path, form: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("farsolve.rows.SLAB_BYTES", 8 * N * 11)
    monkeypatch.setattr("farsolve.mapped.ROWS_MAPPED_BY_COLUMNS", 11)
    monkeypatch.setattr("farsolve.mapped.ROWS_READ_BY_COLUMNS", 11)
    farsolve.submit(A, B, id="python-files")
    farsolve.submit(FORMS[form](scratch / "a", A), B, id="python-files")


def once_the_upload_is_open(monkeypatch: pytest.MonkeyPatch, change: Callable[[], object]) -> None:
    send = Uploader._send

    def change_and_send(*arguments: Any) -> None:
        change()
        send(*arguments)

    monkeypatch.setattr(Uploader, "_send", change_and_send)


@pytest.mark.parametrize("form, change", [
    ("npy", lambda file: npy(file, 2 * A)), ("npy by columns", lambda file: os.truncate(file, 0)),
    ("npy", lambda file: npy(file.with_name("new"), 2 * A).replace(file)),
    ("octave", lambda file: npy(file.with_name("new"), 2 * A).replace(file)),
    ("a memory map", lambda file: npy(file, np.asfortranarray(2 * A))),
    ("npy", lambda file: npy(file.with_name("b"), 2 * B))])
def test_a_file_that_changes_gets_no_job(
        scratch: Path, monkeypatch: pytest.MonkeyPatch, form: str, change: Callable[[Path], object]) -> None:
    a, b = FORMS[form](scratch / "a", A), npy(scratch / "b", B)
    for file in scratch.iterdir():
        os.utime(file, (0, 0))
    once_the_upload_is_open(monkeypatch, lambda: change(scratch / "a"))
    with pytest.raises(farsolve.InvalidInput, match="changed while it was read") as raised:
        farsolve.solve(a, b)
    with pytest.raises(farsolve.NoSuchJob):
        farsolve.attach(str(raised.value.job_id))


def test_rows_that_change_unseen_by_the_files_times_are_never_sent(
        scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    mapped, job_id = np.load(npy(scratch / "a", A), mmap_mode="r+"), new_id()
    mapped[-1] += 1  # only the first write to a page is noticed
    with monkeypatch.context() as patch, pytest.raises(farsolve.InvalidInput, match="changed while"):
        once_the_upload_is_open(patch, lambda: mapped[-1].fill(7))
        farsolve.Client().upload(scratch / "a", id=job_id, n=N, rows=range(N))
    with pytest.raises(farsolve.InvalidInput, match="missing"):
        farsolve.Client().commit(job_id, B)


def model(file: Path, factor: int, libver: str | None = None) -> Path:
    with h5py.File(file, "w", libver=libver) as root:
        root.create_dataset("K", data=factor * A, chunks=(50, 50))
        root["f"] = factor**2 * B
    return file


def assert_is_of_model(x: Array, factor: int) -> None:
    np.testing.assert_allclose(A @ x, factor * B, rtol=0, atol=1e-6)


def test_an_hdf5_file_that_is_overwritten_after_an_error_is_read_anew(scratch: Path) -> None:
    file = model(scratch / "model.h5", 0)
    with pytest.raises(farsolve.SingularMatrix) as kept:
        farsolve.solve(file, file)
    assert_is_of_model(farsolve.solve(model(file, 2), file), 2)
    assert kept.traceback


@pytest.mark.parametrize("mode, linked", [("r", False), ("r", True), ("r+", False)])
def test_and_so_is_one_that_the_caller_holds_open(scratch: Path, mode: str, linked: bool) -> None:
    file = named = model(scratch / "model.h5", 1)
    if linked:
        with h5py.File(named := scratch / "links.h5", "w") as root:
            root["K"], root["f"] = (h5py.ExternalLink(file.name, name) for name in "Kf")
    with h5py.File(file, mode) as root:
        held = root["K"], root["f"]
        assert_is_of_model(np.linalg.solve(held[0][:], held[1][:]), 1)
        assert_is_of_model(farsolve.solve(f"{named}:K", f"{named}:f"), 1)
        file.write_bytes(model(scratch / "corrected.h5", 2).read_bytes())
        if mode == "r":
            assert_is_of_model(farsolve.solve(f"{named}:K", f"{named}:f"), 2)
        else:
            with pytest.raises(farsolve.InvalidInput, match="open for writing"):
                farsolve.solve(file, file)


@pytest.mark.parametrize("libver", [None, "latest"])
def test_what_the_caller_has_not_flushed_is_not_missed(scratch: Path, libver: str | None) -> None:
    with h5py.File(file := model(scratch / "model.h5", 1, libver), "r+") as root:
        held = root["K"]
        held[:] = A / 2
        with pytest.raises(farsolve.InvalidInput, match="open for writing"):
            farsolve.solve(file, file)
        root.flush()
        assert_is_of_model(farsolve.solve(file, file), 2)


@pytest.mark.parametrize("step", ["farsolve.hdf5._are_equal", "farsolve.hdf5.rows_of_dataset",
                                  "farsolve.steady.Path.stat", "os.stat"])
@pytest.mark.parametrize("is_object", [False, True])
def test_an_alarm_is_not_taken_for_an_unreadable_file(scratch: Path, step: str, is_object: bool) -> None:
    def ring(*_: object) -> None:
        raise TimeoutError("the alarm")

    class Bell:
        def __call__(self, *_: object) -> None:
            raise TimeoutError("the alarm")

    usual = signal.signal(signal.SIGUSR1, Bell() if is_object else ring)
    try:
        with (h5py.File(file := model(scratch / "model.h5", 1), "r+"), ExitStack() as open_files,
              pytest.raises(TimeoutError, match="^the alarm$"), pytest.MonkeyPatch.context() as patch):
            patch.setattr(step, lambda *_: signal.raise_signal(signal.SIGUSR1))
            open_file(file, open_files, square=True)
    finally:
        signal.signal(signal.SIGUSR1, usual)


@pytest.mark.parametrize("knows_folder", [False, True])
def test_an_alarm_is_not_lost_while_a_temporary_file_is_made(scratch: Path, knows_folder: bool) -> None:
    def ring(*_: object) -> None:
        raise TimeoutError("the alarm")

    def open_during_alarm(*_: object) -> None:
        patch.setattr(os, "open", usual_open)
        signal.raise_signal(signal.SIGUSR1)

    file, usual_open = matrix_market(scratch / "A", A), os.open
    usual = signal.signal(signal.SIGUSR1, ring)
    try:
        with (ExitStack() as open_files, pytest.raises(TimeoutError, match="^the alarm$"),
              pytest.MonkeyPatch.context() as patch):
            patch.setattr("tempfile.tempdir", str(scratch) if knows_folder else None)
            patch.setattr(os, "open", open_during_alarm)
            open_file(file, open_files, square=True)
    finally:
        signal.signal(signal.SIGUSR1, usual)


def test_text_is_converted_although_tmpdir_is_missing(scratch: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tempfile.tempdir", None)
    monkeypatch.setenv("TMPDIR", str(scratch / "missing"))
    with ExitStack() as open_files:
        assert open_file(matrix_market(scratch / "A", A), open_files, square=True).shape == A.shape


def test_a_call_does_not_share_the_cache_of_one_that_has_the_earlier_file_open(scratch: Path) -> None:
    file = model(scratch / "model.h5", 1)
    os.utime(file, (0, 0))
    with ExitStack() as first_call:
        next(open_file(file, first_call, square=True).blocks(N))
        file.write_bytes(model(scratch / "corrected.h5", 2).read_bytes())
        with pytest.raises(farsolve.InvalidInput, match="no other call"):
            farsolve.solve(file, file)
    assert_is_of_model(farsolve.solve(file, file), 2)


def shortened(file: Path) -> Path:
    file.write_bytes(file.read_bytes()[:-30])
    return file


@pytest.mark.parametrize("write, message", [
    (lambda file: shortened(npy(file, A)), "truncated"),
    (lambda file: npy(file, A.astype(object)), "numbers"),
    (lambda file: f"{npy(file, A)}:order=F", "describes itself"),
    (lambda file: raw(file, A.tobytes(), ""), "say how"),
    (lambda file: raw(file, A.tobytes(), "dtype=float64"), "needs order"),
    (lambda file: raw(file, A.tobytes()[8:], "dtype=float64,order=C"), "are not"),
    (lambda file: raw(file, A.tobytes(), "order=C,dtype=nonsense"), "nonsense"),
    (lambda file: raw(file, A.tobytes(), "order=C,dtype=str"), "array of numbers"),
    (lambda file: hdf5(file, A, ":other"), "it has /model/numbers"),
    (lambda file: hdf5(file, B), "name the dataset"),
    (lambda file: shortened(matrix_market(file, A)), "fewer numbers"),
    (lambda file: scipy.io.savemat(file, {"A": A}) or file, "-v7.3"),
])
def test_a_bad_file_is_a_value_error(scratch: Path, write: Callable[[Path], Any], message: str) -> None:
    with pytest.raises(farsolve.InvalidInput, match=message):
        farsolve.solve(write(scratch / "a.mat"), B)


@pytest.mark.parametrize("step", ["text", "bar"])
def test_a_call_leaves_the_warning_filters_of_other_threads_alone(scratch: Path, step: str) -> None:
    def draw() -> None:
        with ProgressBar(True) as bar:
            bar.show("solving", 0.5, "")

    file = matrix_market(scratch / "A", A)
    draw()  # the first imports tqdm
    with ExitStack() as open_files, pytest.MonkeyPatch.context() as patch:
        patch.delattr(warnings, "catch_warnings")  # two threads in it restore each other's filters
        draw() if step == "bar" else open_file(file, open_files, square=True)


@pytest.mark.parametrize("word", ["1_0", "1,5", "1.5\0", "0x10", "1e"])
def test_a_word_that_is_not_a_number_is_refused(scratch: Path, word: str) -> None:
    (file := scratch / "A").write_text(f"%%MatrixMarket matrix array real general\n1 1\n{word}\n")
    with ExitStack() as open_files, pytest.raises(farsolve.InvalidInput, match="not a number"):
        open_file(file, open_files, square=True)


def test_a_full_temporary_disk_is_an_error_and_no_signal(scratch: Path) -> None:
    def no_room(_descriptor: int, offset: int, size: int) -> None:
        assert (offset, size) == (0, A.nbytes)
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with (ExitStack() as open_files, pytest.raises(farsolve.InvalidInput, match="No space.*set TMPDIR"),
          pytest.MonkeyPatch.context() as patch):
        patch.setattr(os, "posix_fallocate", no_room)
        open_file(matrix_market(scratch / "A", A), open_files, square=True)
