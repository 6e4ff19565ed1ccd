"""A program that computes the matrix on the workers, in place of the matrix."""

import math
import os
from dataclasses import dataclass

import numpy as np

from .errors import InvalidInput
from .sources import PathLike
from .status import Json


@dataclass(frozen=True)
class Model:
    """It stands for `a` in solve and submit. `program` and `data` are paths: see models.md."""

    program: PathLike
    data: PathLike | None = None
    parameter: float = 0.0


def request_for(model: Model) -> Json:
    if np.iscomplexobj(model.parameter) or not math.isfinite(model.parameter):
        raise InvalidInput(f"a parameter must be real and finite, and not {model.parameter}")
    return {"program": list(os.fsencode(model.program)), "data": list(os.fsencode(model.data or "")),
            "parameter": float(model.parameter)}
