"""lu_factor and lu_solve, as in scipy.linalg, on the cluster that $FARSOLVE_CONFIG names."""

from __future__ import annotations  # or help() would spell out every alias

from typing import Any, Literal, overload

from numpy.typing import ArrayLike

from .arrays import Array
from .blocks import Blocks
from .client import Client
from .deadline import Deadline
from .errors import InvalidInput
from .factors import Factors
from .inputs import Numbers
from .job import Method, Precision, job_options
from .local_factors import LocalFactors
from .model import Model


@overload
def lu_factor(a: Numbers | Blocks | Model, overwrite_a: bool = ..., check_finite: bool = ..., *,
              id: str | None = ..., keep: str | None = ..., progress: bool | None = ...,
              here: Literal[False] = ..., **options: Any) -> Factors:
    ...


@overload
def lu_factor(a: Numbers | Blocks | Model, overwrite_a: bool = ..., check_finite: bool = ..., *,
              id: str | None = ..., keep: str | None = ..., progress: bool | None = ...,
              here: Literal[True], **options: Any) -> LocalFactors:
    ...


def lu_factor(a: Numbers | Blocks | Model, overwrite_a: bool = False, check_finite: bool = True, *,
              id: str | None = None, keep: str | None = None, progress: bool | None = None,
              here: bool = False, **options: Any) -> Factors | LocalFactors:
    """Factors A on the cluster, and returns once it is saved there. Raises LinAlgError if it is singular.

    Without an `id`, the matrix is deleted with the result, or when the program ends. After a crash it stays
    pinned for `keep`, by default "12h". With an `id` it is pinned while the result lives, and for at least
    `keep`, by default "7d", and lu_attach finds it.

    With `here`, this machine factors it and keeps the factors, with no cluster. An array is copied to disk
    first. A file is read again by each solve, which fails if it has changed.

    `a` is never overwritten, and always checked. Client.lu_factor has the other options."""
    if here:
        if isinstance(a, Model) or id is not None or keep or options.pop("group", ""):
            raise InvalidInput("here=True makes no job: it needs A, and takes no id, keep or group")
        return _factor_here(a, **options)
    return Client(progress=progress).lu_factor(a, id=id, keep=keep, **options)


def _factor_here(a: Numbers | Blocks, *, method: Method = "auto", precision: Precision = "auto",
                 panel_width: int | None = None, scales: Numbers | None = None,
                 entry_error: float | None = None, label: str = "",
                 timeout: float | None = None) -> LocalFactors:
    deadline = Deadline(timeout)
    options = job_options(method, precision, panel_width, False, False, entry_error, None, label, "")
    return LocalFactors(a, scales, options, deadline)


def lu_solve(lu_and_piv: Factors | LocalFactors | tuple[Factors | LocalFactors, ...], b: ArrayLike,
             trans: int = 0, overwrite_b: bool = False, check_finite: bool = True, *,
             timeout: float | None = None) -> Array:
    """Returns the verified x of A x = b, or with trans 1 of A^T x = b, or with 2 of A^H x = b.

    b is (n,) or (n, k). It is never overwritten, and always checked. A repeat may differ in its last bits."""
    lu = lu_and_piv[0] if isinstance(lu_and_piv, tuple | list) and lu_and_piv else lu_and_piv
    if not isinstance(lu, Factors | LocalFactors):
        raise InvalidInput("lu_solve takes what farsolve.lu_factor or farsolve.lu_attach has returned")
    return lu.solve(b, trans, timeout=timeout)


def lu_attach(id: str, *, timeout: float | None = None, progress: bool | None = None) -> Factors:
    """The factors of any job whose matrix is stored, once it is solved. Another user's is OWNER/ID."""
    return Client(progress=progress).lu_attach(id, timeout=timeout)
