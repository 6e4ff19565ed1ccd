"""solve(here=True). The farsolve command does the work, so this process and its BLAS stay as they are."""

import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import IO, Any

import numpy as np

from .arrays import Array
from .errors import InvalidInput, Timeout, Unavailable, warn_the_caller
from .job import check_none_is_empty
from .library import INVALID
from .sources import SLAB_BYTES, File, InMemory, Source, Yielded
from .status import Json, failure_of

PACKAGE = Path(__file__).resolve().parent


def _command() -> str:
    """A package in a checkout uses that checkout's build."""
    if (carried := PACKAGE / "bin/farsolve").exists():
        return str(carried)
    if PACKAGE.match("clients/python/farsolve") and (PACKAGE.parents[2] / "build/bin/farsolve").exists():
        return str(PACKAGE.parents[2] / "build/bin/farsolve")
    if found := shutil.which("farsolve"):
        return found
    raise InvalidInput("here=True needs the farsolve command. Put it on the PATH, or install the package "
                       "again after scripts/install, which lets it build the command")


def _slabs(source: Source, shape: tuple[int, ...], dtype: np.dtype[Any]) -> Iterator[Array]:
    """As bytes."""
    cols = shape[1] if len(shape) == 2 else 1
    height = max(1, SLAB_BYTES // (cols * dtype.itemsize))
    for first in range(0, shape[0], height):
        for block in source.blocks(first, min(height, shape[0] - first), cols):
            yield np.ascontiguousarray(block, dtype).reshape(-1).view(np.uint8)


def _stays_single(source: Source) -> bool:
    """The verdict counts its rounding. But only an array's dtype is sure: later blocks may be wider."""
    return isinstance(source, InMemory) and source.description["float32"]


def hidden_rounding(source: Source) -> float:
    """What its copy does not show: single precision that was widened, or what netCDF has unpacked."""
    is_widened = source.description.get("float32") and not _stays_single(source)
    return float(max(source.description.get("rounding", 0), 2**-23 if is_widened else 0))


def _copy(source: Source, name: str, file: IO[bytes]) -> None:
    single = np.dtype("<c8" if source.dtype.kind == "c" else "<f4")
    dtype = single if _stays_single(source) else source.dtype
    shape = (source.width,) * 2 if isinstance(source, Yielded) else source.shape or ()
    np.lib.format.write_array_header_1_0(  # type: ignore[no-untyped-call]
        file, {"descr": dtype.str, "fortran_order": False, "shape": shape})
    start = file.tell()
    for slab in _slabs(source, shape, dtype):
        file.write(slab.data)
    file.seek(start)
    # If each row is as it was, all were there together.
    for slab in () if source.is_computed else _slabs(source, shape, dtype):
        if not np.array_equal(slab, np.frombuffer(file.read(slab.size), np.uint8)):
            raise InvalidInput(f"{name} changed while it was read")


def _flags(options: Json, sources: dict[str, Source]) -> list[str]:
    values = {name: options[name] or None for name in ("method", "precision", "panel_width", "label")}
    values["entry_error"] = options["entry_error"]
    for option, name in ("matrix_rounding", "A"), ("rhs_rounding", "b"):
        values[option] = name in sources and hidden_rounding(sources[name]) or None
    return [*(f"--{name.replace('_', '-')}={value}" for name, value in values.items() if value is not None),
            *(f"--{name}" for name in ("transpose", "conjugate") if options[name])]


def scratch_folder() -> str:
    return os.environ.get("TMPDIR") or "/var/tmp"  # not /tmp, which is often in memory


def _path_of(file: IO[bytes]) -> str:
    return f"/proc/self/fd/{file.fileno()}"


def _own_path(source: File) -> str:
    return os.path.join(os.curdir, os.fsdecode(bytes(source.description["path"])))


def path_for(source: Source, name: str, room: IO[bytes]) -> str:
    """At which the command reads it: its own, or that of `room`, into which it is then copied."""
    if isinstance(source, File):
        return _own_path(source)
    room.seek(0)
    room.truncate()
    try:
        _copy(source, name, room)
    except OSError as problem:
        problem.add_note(f"here=True copies {name} to {scratch_folder()}. TMPDIR chooses another folder.")
        raise
    return _path_of(room)


class Call:
    """Of the command."""

    def __init__(self) -> None:
        self._program = _command()
        self.flags: list[str] = []
        self.paths: dict[str, str] = {}  # by the input's name
        self.copies: dict[str, str] = {}  # the names of those that are copies, by their paths
        self.descriptors: list[int] = []

    def lend(self, name: str, file: IO[bytes]) -> None:
        self.descriptors.append(file.fileno())
        self.copies[_path_of(file)] = name

    def words(self, *first: str) -> list[str]:
        scales = [f"--scales={self.paths['scales']}"] if "scales" in self.paths else []
        files = [self.paths[name] for name in ("A", "b") if name in self.paths]
        return [self._program, *first, *files, *self.flags, *scales]


def prepare(sources: dict[str, Source], options: Json, held: ExitStack) -> Call:
    """What is not in a file goes into one without a name, which no crash can leave behind."""
    check_none_is_empty(sources)
    if isinstance(a := sources["A"], Yielded) and not a.width:
        raise InvalidInput("the blocks of A have no entries")
    call = Call()
    for name, source in sources.items():
        if isinstance(source, File):
            call.paths[name] = _own_path(source)
            continue
        call.lend(name, room := held.enter_context(tempfile.TemporaryFile(dir=scratch_folder())))
        call.paths[name] = path_for(source, name, room)
    call.flags = _flags(options, sources)
    return call


def solve(sources: dict[str, Source], options: Json, timeout: float | None) -> Array:
    with ExitStack() as held:
        call = prepare(sources, options, held)
        x_file = Path(held.enter_context(tempfile.TemporaryDirectory(dir=scratch_folder()))) / "x.npy"
        try:
            done = subprocess.run(call.words("--json", "solve", "--here", f"--output={x_file}"),
                                  stdin=subprocess.DEVNULL, capture_output=True, timeout=timeout,
                                  pass_fds=call.descriptors)
        except subprocess.TimeoutExpired:
            raise Timeout(f"timed out after {timeout} s; nothing was saved") from None
        if done.returncode < 0 or not done.stdout:
            raise death(done.returncode, done.stderr)
        check_outcome(json.loads(done.stdout), call.copies)
        x: Array = np.load(x_file)
    return x


def death(code: int, last_words: bytes) -> Unavailable:
    return Unavailable(f"the solve ended with code {code}; if that is -9, the memory may have run out. "
                       f"{last_words.decode(errors='replace')}".strip())


def check_outcome(outcome: Json, copies: dict[str, str]) -> None:
    if message := outcome.get("error"):
        for path in sorted(copies, key=len, reverse=True):
            message = message.replace(path, copies[path])
        raise (InvalidInput if outcome["exit"] == INVALID else Unavailable)(message)
    if outcome["state"] != "solved":
        raise failure_of(outcome["attempts"][-1]["outcome"], outcome["reason"])
    if outcome["warning"]:
        warn_the_caller(outcome["warning"])
