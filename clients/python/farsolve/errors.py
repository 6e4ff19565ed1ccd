"""What can go wrong. Each class is also the one that SciPy or Python would raise in its place."""

import inspect
import warnings
from collections.abc import Iterator
from contextlib import contextmanager

from numpy.linalg import LinAlgError
from scipy.linalg import LinAlgWarning


class Error(Exception):
    """The base of all of farsolve's errors."""

    job_id: str | None = None


class InvalidInput(Error, ValueError):
    """A wrong shape, a number that is not finite, an unreadable file, or a job too large for the cluster."""


class JobFailed(Error):
    """The job has ended without an answer, and its id will never yield one."""


class SingularMatrix(JobFailed, LinAlgError):
    """The matrix is singular to working precision, or its entries do not determine x."""


class Inaccurate(JobFailed, LinAlgError):
    """No attempt gave an answer that passed the accuracy gate."""


class JobCancelled(JobFailed):
    """Somebody cancelled the job."""


class Unavailable(Error):
    """The cluster is out of reach or has no quorum. It is safe to repeat the call with the same id."""


class Timeout(Unavailable, TimeoutError):
    """The call's `timeout` has passed. An acknowledged job carries on."""


class IdTaken(Error):
    """The id belongs to different data, or was deleted."""


class NoSuchJob(Error, LookupError):
    """No job has this id, or its matrix has been evicted."""


class NotAllowed(Error):
    """The token is missing or revoked, or has no right to this, such as another's id with no shared job."""


class OverQuota(NotAllowed):
    """Your quota has no room for the job. Delete some, or wait for them to end."""


BY_CODE: dict[str, type[Error]] = {
    "invalid": InvalidInput, "unauthenticated": NotAllowed, "denied": NotAllowed, "not_found": NoSuchJob,
    "conflict": IdTaken, "failed": JobFailed, "over_quota": OverQuota,
}


def error_of(code: str, message: str) -> Error:
    """The codes are the HTTP API's."""
    if code == "failed" and "cancelled" in message:
        return JobCancelled(message)
    return BY_CODE.get(code, Unavailable)(message)


@contextmanager
def concerning(job_id: str, how_to_go_on: str) -> Iterator[None]:
    """Errors learn their job. Those that only interrupt it say how to go on, as the id may be generated."""
    try:
        yield
    except (Error, KeyboardInterrupt) as problem:
        if isinstance(problem, Error):
            problem.job_id = job_id
        if isinstance(problem, Unavailable | KeyboardInterrupt):
            problem.add_note(how_to_go_on)
        raise


def warn_the_caller(message: str) -> None:
    """Python shows a warning once for each place, so the place must be in the user's code."""
    level, frame = 1, inspect.currentframe()
    while frame and frame.f_globals.get("__package__") == __package__:
        level, frame = level + 1, frame.f_back
    warnings.warn(message, LinAlgWarning, level)
