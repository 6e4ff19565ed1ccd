"""Solves and products on the matrix of a solved job. Each is a request, and as a rule no job."""

from __future__ import annotations  # or help() would spell out every alias

from collections.abc import Callable
from contextlib import ExitStack
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from .arrays import Array
from .deadline import Deadline
from .errors import InvalidInput, concerning, warn_the_caller
from .inputs import open_loads_of_known_shape
from .session import Session
from .sources import InMemory
from .status import Json, Status

if TYPE_CHECKING:
    from scipy.sparse.linalg import LinearOperator


def matrix_in(job: Json) -> Json:
    """What the library remembers between two requests. It names the owner, for whoever unpickles it."""
    matrix = {key: job[key] for key in ("input_sha256", "n", "matrix_dtype", "hosts") if key in job}
    return matrix | {"id": f"{job['owner']}/{job['id'].rpartition('/')[2]}"}


def letter_of(trans: int) -> str:
    if not isinstance(trans, int | np.integer) or trans not in (0, 1, 2):
        raise InvalidInput(f"trans is 0, 1 or 2, and not {trans!r}")
    return "NTC"[trans]


def ask(session: Session, id: str, matrix: Json, given: ArrayLike, trans: int, deadline: Deadline, *,
        multiplies: bool) -> Array:
    """It brings `matrix` up to date."""
    letter = letter_of(trans)
    with ExitStack() as open_files, concerning(id, "It is safe to repeat the call."):
        source = open_loads_of_known_shape(given, open_files, "X" if multiplies else "b")
        x = np.empty(source.shape or (), np.result_type(matrix["matrix_dtype"], source.dtype))
        reply = session.call("lu_solve", matrix=dict(matrix), transpose=letter, size=x.nbytes,
                             multiplies=multiplies, sources={"b": source, "x": InMemory(x, "x")},
                             deadline=deadline)
        if reply["failed_job"] and (failure := Status.of(reply["failed_job"]).failure()):
            raise failure
    matrix.update(reply["matrix"])
    if reply["warning"]:
        warn_the_caller(f"job {id}: {reply['warning']}")
    return x


def operator_of(apply: Callable[[ArrayLike, int], Array], n: int, dtype: DTypeLike) -> LinearOperator:
    """`apply` takes vectors and `trans`. A block of vectors is one call."""
    from scipy.sparse.linalg import LinearOperator  # only for those who use it

    def plain(x: Array) -> Array:
        return apply(x, 0)

    def adjoint(x: Array) -> Array:
        return apply(x, 2)

    return LinearOperator((n, n), matvec=plain, matmat=plain, rmatvec=adjoint, rmatmat=adjoint, dtype=dtype)
