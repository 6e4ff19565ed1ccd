"""What a sweep returns for each parameter."""

from __future__ import annotations  # or help() would spell out every alias

from dataclasses import dataclass

import numpy as np

from .arrays import Array
from .errors import JobCancelled, JobFailed
from .job import Job
from .status import State


@dataclass(frozen=True)
class Outcome:
    """Of one parameter of a sweep. `job` is None if the cluster has refused it, or no longer has it."""

    parameter: float
    state: State
    reason: str
    job: Job | None
    file: str | None

    def result(self) -> Array:
        """x, from its file if it has one. Raises JobFailed."""
        if self.file:
            x: Array = np.load(self.file)
            return x
        if self.job:
            return self.job.result()
        kind = JobCancelled if self.state == "cancelled" else JobFailed
        raise kind(f"parameter {self.parameter} has no result: {self.reason}")
