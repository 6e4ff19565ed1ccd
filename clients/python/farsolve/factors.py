"""A matrix that the cluster holds with its factors."""

from __future__ import annotations  # or help() would spell out every alias

import hashlib
import weakref
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import NoReturn

import numpy as np
from numpy.typing import ArrayLike

from .arrays import Array
from .deadline import Deadline
from .errors import Error, InvalidInput, NoSuchJob, concerning
from .inputs import open_loads_of_known_shape
from .job import Job, job_with_input, warn_the_caller
from .session import Session
from .sources import InMemory, Source
from .status import Json, Status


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
        self._matrix = {key: job[key] for key in ("input_sha256", "n", "matrix_dtype", "hosts") if key in job}
        self._matrix["id"] = f"{job['owner']}/{self.id.rpartition('/')[2]}"  # whoever unpickles it

    @property
    def job(self) -> Job:
        """The job that factored it, to share it or to patch it."""
        return job_with_input(self._session, self._matrix["id"], self._matrix["input_sha256"])

    def solve(self, b: ArrayLike, trans: int = 0, *, timeout: float | None = None) -> Array:
        """As farsolve.lu_solve."""
        deadline = Deadline(timeout)
        if not isinstance(trans, int | np.integer) or trans not in (0, 1, 2):
            raise InvalidInput(f"trans is 0, 1 or 2, and not {trans!r}")
        with ExitStack() as open_files, concerning(self.id, "It is safe to repeat the call."):
            source = open_loads_of_known_shape(b, open_files)
            x = np.empty(source.shape or (), np.result_type(self.dtype, source.dtype))
            reply = self._session.call("lu_solve", matrix=self._matrix, transpose="NTC"[trans], size=x.nbytes,
                                       sources={"b": source, "x": InMemory(x, "x")}, deadline=deadline)
            if reply["failed_job"] and (failure := Status.of(reply["failed_job"]).failure()):
                raise failure
        self._matrix = reply["matrix"]
        if reply["warning"]:
            warn_the_caller(f"job {self.id}: {reply['warning']}")
        return x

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
