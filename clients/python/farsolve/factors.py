"""A matrix that the cluster holds with its factors."""

from __future__ import annotations  # or help() would spell out every alias

import weakref
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import NoReturn

import numpy as np
from numpy.typing import ArrayLike

from .arrays import Array
from .deadline import Deadline
from .errors import Error, InvalidInput, concerning
from .inputs import open_loads_of_known_shape
from .job import Job, warn_the_caller
from .session import Session
from .sources import InMemory, Source
from .status import Json, Status


class Factors:
    """What lu_factor returns. It has the matrix's `id`, `n`, `dtype` and `condition_estimate`, after scaling.

    It unpacks as SciPy's `lu, piv`, which serve only lu_solve. A pickled copy does not keep the matrix."""

    def __init__(self, session: Session, job: Json) -> None:
        self.id: str = job["id"]
        self.n: int = job["n"]
        self.dtype = np.dtype(job["matrix_dtype"])
        self.condition_estimate: float = job["condition_estimate"]
        self._session = session
        self._matrix = {key: job[key] for key in ("input_sha256", "n", "matrix_dtype", "hosts") if key in job}
        self._matrix["id"] = f"{job['owner']}/{self.id.rpartition('/')[2]}"  # whoever unpickles it

    @property
    def job(self) -> Job:
        """The job that factored it, to share it or to patch it."""
        return Job(self._session, self._matrix["id"])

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
        """Deletes the matrix and its factors, even if they have a name. So does the end of a `with`."""
        if not self._session.call("end_lease", id=self.id):
            self._session.call("delete", id=self._matrix["id"])

    def __enter__(self) -> Factors:
        return self

    def __exit__(self, *exception: object) -> None:
        self.free()

    def __iter__(self) -> Iterator[Factors]:
        return iter((self, self))

    def __array__(self, *how: object, **more: object) -> NoReturn:
        raise InvalidInput("the factors stay in the cluster, and only farsolve.lu_solve can use them")

    def __repr__(self) -> str:
        return f"<farsolve.Factors {self.id}>"


def _end_lease(session: Session, id: str) -> None:
    with suppress(Error):  # it expires anyway
        session.call("end_lease", id=id)


def factors_of(session: Session, job: Json) -> Factors:
    if failure := Status.of(job).failure():
        raise failure
    return Factors(session, job)


def factor(session: Session, id: str | None, sources: dict[str, Source], options: Json,
           deadline: Deadline) -> Factors:
    name = session.call("new_id") if id is None else id
    try:
        with concerning(name, "It is safe to repeat the call."):
            factors = factors_of(session, session.call(
                "factor", id=name, id_is_generated=id is None, sources=sources, deadline=deadline,
                progress=session.progress, **options))
    except BaseException:
        if id is None:
            _end_lease(session, name)
        raise
    if id is None:
        weakref.finalize(factors, _end_lease, session, name).atexit = False  # the library sees to that
    return factors
