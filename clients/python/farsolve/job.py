"""A handle on a job. It holds only what names it: all else is in the cluster."""

from __future__ import annotations  # or help() would spell out every alias

import hashlib
import inspect
import os
import secrets
import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dataclasses import dataclass
from typing import Literal, TypeVar
from urllib.parse import quote

import numpy as np
from scipy.linalg import LinAlgWarning

from .config import PathLike, read_config
from .connection import Request
from .deadline import Deadline
from .errors import Error, IdTaken, InvalidInput, NoSuchJob, NotAllowed, Unavailable, concerning
from .failover import Failover, Json
from .inputs import Numbers, System, on_stored_matrix
from .progress import ProgressBar
from .rows import Array
from .status import Status, job_path
from .upload import Uploader

Method = Literal["auto", "low-rank", "dense"]
Precision = Literal["auto", "fp64"]
T = TypeVar("T")

POLL_S = 2.0
VISIBLE_POLL_S = 0.25
OUTAGE_POLL_S = 0.3
DOWNLOAD_TRIES = 3
TRIES_TO_NAME = 3
MOST_OVERTAKINGS = 100


class Session:
    """What a client shares with its jobs. Its pickle names client.toml, and holds no token."""

    def __init__(self, file: PathLike | None, via: str | None, progress: bool | None) -> None:
        config = read_config(file, via)
        self.cluster = Failover(config, pinned=via is not None)
        self.progress = progress
        self._file, self._via = config.file, via
        # Tells whether two sessions have the same token, and nothing else of it.
        self.caller = hashlib.sha256(f"session {config.token}".encode()).hexdigest()[:16]

    def __reduce__(self) -> tuple[object, ...]:
        return _reopen_session, (self._file, self._via, self.progress)


def _reopen_session(file: str, via: str | None, progress: bool | None) -> Session:
    """On a machine that has no such file, $FARSOLVE_CONFIG names the cluster."""
    return Session(file if os.path.exists(file) else None, via, progress)


