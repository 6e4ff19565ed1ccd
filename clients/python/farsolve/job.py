"""A handle on a job. It holds only what names it: all else is in the cluster."""

from __future__ import annotations  # or help() would spell out every alias

from contextlib import AbstractContextManager, ExitStack, suppress
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Literal
from urllib.parse import quote

import numpy as np
from numpy.typing import ArrayLike

from . import held
from .arrays import Array
from .deadline import Deadline
from .errors import Error, InvalidInput, NoSuchJob, Unavailable, concerning, warn_the_caller
from .inputs import Lines, Numbers, open_loads, open_patch
from .session import Session
from .sources import InMemory, Source
from .status import Json, Status

if TYPE_CHECKING:
    from scipy.sparse.linalg import LinearOperator

Method = Literal["auto", "low-rank", "dense"]
Precision = Literal["auto", "fp64"]
Coding = Literal["auto", "raw", "coded"]


@dataclass(frozen=True)
class _Origin:
    """What tells a job from those with the same id: another user's, or another cluster's."""

    name: str  # OWNER/ID
    created_at_s: float
    input_sha256: str | None

    @staticmethod
    def of(job: Json) -> _Origin:
        name = f"{job['owner']}/{job['id'].rpartition('/')[2]}"
        is_bound = job["acknowledged"] or job["state"] in ("solved", "failed")
        return _Origin(name, job["created_at_s"], job.get("input_sha256") if is_bound else None)

    def fits(self, job: Json) -> bool:
        if self.input_sha256 and job.get("input_sha256"):
            return bool(job["input_sha256"] == self.input_sha256)
        return bool(abs(job["created_at_s"] - self.created_at_s) < 5e-7)  # in any rounding mode


def _reopen_job(session: Session, id: str, caller: str, origin: _Origin) -> Job:
    """A bare id means the job of whoever asks."""
    job = Job(session, id if caller == session.caller else origin.name, origin)
    job._unconfirmed = True
    return job


