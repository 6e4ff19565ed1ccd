"""A matrix that the cluster holds with its factors."""

from __future__ import annotations  # or help() would spell out every alias

import hashlib
import weakref
from collections.abc import Iterator
from contextlib import suppress
from typing import TYPE_CHECKING, NoReturn

import numpy as np
from numpy.typing import ArrayLike

from . import held
from .arrays import Array
from .deadline import Deadline
from .errors import Error, InvalidInput, NoSuchJob, concerning
from .job import Job, job_with_input
from .session import Session
from .sources import Source
from .status import Json, Status

if TYPE_CHECKING:
    from scipy.sparse.linalg import LinearOperator


class Factors:
    """What lu_factor returns. It has the matrix's `id`, `n`, `dtype` and `condition_estimate`, after scaling.

    It unpacks as SciPy's `lu, piv`, which serve only lu_solve. A pickled copy does not keep the matrix."""

    _has_result = False  # its job had loads, and so has an x

    def __init__(self, session: Session, job: Json) -> None:
        self.id: str = job["id"]
        self.n: int = job["n"]
        self.dtype = np.dtype(job["matrix_dtype"])
        self.condition_estimate: float = job["condition_estimate"]
        self._session = session
        zeros = bytes(self.n * np.dtype(job["dtype"]).itemsize)
        self._has_result = job["result_sha256"] != hashlib.sha256(zeros).hexdigest()
        self._matrix = held.matrix_in(job)

    @property
    def job(self) -> Job:
        """The job that factored it, to share it or to patch it."""
        return job_with_input(self._session, self._matrix["id"], self._matrix["input_sha256"])

    def solve(self, b: ArrayLike, trans: int = 0, *, timeout: float | None = None) -> Array:
        """As farsolve.lu_solve."""
        return held.ask(self._session, self.id, self._matrix, b, trans, Deadline(timeout), multiplies=False)

    def multiply(self, x: ArrayLike, trans: int = 0, *, timeout: float | None = None) -> Array:
        """Returns A @ x from every exact entry of A, or with trans 1 A^T @ x, or with 2 A^H @ x."""
        return held.ask(self._session, self.id, self._matrix, x, trans, Deadline(timeout), multiplies=True)

    def operator(self) -> LinearOperator:
        """A as a SciPy LinearOperator. Each product is a call of `multiply`."""
        return held.operator_of(self.multiply, self.n, self.dtype)

    def inverse_operator(self) -> LinearOperator:
        """A's inverse as a SciPy LinearOperator. Each product is a call of `solve`."""
        return held.operator_of(self.solve, self.n, self.dtype)

    def free(self) -> None:
        """Deletes the matrix and its factors, even if they have a name. So does the end of a `with`.

        Neither deletes a named job that has an x of its own, as a model's has."""
        if self._has_result:
            raise InvalidInput(f"job {self.id} has a result, which would go too; job.delete() deletes both")
        if not self._session.call("end_lease", lease=self.id):
            with suppress(NoSuchJob):  # whatever has its id here is another matrix
                self.job.delete()

    def __enter__(self) -> Factors:
        return self

    def __exit__(self, *exception: object) -> None:
        if not self._has_result:
            self.free()

    def __iter__(self) -> Iterator[Factors]:
        return iter((self, self))

    def __array__(self, *how: object, **more: object) -> NoReturn:
        raise InvalidInput("the factors stay in the cluster, and only farsolve.lu_solve can use them")

    def __repr__(self) -> str:
        return f"<farsolve.Factors {self.id}>"


def _end_lease(session: Session, lease: str) -> None:
    with suppress(Error):  # it expires anyway
        session.call("end_lease", lease=lease)


def factors_of(session: Session, job: Json) -> Factors:
    if failure := Status.of(job).failure():
        raise failure
    return Factors(session, job)


def hold(session: Session, job: Json) -> Factors:
    factors, lease = factors_of(session, job), session.call("new_id")
    weakref.finalize(factors, _end_lease, session, lease).atexit = False
    if "/" not in factors.id:  # only its owner decides how long it stays
        session.call("hold", lease=lease, id=factors.id, input=job["input_sha256"])
    return factors


def factor(session: Session, id: str | None, sources: dict[str, Source], options: Json,
           deadline: Deadline) -> Factors:
    lease = session.call("new_id")
    name = lease if id is None else id
    try:
        with concerning(name, "It is safe to repeat the call."):
            factors = factors_of(session, session.call(
                "factor", id=name, id_is_generated=id is None, sources=sources, deadline=deadline,
                lease=lease, progress=session.progress, **options))
    except BaseException:
        _end_lease(session, lease)
        raise
    if id is None:
        factors._has_result = False  # nobody can have asked for that of a model's own loads
    weakref.finalize(factors, _end_lease, session, lease).atexit = False  # the library sees to that
    return factors