@dataclass(frozen=True)
class _Origin:
    """What tells a job from those with the same id: another user's, or another cluster's."""

    name: str  # OWNER/ID
    created_at_s: float
    input_sha256: str | None

    @staticmethod
    def of(job: Json) -> _Origin:
        name = f"{job['owner']}/{job['id'].rpartition('/')[2]}"
        return _Origin(name, job["created_at_s"], job.get("input_sha256"))

    def fits(self, job: Json) -> bool:
        if self.input_sha256 and job.get("input_sha256"):
            return bool(job["input_sha256"] == self.input_sha256)
        return bool(job["created_at_s"] == self.created_at_s)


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
        self._cluster = session.cluster
        self._path = job_path(id)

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
        entries: list[Json] = self._ask("GET", "/logs")["entries"]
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
            _warn_the_caller(f"job {self.id}: {status.warning}")
        return x

    def cancel(self) -> Status:
        """Stops the job. One that has ended stays as it is."""
        return Status.of(self._end("POST", "/cancel"))

    def delete(self) -> None:
        """Drops the job's data and result. Its id stays taken."""
        self._end("DELETE", "")

    def share(self, user: str) -> None:
        """Lets a user, or "everyone", read the job and solve on its matrix. They know it as OWNER/ID."""
        self._change_share("PUT", user)

    def unshare(self, user: str) -> None:
        """Takes that back."""
        self._change_share("DELETE", user)

    def submit(self, b: Numbers, *, id: str | None = None, method: Method = "auto",
               precision: Precision = "auto", panel_width: int | None = None, transpose: bool = False,
               conjugate: bool = False, label: str = "", timeout: float | None = None) -> Job:
        """New load cases on this job's matrix, which is neither uploaded nor, as a rule, factored again."""
        deadline = Deadline(timeout)
        options = {**job_options(method, precision, panel_width, transpose, conjugate, label),
                   "matrix_of": self.id}
        with self._concerned():
            status = self._status(deadline)
        return acknowledge(self._session, id, on_stored_matrix(status, b), options, deadline)

    def solve(self, b: Numbers, *, id: str | None = None, method: Method = "auto",
              precision: Precision = "auto", panel_width: int | None = None, transpose: bool = False,
              conjugate: bool = False, label: str = "", timeout: float | None = None) -> Array:
        """submit, and then its result."""
        deadline = Deadline(timeout)
        job = self.submit(b, id=id, method=method, precision=precision, panel_width=panel_width,
                          transpose=transpose, conjugate=conjugate, label=label, timeout=timeout)
        return job.result(deadline.remaining_s())

    def _concerned(self) -> AbstractContextManager[None]:
        return concerning(self.id, f"The job is untouched: farsolve.attach({self.id!r}) returns to it.")

    def _ask(self, method: str, suffix: str) -> Json:
        with concerning(self.id, "It is safe to repeat the call."):
            if self._unconfirmed:
                self._status(Deadline())
            return self._cluster.ask(method, self._path + suffix, Deadline())

    def _end(self, method: str, suffix: str) -> Json:
        """Names the job that it finds, so a copy that a worker carries out late cannot hit a later one."""
        def attempt() -> Json:
            created_at_s = 0  # with no job to name, the request changes nothing, and gets its due refusal
            with suppress(NoSuchJob, NotAllowed):
                created_at_s = self._ask("GET", "?identify=1").get("created_at_s", 0)
            return self._ask(method, f"{suffix}?created_at_s={created_at_s}")

        for _ in range(TRIES_TO_NAME - 1):
            with suppress(IdTaken):
                return attempt()
        return attempt()

    def _change_share(self, method: str, user: str) -> None:
        """Names the version that it finds, so a copy that a worker carries out late undoes nothing."""
        for _ in range(MOST_OVERTAKINGS):
            query = ""
            # A worker of an earlier release has no versions.
            with suppress(NoSuchJob), concerning(self.id, "It is safe to repeat the call."):
                seen = self._cluster.ask("GET", "/v1/version?job=" + quote(self.id, safe=""), Deadline())
                query = "?version=" + quote(str(seen.get("version", 0)), safe="")
            with suppress(IdTaken):
                self._ask(method, "/shares/" + quote(user, safe="") + query)
                return
        raise Unavailable(f"too many others are changing job {self.id}; try again")

    def _status(self, deadline: Deadline, wait_s: float = 0) -> Status:
        job = self._cluster.ask("GET", f"{self._path}?wait_s={wait_s}", deadline)
        if job["state"] == "paused":  # perhaps only in the eyes of a worker that is cut off
            self._cluster.look_again()
            job = self._cluster.ask("GET", self._path, deadline)
        if self._unconfirmed and self._origin and not self._origin.fits(job):
            raise NoSuchJob(f"this cluster's job {self.id} is not the one that was pickled")
        self._origin, self._unconfirmed = _Origin.of(job), False
        return Status.of(job)

    def _wait(self, deadline: Deadline) -> Status:
        with ProgressBar(self._session.progress) as bar:
            wait_s = fraction = 0.0

            def show_outage(why: str) -> None:
                bar.show("waiting for the cluster", fraction, why)

            while True:
                status = _through_outages(lambda: self._status(deadline, wait_s), deadline, show_outage)
                if status.ended:
                    return status
                _show(status, bar)
                fraction = status.time_fraction
                wait_s = VISIBLE_POLL_S if bar.visible else POLL_S
                if status.state == "paused":
                    deadline.sleep(OUTAGE_POLL_S)

    def _download(self, status: Status, deadline: Deadline) -> Array:
        request = Request("GET", self._path + "/result")
        for _ in range(DOWNLOAD_TRIES):
            body = _through_outages(lambda: self._cluster.call(request, deadline), deadline)
            if hashlib.sha256(body).hexdigest() == status.result_sha256:
                x = np.frombuffer(body, np.dtype(status.dtype).newbyteorder("<"))
                return x if status.document["rhs_is_vector"] else x.reshape(status.n, status.rhs_count)
            self._cluster.look_again()
        raise Unavailable("the result keeps being damaged on its way here")


