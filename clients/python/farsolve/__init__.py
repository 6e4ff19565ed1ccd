"""Solves huge dense linear systems on a farsolve cluster, as scipy.linalg.solve solves small ones.

    x = farsolve.solve(A, b)

The functions here use the cluster that $FARSOLVE_CONFIG names. A Client can name another.
"""

from pathlib import Path as _Path

from numpy.linalg import LinAlgError
from scipy.linalg import LinAlgWarning

from .blocks import Blocks
from .client import Client, attach, estimate, share_of_rows, solve, submit, sweep
from .errors import (Error, IdTaken, Inaccurate, InvalidInput, JobCancelled, JobFailed, NoSuchJob, NotAllowed,
                     OverQuota, SingularMatrix, Timeout, Unavailable)
from .factors import Factors
from .group import Group
from .job import Job
from .local_factors import LocalFactors
from .lu import lu_attach, lu_factor, lu_solve
from .model import Model
from .outcome import Outcome
from .status import Attempt, MatrixStatus, Recovery, Status

__version__ = _Path(__file__).with_name("VERSION").read_text().strip()

__all__ = [
    "solve", "submit", "sweep", "attach", "estimate", "share_of_rows", "lu_factor", "lu_solve", "lu_attach",
    "Client", "Job", "Factors", "LocalFactors", "Blocks", "Model", "Outcome", "Group",
    "Status", "Attempt", "Recovery", "MatrixStatus",
    "Error", "InvalidInput", "JobFailed", "SingularMatrix", "Inaccurate", "JobCancelled", "Unavailable",
    "Timeout", "IdTaken", "NoSuchJob", "NotAllowed", "OverQuota", "LinAlgError", "LinAlgWarning",
]
