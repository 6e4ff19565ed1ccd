"""Holding a job at a step or in a phase, so that a fault strikes it there.

src/job/protocol/hold_points.hpp has the points. A hold applies to every cluster that this process has started
since it entered `enabled`, and to the job of that id of every user.
"""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .waiting import wait_until

VARIABLE = "FARSOLVE_HOLDS"


@contextmanager
def enabled() -> Iterator[None]:
    with tempfile.TemporaryDirectory(prefix="farsolve-holds-") as folder:
        os.environ[VARIABLE] = folder
        try:
            yield
        finally:
            del os.environ[VARIABLE]


def _file(name: str) -> Path:
    return Path(os.environ[VARIABLE], name)


def hold(job_id: str, point: int | str) -> None:
    """Replaces the job's earlier hold, if it has one. The job need not exist yet."""
    _file(f"{job_id}.reached").unlink(missing_ok=True)
    draft = _file(f"{job_id}.draft")
    draft.write_text(str(point))
    draft.replace(_file(job_id))


def release(*job_ids: str) -> None:
    for job_id in job_ids:
        _file(job_id).unlink(missing_ok=True)


def release_all() -> None:
    for file in Path(os.environ[VARIABLE]).iterdir():
        file.unlink()


@contextmanager
def held(job_id: str, point: int | str) -> Iterator[None]:
    hold(job_id, point)
    try:
        yield
    finally:
        release(job_id)


def coordinator_at_hold(job_id: str) -> str | None:
    file = _file(f"{job_id}.reached")
    return file.read_text() if file.exists() else None


def await_coordinator(job_id: str, timeout_s: float = 120) -> str:
    """The name of the job's coordinator, once it waits at a point that is not a step."""
    return wait_until(lambda: coordinator_at_hold(job_id), f"job {job_id} to reach its hold",
                      timeout_s, every_s=0.01)


def hold_next_attempt(job_id: str) -> None:
    """Lets a job that is held at `refining` go on, until its next attempt is about to load."""
    await_coordinator(job_id)
    hold(job_id, "loading")
    await_coordinator(job_id)