class Job:
    """What submit and attach return. `id` is its id. It can be pickled, and the pickle holds no token."""

    def __init__(self, session: Session, id: str, origin: _Origin | None = None) -> None:
        self.id = id
        self._origin = origin
        self._unconfirmed = False  # it comes from a pickle, and this may be another cluster
        self._session = session
        self._matrix: Json | None = None

    def __repr__(self) -> str:
        return f"<farsolve.Job {self.id}>"

    def __reduce__(self) -> tuple[object, ...]:
        origin = self._origin or _Origin.of(self.status().document)
        return _reopen_job, (self._session, self.id, self._session.caller, origin)

    def done(self) -> bool:
        """Whether it has ended, in whatever way. It does not wait."""
        return self.status().ended

    def status(self) -> Status:
        """The job as it is now."""
        with self._concerned():
            return self._status(Deadline())

    def report(self) -> str:
        """The status for people: accuracy, times, attempts and recoveries."""
        return str(self.status())

    def logs(self) -> list[Json]:
        """Its story from the workers that are up: each entry has time_s, worker, level and message."""
        entries: list[Json] = self._ask("get", target=f"/v1/jobs/{quote(self.id, safe='')}/logs")["entries"]
        return entries

    def wait(self, timeout: float | None = None) -> Status:
        """Returns once the job has ended, in whatever way. It waits through outages."""
        with self._concerned():
            return self._wait(Deadline(timeout))

    def result(self, timeout: float | None = None) -> Array:
        """Waits, and returns x in b's shape. Raises JobFailed, and warns if few digits can be trusted."""
        deadline = Deadline(timeout)
        with self._concerned():
            status = self._wait(deadline)
            if failure := status.failure():
                raise failure
            x = self._download(status, deadline)
        if status.warning:
            warn_the_caller(f"job {self.id}: {status.warning}")
        return x

    def cancel(self) -> Status:
        """Stops the job. One that has ended stays as it is."""
        return Status.of(self._ask("cancel"))

    def delete(self) -> None:
        """Drops the job's data and result. Its id stays taken."""
        self._ask("delete")

    def share(self, user: str) -> None:
        """Lets a user, or "everyone", read the job and solve on its matrix. They know it as OWNER/ID."""
        self._ask("share", user=user, shared=True)

    def unshare(self, user: str) -> None:
        """Takes that back."""
        self._ask("share", user=user, shared=False)

    def submit(self, b: Numbers, *, id: str | None = None, method: Method = "auto",
               precision: Precision = "auto", panel_width: int | None = None, transpose: bool = False,
               conjugate: bool = False, scales: Numbers | None = None, entry_error: float | None = None,
               keep: str | None = None, label: str = "", group: str = "", timeout: float | None = None,
               rows: Lines | None = None, cols: Lines | None = None) -> Job:
        """New load cases on this job's matrix, which is neither uploaded nor, as a rule, factored again.

        With rows=(I, R) and cols=(J, C), the new job's matrix has A[I, :] = R, and then A[:, J] = C.
        Indices past n append. Only R and C are sent, and this job's matrix stays as it is."""
        deadline = Deadline(timeout)
        options = job_options(method, precision, panel_width, transpose, conjugate, entry_error, keep, label,
                              group)
        options["matrix_of"] = self.id
        try:
            with self._concerned():
                n = self._status(deadline).n
        except NoSuchJob as gone:
            if id is None or "was deleted" not in str(gone):
                raise
            n = 0  # it may be a repetition, and a deleted id never has another matrix
        with ExitStack() as open_files:
            loads = open_loads(b, scales, open_files)
            patch = open_patch(rows, cols, open_files)
            if (shape := loads["b"].shape) and n not in (0, shape[0]) and not patch:
                raise InvalidInput(f"b has the wrong length: it has {shape[0]} rows, and A has {n}")
            job = acknowledge(self._session, id, loads | patch, options, deadline)
        return job

    def solve(self, b: Numbers, *, id: str | None = None, method: Method = "auto",
              precision: Precision = "auto", panel_width: int | None = None, transpose: bool = False,
              conjugate: bool = False, scales: Numbers | None = None, entry_error: float | None = None,
              keep: str | None = None, label: str = "", group: str = "", timeout: float | None = None,
              rows: Lines | None = None, cols: Lines | None = None) -> Array:
        """submit, and then its result."""
        deadline = Deadline(timeout)
        job = self.submit(b, id=id, method=method, precision=precision, panel_width=panel_width,
                          transpose=transpose, conjugate=conjugate, scales=scales, entry_error=entry_error,
                          keep=keep, label=label, group=group, timeout=timeout, rows=rows, cols=cols)
        return job.result(deadline.remaining_s())

    def multiply(self, x: ArrayLike, *, transpose: bool = False, conjugate: bool = False,
                 timeout: float | None = None) -> Array:
        """Returns A @ x, from every exact entry of this job's matrix. It waits until the job is solved.

        x is (n,) or (n, k). With `transpose` it is A^T @ x, and with `conjugate` too, A^H @ x."""
        _check_transposition(transpose, conjugate)
        return self._apply(x, bool(transpose) + bool(conjugate), Deadline(timeout), multiplies=True)

    def operator(self) -> LinearOperator:
        """This job's matrix as a SciPy LinearOperator. Each product is a call of `multiply`."""
        return self._operator(multiplies=True)

    def inverse_operator(self) -> LinearOperator:
        """Its inverse as a SciPy LinearOperator. Each product is a verified solve, as by lu_solve."""
        return self._operator(multiplies=False)

    def _operator(self, multiplies: bool) -> LinearOperator:
        matrix = self._held(Deadline())
        return held.operator_of(lambda x, trans: self._apply(x, trans, Deadline(), multiplies),
                                matrix["n"], matrix["matrix_dtype"])

    def _apply(self, x: ArrayLike, trans: int, deadline: Deadline, multiplies: bool) -> Array:
        matrix = self._held(deadline)
        return held.ask(self._session, self.id, matrix, x, trans, deadline, multiplies=multiplies)

    def _held(self, deadline: Deadline) -> Json:
        if self._matrix is None:
            with self._concerned():
                status = self._wait(deadline)
                if failure := status.failure():
                    raise failure
            self._matrix = held.matrix_in(status.document)
        return self._matrix

    def _concerned(self) -> AbstractContextManager[None]:
        return concerning(self.id, f"The job is untouched: farsolve.attach({self.id!r}) returns to it.")

    def _ask(self, operation: str, **request: object) -> Any:
        with concerning(self.id, "It is safe to repeat the call."):
            if self._unconfirmed:
                self._status(Deadline())
            return self._session.call(operation, id=self.id, **request)

    def _status(self, deadline: Deadline) -> Status:
        return self._look("status", deadline, False)

    def _wait(self, deadline: Deadline) -> Status:
        if self._unconfirmed:
            with suppress(Unavailable):
                self._status(deadline)
        return self._look("wait", deadline, self._session.progress)

    def _look(self, operation: str, deadline: Deadline, progress: bool | None) -> Status:
        """It names the input that this handle has seen acknowledged, and the service checks it."""
        meant = self._origin.input_sha256 if self._origin and not self._unconfirmed else None
        job = self._session.call(operation, id=self.id, input=meant or "", deadline=deadline,
                                 progress=progress)
        if self._unconfirmed and self._origin and not self._origin.fits(job):
            raise NoSuchJob(f"this cluster's job {self.id} is not the one that was pickled")
        self._origin, self._unconfirmed = _Origin.of(job), False
        return Status.of(job)

    def _download(self, status: Status, deadline: Deadline) -> Array:
        job = status.document
        x = np.empty(status.n if job["rhs_is_vector"] else (status.n, status.rhs_count), status.dtype)
        self._session.call("result", job=job, sources={"x": InMemory(x, "x")}, size=x.nbytes,
                           deadline=deadline)
        return x


