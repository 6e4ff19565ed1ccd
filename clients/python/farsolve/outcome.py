"""What a sweep returns for each parameter."""

from __future__ import annotations  # or help() would spell out every alias

from contextlib import suppress
from dataclasses import dataclass, field

import numpy as np

from .arrays import Array
from .errors import JobCancelled, JobFailed, NoSuchJob
from .job import Job
from .status import State

HEADER_BYTES = 256


@dataclass(frozen=True)
class Outcome:
    """Of one parameter of a sweep. `job` is None if the cluster has refused it, or no longer has it."""

    parameter: float
    state: State
    reason: str
    job: Job | None
    file: str | None
    _note: str = field(default="", repr=False, compare=False)  # in that file's header, while it has this x

    def result(self) -> Array:
        """x, from its file if that still has it, or else from its job. Raises JobFailed or NoSuchJob."""
        if self.file and self._note:
            with suppress(FileNotFoundError), open(self.file, "rb") as file:
                if self._note.encode() in file.read(HEADER_BYTES):
                    file.seek(0)
                    x: Array = np.load(file)
                    return x
        if self.job:
            return self.job.result()
        if self.file:
            raise NoSuchJob(f"{self.file} no longer has the x of parameter {self.parameter}, nor has a job")
        kind = JobCancelled if self.state == "cancelled" else JobFailed
        raise kind(f"parameter {self.parameter} has no result: {self.reason}")
