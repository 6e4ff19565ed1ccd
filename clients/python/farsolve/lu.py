"""lu_factor and lu_solve, as in scipy.linalg, on the cluster that $FARSOLVE_CONFIG names."""

from __future__ import annotations  # or help() would spell out every alias

from typing import Any

from numpy.typing import ArrayLike

from .arrays import Array
from .blocks import Blocks
from .client import Client
from .errors import InvalidInput
from .factors import Factors
from .inputs import Numbers
from .model import Model


def lu_factor(a: Numbers | Blocks | Model, overwrite_a: bool = False, check_finite: bool = True, *,
              id: str | None = None, keep: str | None = None, progress: bool | None = None,
              **options: Any) -> Factors:
    """Factors A on the cluster, and returns once it is saved there. Raises LinAlgError if it is singular.

    Without an `id`, the matrix is deleted with the result, or when the program ends. After a crash it stays
    pinned for `keep`, by default "12h". With an `id` it is pinned while the result lives, and for at least
    `keep`, by default "7d", and lu_attach finds it.

    `a` is never overwritten, and always checked. Client.lu_factor has the other options."""
    return Client(progress=progress).lu_factor(a, id=id, keep=keep, **options)


def lu_solve(lu_and_piv: Factors | tuple[Factors, Factors], b: ArrayLike, trans: int = 0,
             overwrite_b: bool = False, check_finite: bool = True, *, timeout: float | None = None) -> Array:
    """Returns the verified x of A x = b, or with trans 1 of A^T x = b, or with 2 of A^H x = b.

    b is (n,) or (n, k). It is never overwritten, and always checked. A repeat may differ in its last bits."""
    lu = lu_and_piv[0] if isinstance(lu_and_piv, tuple | list) and lu_and_piv else lu_and_piv
    if not isinstance(lu, Factors):
        raise InvalidInput("lu_solve takes what farsolve.lu_factor or farsolve.lu_attach has returned")
    return lu.solve(b, trans, timeout=timeout)


def lu_attach(id: str, *, timeout: float | None = None, progress: bool | None = None) -> Factors:
    """The factors of any job whose matrix is stored, once it is solved. Another user's is OWNER/ID."""
    return Client(progress=progress).lu_attach(id, timeout=timeout)