def job_options(method: Method, precision: Precision, panel_width: int | None, transpose: bool,
                conjugate: bool, label: str) -> Json:
    """Checked here, since the service sees them only after the upload."""
    if precision not in ("auto", "fp64"):
        raise InvalidInput(f"precision is 'auto' or 'fp64', and not {precision!r}")
    if method not in ("auto", "low-rank", "dense"):
        raise InvalidInput(f"method is 'auto', 'low-rank' or 'dense', and not {method!r}")
    if method == "low-rank" and precision == "fp64":
        raise InvalidInput("precision 'fp64' implies the dense method, so it cannot go with 'low-rank'")
    if panel_width is not None and panel_width < 1:
        raise InvalidInput("panel_width must be 1 or more")
    for name, flag in (("transpose", transpose), ("conjugate", conjugate)):
        # Elsewhere "N" means no, and "C" and 2 mean A^H. To bool() they are all alike.
        if flag is not None and not (isinstance(flag, int | np.integer | np.bool_) and flag in (0, 1)):
            raise InvalidInput(f"{name} is True or False, and not {flag!r}; "
                               "for A^H, give transpose=True and conjugate=True")
    if conjugate and not transpose:
        raise InvalidInput("conjugate needs transpose")
    return {"method": method, "precision": precision, "panel_width": int(panel_width or 0),
            "transpose": bool(transpose), "conjugate": bool(conjugate), "label": label}


def acknowledge(session: Session, id: str | None, system: System, options: Json, deadline: Deadline,
                own_parts: dict[int, str] | None = None) -> Job:
    if system.b.size == 0:
        raise InvalidInput(f"b is empty: its shape is {system.b.shape}")
    is_generated = id is None
    if id is None:
        id = f"{time.strftime('%Y%m%d-%H%M%S', time.gmtime())}-{secrets.token_hex(4)}"
    with concerning(id, f"Repeat the call with id={id!r}, and it sends only what is missing."):
        bar = ProgressBar(session.progress)
        uploader = Uploader(session.cluster, id, deadline, bar)
        with _dropped_if_bad(Job(session, id), uploader) if is_generated else nullcontext(), bar:
            queued = uploader.submit(system, options, lambda job: _show(Status.of(job), bar), own_parts or {})
            if options["transpose"] and "transpose" not in queued:
                raise InvalidInput("this cluster cannot solve transposed systems; upgrade it")
            return Job(session, queued["id"], _Origin.of(queued))


@contextmanager
def _dropped_if_bad(upload: Job, uploader: Uploader) -> Iterator[None]:
    """The corrected call will get another id. Until it expired, this upload would hold disk and quota."""
    try:
        yield
    except Exception as problem:
        is_callers = not isinstance(problem, Error)  # from the function for A, or from a signal's handler
        if is_callers and uploader.may_have_committed:
            problem.add_note(f"The job may have been acknowledged, and is kept: attach({upload.id!r}).")
        elif is_callers or isinstance(problem, InvalidInput):
            with suppress(Error):
                upload.delete()
        raise


def _through_outages(call: Callable[[], T], deadline: Deadline,
                     on_outage: Callable[[str], None] = lambda why: None) -> T:
    """Once a job is acknowledged, no outage is a reason to give up."""
    while True:
        try:
            return call()
        except Unavailable as outage:
            on_outage(str(outage))
        deadline.sleep(OUTAGE_POLL_S)


def _show(status: Status, bar: ProgressBar) -> None:
    if status.state != "running":
        start = "" if status.estimated_start_s is None else f" Starts in {status.estimated_start_s:.0f} s."
        bar.show(status.state, status.time_fraction, status.reason + start)
        return
    left = f", {status.estimated_remaining_s:.0f} s left" if status.estimated_remaining_s else ""
    warning = status.warning and ". " + status.warning.partition(" (")[0]
    bar.show(status.phase or "running", status.time_fraction, status.activity + left + warning)


def _warn_the_caller(message: str) -> None:
    """Python shows a warning once for each place, so the place must be in the user's code."""
    level, frame = 1, inspect.currentframe()
    while frame and frame.f_globals.get("__package__") == __package__:
        level, frame = level + 1, frame.f_back
    warnings.warn(message, LinAlgWarning, level)
