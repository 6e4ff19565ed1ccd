"""Datasets of HDF5 files, which include MATLAB's v7.3 files."""

import math
import sys
from contextlib import ExitStack
from pathlib import Path, PurePosixPath
from typing import Any, NamedTuple

import numpy as np

from .errors import InvalidInput, is_from_signal_handler
from .rows import COMPLEX, Array, ReadRows, Rows, travels_as
from .steady import FIRST_PASS_BYTES, FileWatch

SIGNATURE = b"\x89HDF\r\n\x1a\n"

# The HDF5 library keeps one cache for all who have a file open through the same driver, and never learns that
# the file was overwritten. So we use a driver that others do not, and note which files our calls have open.
DRIVER = "stdio"
_being_read: list[FileWatch] = []


class Wanted(NamedTuple):
    """What to look for where no dataset is named: A, rows of so many columns, or else b."""

    square: bool
    columns: int
    order: str | None


def is_dataset(given: object) -> bool:
    """Whoever holds one has imported h5py, which others need not even install."""
    return "h5py" in sys.modules and isinstance(given, sys.modules["h5py"].Dataset)


def has_signature(file: Path) -> bool:
    """It may follow a block of the user's, whose size is a power of two from 512."""
    size = file.stat().st_size
    with file.open("rb") as data:
        for offset in [0, *(1 << power for power in range(9, size.bit_length()))]:
            data.seek(offset)
            if data.read(len(SIGNATURE)) == SIGNATURE:
                return True
    return False


def _is_pair(dtype: np.dtype[Any]) -> bool:
    """As MATLAB and others keep complex numbers. h5py knows its own, ("r", "i")."""
    return tuple(name.lower() for name in dtype.names or ()) in (("real", "imag"), ("re", "im"))


def _numbers(slab: Array) -> Array:
    if not _is_pair(slab.dtype):
        return slab
    numbers = np.empty_like(slab, COMPLEX)
    numbers.real, numbers.imag = (slab[name] for name in slab.dtype.names or ())
    return numbers


def rows_of_dataset(dataset: Any, name: str, order: str | None = None) -> Rows:
    """MATLAB's and Octave's variables lie by columns, so HDF5 shows them transposed."""
    variable = _octaves_group(dataset)
    if ("MATLAB_empty" in dataset.attrs or dataset.shape is None
            or (variable and "OCTAVE_EMPTY_MATRIX" in variable.attrs)):
        raise InvalidInput(f"{name} is empty")
    if _holds_text(dataset) or _octaves_type(variable).endswith(b"string") or _is_size_of_a_cell(dataset):
        raise InvalidInput(f"{name} must be a dense array of numbers, and holds text or objects")
    if dataset.is_virtual or dataset.external:  # what cannot be read there would be taken for zeros
        raise InvalidInput(f"{name} keeps its numbers in other files, which are not followed; "
                           "name such a file itself, or copy the numbers into a plain dataset")
    if _has_undefined_entries(dataset):
        raise InvalidInput(f"{name} has entries that were never written, and no fill value for them")
    dtype = COMPLEX if _is_pair(dataset.dtype) else travels_as(dataset.dtype, name)
    if not _lies_by_columns(dataset, order):
        return ReadRows(dataset.shape, dtype, lambda first, end: _numbers(dataset[first:end]))
    return ReadRows(dataset.shape[::-1], dtype, lambda first, end: _numbers(dataset[..., first:end]).T)


def _lies_by_columns(dataset: Any, order: str | None) -> bool:
    return order != "C" and bool(order or "MATLAB_class" in dataset.attrs or _octaves_group(dataset))


