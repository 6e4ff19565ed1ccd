"""What the caller has open in h5py. The library knows the conventions of HDF5 files, and reads only disks."""

import fcntl
import math
import os
import re
import sys
import tempfile
from contextlib import ExitStack, suppress
from typing import Any

import numpy as np

from .arrays import COMPLEX, REAL
from .errors import InvalidInput
from .sources import SLAB_BYTES, File, PathLike, Sliced, Source

NETCDF_MARKS = {"scale_factor", "add_offset", "_FillValue", "missing_value", "_Unsigned", "valid_min",
                "valid_max", "valid_range", "_NCProperties", "_Netcdf4Dimid", "_Netcdf4Coordinates"}
COMPLEX_MARKS = {"complex", "__complex__", "is_complex", "Complex"}  # on real numbers that are the two parts


def is_dataset(given: object) -> bool:
    """Whoever holds one has imported h5py, which others need not even install."""
    return "h5py" in sys.modules and isinstance(given, sys.modules["h5py"].Dataset)


def open_dataset(dataset: Any, name: str, open_files: ExitStack) -> Source:
    """h5py reads it, with whatever drivers and filters it has, unless it may mean more than it shows.

    The library also reads a large one that needs neither, which it does several times as fast."""
    shows_all = means_what_it_shows(dataset)
    is_only_packed = not shows_all and _is_plain(dataset) and not _states_its_order(dataset)
    if is_only_packed and dataset.compression == "lzf":
        dataset = _without_lzf(dataset, open_files)
    path = None if shows_all and not _is_large_and_flat(dataset) else _path_in_its_file(dataset)
    if path is not None:
        order = "" if _states_its_order(dataset) else ",order=C"
        return File(f"{_on_disk(dataset.file, open_files)}:{path}{order}")
    if shows_all:
        return Sliced(dataset, name)
    raise InvalidInput(f"{name} needs a path in its own file, without a comma or an equals sign; or give its "
                       "numbers as an array")


def means_what_it_shows(dataset: Any) -> bool:
    is_packed = dataset.scaleoffset is not None and dataset.dtype.kind == "f"
    return not is_packed and not _states_its_order(dataset) and _is_plain(dataset)


def _without_lzf(packed: Any, open_files: ExitStack) -> Any:
    """Only h5py has that filter. The copy is packed alike, so its entries count as rounded."""
    file = open_files.enter_context(sys.modules["h5py"].File(_scratch_path(open_files), "w"))
    copy = file.create_dataset_like("copy", packed, compression=None)
    for chunk in packed.iter_chunks():
        copy[chunk] = packed[chunk]
    return copy


def _scratch_path(open_files: ExitStack) -> str:
    return os.path.join(open_files.enter_context(tempfile.TemporaryDirectory()), "copy.h5")


def shape_and_dtype(dataset: Any) -> tuple[tuple[int, ...], np.dtype[Any]]:
    """Of what the library reads."""
    shape = tuple(dataset.shape or ())
    dtype = COMPLEX if dataset.dtype.kind in "cV" else REAL
    return shape[::-1] if _states_its_order(dataset) else shape, dtype


def _states_its_order(dataset: Any) -> bool:
    return "MATLAB_class" in dataset.attrs or _is_octaves(dataset.file)


def _path_in_its_file(dataset: Any) -> str | None:
    """`dataset.name` is the way by which it was reached, which may have begun in another file."""
    def if_it_leads_there(path: str | bytes) -> str | None:
        text = os.fsdecode(path)  # h5py gives bytes for what is not UTF-8
        return text if not re.search("[,=]", text) and dataset.file.get(path) == dataset else None

    return if_it_leads_there(dataset.name or "/") or dataset.file.visit(if_it_leads_there)


def open_path(given: PathLike, open_files: ExitStack) -> Source:
    """The file may be one that this process has open for writing."""
    name, h5py = os.fsdecode(given), sys.modules.get("h5py")
    for opened in h5py.h5f.get_obj_ids(types=h5py.h5f.OBJ_FILE | h5py.h5f.OBJ_DATASET) if h5py else ():
        file = sys.modules["h5py"].File(sys.modules["h5py"].h5i.get_file_id(opened))
        if file.mode == "r" or file.driver != "sec2":
            continue
        for end in (index for index, letter in enumerate(name + ":") if letter == ":"):
            if os.path.realpath(name[:end]) == _path_of(file):
                return File(_on_disk(file, open_files) + name[end:])
    return File(name)


def _is_octaves(file: Any) -> bool:
    h5py = sys.modules["h5py"]
    return any(file.id.links.get_info(name).type == h5py.h5l.TYPE_HARD
               and "OCTAVE_NEW_FORMAT" in file[name].attrs for name in file["/"].id)


def _is_plain(dataset: Any) -> bool:
    """Numbers, all of which were written to this file."""
    if (dataset.shape is None or dataset.dtype.kind not in "biufc" or dataset.is_virtual or dataset.external
            or NETCDF_MARKS.intersection([*dataset.attrs, *dataset.file.attrs])
            or (dataset.dtype.kind != "c" and COMPLEX_MARKS.intersection(dataset.attrs))):
        return False
    if dataset.file.mode != "r":
        dataset.flush()
    if not dataset.chunks:
        return bool(dataset.id.get_storage_size() or not dataset.size)
    due = math.prod(-(-extent // chunk) for extent, chunk in zip(dataset.shape, dataset.chunks))
    return bool(dataset.id.get_num_chunks() >= due)


def _is_large_and_flat(dataset: Any) -> bool:
    file = dataset.file
    if dataset.nbytes <= SLAB_BYTES or dataset.chunks or dataset.dtype not in ("<f4", "<f8", "<c16"):
        return False
    if file.driver != "sec2" or file.mode != "r":
        return False
    has_a_name = os.fstat(file.id.get_vfd_handle()).st_nlink > 0
    return has_a_name and ":" not in _path_of(file) and not _is_locked(file)


def _is_locked(file: Any) -> bool:
    """A writer locks readers out, unless the file system or HDF5's settings have no locks."""
    with open(_path_of(file), "rb") as reader:
        try:
            fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except OSError as problem:
            if problem.errno is None:  # an alarm's
                raise
            return isinstance(problem, BlockingIOError)
    return False


def _path_of(file: Any) -> str:
    return os.readlink(f"/proc/self/fd/{file.id.get_vfd_handle()}")


def _lock_again_and_close(descriptor: int) -> None:
    with suppress(BlockingIOError):  # another call still reads it
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.close(descriptor)


def _share_lock(file: Any, open_files: ExitStack) -> None:
    if _is_locked(file):
        descriptor = os.dup(file.id.get_vfd_handle())
        open_files.callback(_lock_again_and_close, descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_SH)


def _on_disk(file: Any, open_files: ExitStack) -> str:
    """A path at which another process can read what h5py shows."""
    if file.driver == "sec2" and file.mode == "r":
        return _path_of(file)
    # From version 3 on, the file itself says that it is open for writing, and readers refuse it.
    if file.driver == "sec2" and file.id.get_create_plist().get_version()[0] < 3:
        file.flush()
        _share_lock(file, open_files)
        return _path_of(file)
    path = _scratch_path(open_files)
    with sys.modules["h5py"].File(path, "w") as copy:
        copy.attrs.update(file.attrs)
        for name in file:
            file.copy(name, copy)
    return path
