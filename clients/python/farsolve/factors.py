"""A matrix that the cluster holds with its factors."""

from __future__ import annotations  # or help() would spell out every alias

import hashlib
import os
import uuid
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


_RUN = uuid.uuid4().hex


def _this_process() -> tuple[str, int]:
    return _RUN, os.getpid()


class Factors:
    """What lu_factor returns. It has the matrix's `id`, `n`, `dtype` and `condition_estimate`, after scaling.

    It unpacks as SciPy's `lu, piv`, which serve only lu_solve. A pickled copy does not keep the matrix."""

    _has_result = False  # its job had loads, and so has an x
    _maker: tuple[str, int] | None = None
    _holder: int | None = None  # the process in which this handle has a lease; a pickled copy has none
    _childs_lease = ""

    def __init__(self, session: Session, job: Json) -> None:
        self.id: str = job["id"]
        self.n: int = job["n"]
        self.dtype = np.dtype(job["matrix_dtype"])
        self.condition_estimate: float = job["condition_estimate"]
        self._session = session
        zeros = bytes(self.n * np.dtype(job["dtype"]).itemsize)
        self._has_result = job["result_sha256"] != hashlib.sha256(zeros).hexdigest()
        self._matrix = held.matrix_in(job)
        self._maker, self._holder = _this_process(), os.getpid()

    @property
    def job(self) -> Job:
        """The job that factored it, to share it or to patch it."""
        return job_with_input(self._session, self._matrix["id"], self._matrix["input_sha256"])

    def solve(self, b: ArrayLike, trans: int = 0, *, timeout: float | None = None) -> Array:
        """As farsolve.lu_solve."""
        return self._ask(b, trans, timeout, multiplies=False)

    def multiply(self, x: ArrayLike, trans: int = 0, *, timeout: float | None = None) -> Array:
        """Returns A @ x from every exact entry of A, or with trans 1 A^T @ x, or with 2 A^H @ x."""
        return self._ask(x, trans, timeout, multiplies=True)

    def _ask(self, b: ArrayLike, trans: int, timeout: float | None, *, multiplies: bool) -> Array:
        if self._holder not in (None, os.getpid()):  # a forked child may outlive its parent
            self._holder, self._childs_lease = os.getpid(), _take_lease(self)
        return held.ask(self._session, self.id, self._matrix, b, trans, Deadline(timeout),
                        multiplies=multiplies)

    def operator(self) -> LinearOperator:
        """A as a SciPy LinearOperator. Each product is a call of `multiply`."""
        return held.operator_of(self.multiply, self.n, self.dtype)

    def inverse_operator(self) -> LinearOperator:
        """A's inverse as a SciPy LinearOperator. Each product is a call of `solve`."""
        return held.operator_of(self.solve, self.n, self.dtype)

    def free(self) -> None:
        """Deletes the matrix and its factors, even if they have a name. So does the end of a `with`.

        Neither deletes a named job that has an x of its own, as a model's has. In any process but
        the one that got this handle from lu_factor or lu_attach, they end only that process's own hold."""
        if self._maker != _this_process():
            return _end_lease(self._session, self._childs_lease)
        if self._has_result:
            raise InvalidInput(f"job {self.id} has a result, which would go too; job.delete() deletes both")
        if not self._session.call("end_lease", lease=self.id, erases=True):
            with suppress(NoSuchJob):  # whatever has its id here is another matrix
                self.job.delete()

    def __enter__(self) -> Factors:
        return self

    def __exit__(self, *exception: object) -> None:
        if not self._has_result:
            self.free()

    def __getstate__(self) -> dict[str, object]:
        return self.__dict__ | {"_holder": None, "_childs_lease": ""}

    def __iter__(self) -> Iterator[Factors]:
        return iter((self, self))

    def __array__(self, *how: object, **more: object) -> NoReturn:
        raise InvalidInput("the factors stay in the cluster, and only farsolve.lu_solve can use them")

    def __repr__(self) -> str:
        return f"<farsolve.Factors {self.id}>"


def _end_lease(session: Session, lease: str) -> None:
    with suppress(Error):  # it expires anyway
        session.call("end_lease", lease=lease)


def _take_lease(factors: Factors) -> str:
    session = factors._session
    lease: str = session.call("new_id")
    weakref.finalize(factors, _end_lease, session, lease).atexit = False
    if "/" not in factors.id:  # only its owner decides how long it stays
        session.call("hold", lease=lease, id=factors.id, input=factors._matrix["input_sha256"])
    return lease


def factors_of(session: Session, job: Json) -> Factors:
    if failure := Status.of(job).failure():
        raise failure
    return Factors(session, job)


def hold(session: Session, job: Json) -> Factors:
    factors = factors_of(session, job)
    _take_lease(factors)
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