def _has_undefined_entries(dataset: Any) -> bool:
    h5d, creation = sys.modules["h5py"].h5d, dataset.id.get_create_plist()
    if dataset.size == 0 or (creation.get_fill_time() != h5d.FILL_TIME_NEVER
                             and creation.fill_value_defined() != h5d.FILL_VALUE_UNDEFINED):
        return False
    if not dataset.chunks:
        return bool(dataset.id.get_storage_size() == 0)
    due = math.prod(-(-extent // chunk) for extent, chunk in zip(dataset.shape, dataset.chunks, strict=True))
    return bool(dataset.id.get_num_chunks() < due)


def open_dataset(file: Path, name: str | None, wanted: Wanted, open_files: ExitStack) -> Any:
    """As it is on disk now. A traceback that somebody keeps must not hold it open."""
    try:
        import h5py
    except ImportError:
        raise InvalidInput(f"reading {file} needs h5py: install farsolve[hdf5]") from None
    _note_as_being_read(file, open_files)
    common = open_files.enter_context(h5py.File(file, "r"))
    if common.mode == "r":
        dataset = _find_dataset(open_files.enter_context(h5py.File(file, "r", DRIVER)), file, name, wanted)
    else:
        dataset = _find_flushed(common, file, name, wanted, open_files)
    open_files.callback(dataset.id.close)  # a link may have led to another file
    _note_as_being_read(Path(dataset.file.filename), open_files)
    return dataset


def _note_as_being_read(file: Path, open_files: ExitStack) -> None:
    with file.open("rb") as data:
        watch = FileWatch(data, file)
    _being_read.append(watch)
    open_files.callback(_being_read.remove, watch)
    if any(watch.is_of_another_version(other) for other in list(_being_read)):
        raise InvalidInput(f"{file} changed while it was read; repeat this once no other call reads it")


def _find_flushed(common: Any, file: Path, name: str | None, wanted: Wanted, open_files: ExitStack) -> Any:
    """This process is writing to the file. If its cache and the disk differ, either may be the newer."""
    try:
        # Other drivers refuse a file of the 1.10 format, which is marked while it is open for writing.
        root = open_files.enter_context(sys.modules["h5py"].File(open_files.enter_context(file.open("rb"))))
        stored, cached = (_find_dataset(each, file, name, wanted) for each in (root, common))
        open_files.callback(cached.id.close)
        if _are_equal(stored, cached):
            return cached
    except (OSError, KeyError, RuntimeError, InvalidInput) as problem:
        if is_from_signal_handler(problem):
            raise
    raise InvalidInput(f"this program has {file} open for writing, and the disk does not have the dataset as "
                       "h5py shows it; close the file first, or pass the dataset itself")


def _are_equal(one: Any, other: Any) -> bool:
    if (one.name, one.shape, one.dtype) != (other.name, other.shape, other.dtype):
        return False
    if not one.shape or one.size == 0:
        return True  # and no system
    height = max(1, FIRST_PASS_BYTES * len(one) // one.nbytes, (one.chunks or [1])[0])
    return all(one[first:first + height].tobytes() == other[first:first + height].tobytes()
               for first in range(0, len(one), height))


def _find_dataset(root: Any, file: Path, name: str | None, wanted: Wanted) -> Any:
    """Without a name, the only one that can be meant."""
    if name and is_dataset(root.get(name)):
        return _follow(root, name)

    contents = _contents(root)
    listing = ", ".join(f"/{path} {getattr(found, 'shape', '')}".strip()
                        for path, found in list(contents.items())[:20]) or "nothing"
    if name and not _is_sparse(root.get(name)):
        raise InvalidInput(f"{file} has no dataset {name}; it has {listing}")
    candidates = [name] if name else _candidates(contents, wanted)
    if len(candidates) != 1:
        raise InvalidInput(f"name the dataset, as in {file}:NAME; the file has {listing}")
    found = root.get(candidates[0])
    if _is_sparse(found):
        raise InvalidInput(f"{file}:{candidates[0]} is sparse, and farsolve solves dense systems")
    if not is_dataset(found):
        raise InvalidInput(f"{file} has no dataset {candidates[0]}; it has {listing}")
    return _follow(root, candidates[0])


def _follow(root: Any, path: str) -> Any:
    """h5py would open a linked file with its usual driver, whatever the root's."""
    h5py, holder = sys.modules["h5py"], root[path].file
    if holder == root:
        return root[path]
    if holder.mode != "r":
        raise InvalidInput(f"this program has {holder.filename} open for writing; close it first")
    return h5py.Dataset(h5py.h5o.open(root.id, path.encode(errors="surrogateescape")))


def _links(root: Any) -> list[str]:
    """Unlike h5py's visit(), it lists soft and external links too."""
    paths: list[bytes] = []
    root.id.links.visit(paths.append)
    return [path.decode(errors="surrogateescape") for path in paths]


def _is_group(found: Any) -> bool:
    return isinstance(found, sys.modules["h5py"].Group)


def _is_sparse(found: Any) -> bool:
    """SciPy's, Octave's and Julia's are known by a member."""
    return _is_group(found) and ("MATLAB_sparse" in found.attrs
                                 or any(member in found for member in ("indptr", "cidx", "colptr")))


def _contents(root: Any) -> dict[str, Any]:
    """All but groups. A sparse matrix counts as one thing, and a link to another file, or none, is None."""
    contents: dict[str, Any] = {}
    sparse = "/"  # a group's members come right after it
    for path in _links(root):
        if path.startswith(("#refs#", sparse)):
            continue
        found = root.get(path)
        if found is not None and found.file != root:
            found = None
        if _is_sparse(found):
            sparse = path + "/"
        if not _is_group(found) or _is_sparse(found):
            contents[path] = found
    return contents


def _candidates(contents: dict[str, Any], wanted: Wanted) -> list[str]:
    """What cannot be read may still be what the user means, so it stands in the way of a guess."""
    kinds = {path: _kind(found) for path, found in contents.items()}
    if wanted.columns and len(kinds) > 1:
        return [path for path, kind in kinds.items()
                if kind == "unreadable" or (kind != "scalar or text" and _has_rows(contents[path], wanted))]
    fitting = {"unreadable", "square" if wanted.square else "oblong"}
    if list(kinds.values()).count("square") > 1:  # one is A, and another may be b
        fitting.add("square")
    return [path for path, kind in kinds.items() if len(kinds) == 1 or kind in fitting]


def _has_rows(dataset: Any, wanted: Wanted) -> bool:
    """If nothing states the order, the user may have forgotten to, so either side counts."""
    if dataset.ndim != 2 or wanted.columns not in dataset.shape:
        return False
    if _lies_by_columns(dataset, wanted.order):
        return bool(dataset.shape[0] == wanted.columns)
    return not wanted.order or bool(dataset.shape[1] == wanted.columns)


def _kind(found: Any) -> str:
    try:
        if not is_dataset(found) or _holds_containers(found.dtype):
            return "unreadable"
    except TypeError:  # numpy has no such type
        is_number = found.id.get_type().get_class() == sys.modules["h5py"].h5t.INTEGER
        return "scalar or text" if is_number and not found.shape else "unreadable"
    if _holds_text(found) or not found.shape or found.size <= 1:
        return "scalar or text"
    if found.ndim > 2:
        return "unreadable"
    return "square" if found.ndim == 2 and found.shape[0] == found.shape[1] else "oblong"


def _holds_containers(dtype: np.dtype[Any]) -> bool:
    """Each entry may be an array, whatever the shape: MATLAB's cells, records and the like."""
    if dtype.kind == "O":
        return sys.modules["h5py"].check_string_dtype(dtype) is None
    if dtype.names:
        return not _is_pair(dtype) or any(dtype[name].kind not in "fiu" for name in dtype.names)
    return bool(dtype.subdtype)


def _holds_text(dataset: Any) -> bool:
    """Or references, or MATLAB's objects: what is no array of numbers."""
    return (dataset.dtype.kind in "SUO" or dataset.attrs.get("MATLAB_class") in (b"char", "char")
            or "MATLAB_object_decode" in dataset.attrs
            or _octaves_type(_group_above(dataset)).endswith(b"string"))


def _group_above(dataset: Any, levels: int = 1) -> Any:
    above = PurePosixPath(dataset.name or "/").parents
    return dataset.file.get(str(above[levels - 1])) if len(above) >= levels else None


def _is_octaves(group: Any) -> bool:
    return group is not None and "OCTAVE_NEW_FORMAT" in group.attrs


def _octaves_type(group: Any) -> bytes:
    """Such as "matrix" or "sq_string". Nothing else tells its text from integers."""
    found = group.get("type") if _is_octaves(group) else None
    return bytes(found[()]) if is_dataset(found) and found.dtype.kind == "S" and found.shape == () else b""


def _is_size_of_a_cell(dataset: Any) -> bool:
    return _octaves_type(_group_above(dataset, 2)) == b"cell"


def _leads_to(root: Any, path: str, dataset: Any) -> bool:
    try:
        return bool(root.get(path) == dataset)
    except RuntimeError:  # the link loops
        return False


def _octaves_group(dataset: Any) -> Any:
    """The mark is on the group around it, and the dataset's name may be any spelling, or a link's."""
    root = dataset.file
    if _is_octaves(around := _group_above(dataset)):
        return around
    groups = (root[path.removesuffix("value")] for path in _links(root)
              if path.endswith("/value") and _leads_to(root, path, dataset))
    return next(filter(_is_octaves, groups), None)