def _check_transposition(transpose: object, conjugate: object) -> None:
    for name, flag in (("transpose", transpose), ("conjugate", conjugate)):
        # Elsewhere "N" means no, and "C" and 2 mean A^H. To bool() they are all alike.
        if flag is not None and not (isinstance(flag, int | np.integer | np.bool_) and flag in (0, 1)):
            raise InvalidInput(f"{name} is True or False, and not {flag!r}; "
                               "for A^H, give transpose=True and conjugate=True")
    if conjugate and not transpose:
        raise InvalidInput("conjugate needs transpose")


def job_options(method: Method, precision: Precision, panel_width: int | None, transpose: bool,
                conjugate: bool, entry_error: float | None, keep: str | None, label: str, group: str,
                coding: Coding = "auto") -> Json:
    """Checked here, since the service sees them only after the upload."""
    if precision not in ("auto", "fp64"):
        raise InvalidInput(f"precision is 'auto' or 'fp64', and not {precision!r}")
    if method not in ("auto", "low-rank", "dense"):
        raise InvalidInput(f"method is 'auto', 'low-rank' or 'dense', and not {method!r}")
    if method == "low-rank" and precision == "fp64":
        raise InvalidInput("precision 'fp64' implies the dense method, so it cannot go with 'low-rank'")
    if coding not in ("auto", "raw", "coded"):
        raise InvalidInput(f"coding is 'auto', 'raw' or 'coded', and not {coding!r}")
    if panel_width is not None and panel_width < 1:
        raise InvalidInput("panel_width must be 1 or more")
    _check_transposition(transpose, conjugate)
    if entry_error is not None and not 0 <= entry_error < 1:
        raise InvalidInput(f"entry_error is relative: from 0 to under 1, such as 1e-6, and not {entry_error}")
    return {"method": method, "precision": precision, "coding": coding, "panel_width": int(panel_width or 0),
            "transpose": bool(transpose), "conjugate": bool(conjugate), "keep": keep, "label": label,
            "group": group, "entry_error": None if entry_error is None else float(entry_error)}


def check_none_is_empty(sources: dict[str, Source]) -> None:
    for name, source in reversed(sources.items()):
        if 0 in (source.shape or ()):
            raise InvalidInput(f"{name} is empty: its shape is {source.shape}")


def acknowledge(session: Session, id: str | None, sources: dict[str, Source], options: Json,
                deadline: Deadline, only_needs_result: bool = False) -> Job:
    """With `only_needs_result`, it also returns once the job has ended."""
    check_none_is_empty(sources)
    upload = Job(session, session.call("new_id") if id is None else id)
    with concerning(upload.id, f"Repeat the call with id={upload.id!r}, and it sends only what is missing."):
        try:
            job = session.call("submit", id=upload.id, id_is_generated=id is None, sources=sources,
                               only_needs_result=only_needs_result, deadline=deadline,
                               progress=session.progress, **options)
        except Unavailable:
            raise
        except Exception as problem:
            if id is None and any(source.failed for source in sources.values()):
                # The corrected call will get another id. Until it expired, this would hold disk and quota.
                with suppress(Error):
                    upload.delete()
            elif not isinstance(problem, Error):
                problem.add_note(f"What was sent is kept, and may be acknowledged: attach({upload.id!r}).")
            raise
    return job_of(session, job)


def job_of(session: Session, document: Json) -> Job:
    return Job(session, document["id"], _Origin.of(document))


def job_with_input(session: Session, name: str, input_sha256: str) -> Job:
    """The session may be that of another cluster, whose job of that name is then not this one."""
    return _reopen_job(session, name, "", _Origin(name, 0, input_sha256))
