"""From what numpy takes for an array, to numbers that can travel."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from .errors import InvalidInput

Array = NDArray[Any]

REAL = np.dtype("<f8")
COMPLEX = np.dtype("<c16")


def travels_as(dtype: np.dtype[Any], name: str) -> np.dtype[Any]:
    if dtype.kind not in "biufc":
        raise InvalidInput(f"{name} must be a dense array of numbers, and its dtype is {dtype}")
    if dtype.type is np.float16:
        raise InvalidInput(f"{name} is float16, which has three digits; convert it to float32, and state "
                           "entry_error=1e-3")
    return COMPLEX if dtype.kind == "c" else REAL


def is_single(dtype: np.dtype[Any]) -> bool:
    """Whether its numbers have been rounded to single precision."""
    return dtype.kind in "fc" and bool(np.finfo(dtype).bits == 32)


def as_array(given: ArrayLike, name: str) -> Array:
    if isinstance(given, np.ma.MaskedArray):
        raise InvalidInput(f"{name} is a masked array; fill it first")
    if name in ("b", "X") and hasattr(given, "toarray"):  # loads may be sparse
        given = given.toarray()
    return unmasked(given, name)


def unmasked(given: ArrayLike, name: str) -> Array:
    """numpy drops a mask without a word. netCDF's slices come with one even if it hides nothing."""
    try:
        array = np.asanyarray(given)
    except ValueError as problem:
        raise InvalidInput(f"{name} is not an array: {problem}") from None
    travels_as(array.dtype, name)
    if _hides_entries(array, 0) or _hides_entries(given, array.ndim):
        raise InvalidInput(f"{name} has masked entries; fill them first")
    return np.asarray(array)


def _hides_entries(given: object, depth: int) -> bool:
    if isinstance(given, np.ma.MaskedArray):
        return bool(np.any(given.mask))
    if depth == 0 or not isinstance(given, Sequence) or isinstance(given, memoryview):
        return False
    if depth == 1 and not any(issubclass(kind, np.ma.MaskedArray) for kind in set(map(type, given))):
        return False  # without a call for each number
    return any(_hides_entries(each, depth - 1) for each in given)
