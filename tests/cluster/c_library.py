"""The C library through ctypes, so that tests can call it in any way that a C program could."""

import ctypes
from collections.abc import Callable
from typing import Any

import numpy as np

from farsolve_lab import program
from farsolve_lab.system import Array

FAILED, INVALID, UNAVAILABLE, CONFLICT, NOT_FOUND, INCOMPLETE, SINGULAR = range(1, 8)
REAL, COMPLEX = 1, 2
TYPES = {"complex128": COMPLEX, "float32": 3, "complex64": 4}
ROW_MAJOR, COL_MAJOR = 101, 102


class View(ctypes.Structure):
    _fields_ = [("data", ctypes.c_void_p), ("rows", ctypes.c_int64), ("cols", ctypes.c_int64),
                ("row_stride", ctypes.c_int64), ("col_stride", ctypes.c_int64), ("type", ctypes.c_int)]


CALLBACK = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_int64, ctypes.c_int64, View)


class Refusal(Exception):
    def __init__(self, code: int, message: str) -> None:
        super().__init__(f"{code}: {message}")


def _as_argument(given: Any) -> Any:
    if isinstance(given, np.ndarray):
        array = given[:, None] if given.ndim == 1 else given
        strides = (stride // array.itemsize for stride in array.strides)
        return View(array.ctypes.data, *array.shape, *strides, TYPES.get(array.dtype.name, REAL))
    if isinstance(given, int | float):
        return ctypes.c_int64(given) if isinstance(given, int) else ctypes.c_double(given)
    return given.encode() if isinstance(given, str) else given


def call(name: str, *arguments: object) -> None:
    library = ctypes.CDLL(str(program().parents[1] / "lib/libfarsolve.so"))
    library.farsolve_message.restype = ctypes.c_char_p
    if code := library[f"farsolve_{name}"](*map(_as_argument, arguments)):
        raise Refusal(code, library.farsolve_message().decode())


class Job:
    """job.put(0, 0, block) is farsolve_put. Like a process, each has its own connections and buffers."""

    def __init__(self, *arguments: object, how: str = "open", run: str | None = None) -> None:
        handle = ctypes.c_int64()
        call(how, *arguments, ctypes.byref(handle))
        self.handle = handle.value
        self._callbacks: list[object] = []
        if run is not None:
            self.set("run", run)

    def __getattr__(self, name: str) -> Callable[..., None]:
        return lambda *arguments: call(name, self.handle, *arguments)

    def get(self, field: str) -> str:
        text = ctypes.create_string_buffer(1 << 16)
        call("get", self.handle, field, text, len(text))
        return text.value.decode()

    def fill_from(self, a: Array, order: int = ROW_MAJOR) -> list[int]:
        """Returns a list of the rows that have been asked for, which grows if they are asked for again."""
        asked: list[int] = []

        def compute(_: object, first_row: int, first_col: int, block: View) -> int:
            asked.extend(range(first_row, first_row + block.rows))
            entries = a[first_row:first_row + block.rows, first_col:first_col + block.cols]
            ctypes.memmove(block.data, entries.tobytes("C" if order == ROW_MAJOR else "F"), entries.nbytes)
            return 0

        self._callbacks.append(CALLBACK(compute))
        self.fill(0, 0, *a.shape, order, self._callbacks[-1], None)
        return asked

    def solve(self, b: Array, dtype: type = float) -> Array:
        self.commit(b)
        x: Array = np.empty_like(b, dtype)
        self.result(x)
        return x
