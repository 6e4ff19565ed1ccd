"""Promise 2. No wrong answer is ever returned."""

import hashlib
import os
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from farsolve_lab import Errors, System
from farsolve_lab.system import EPSILON

from ..data import make
from ..history import ANSWERS, Call
from .evidence import Evidence, Job, Violation

THREADS = max(4, len(os.sched_getaffinity(0)) // 3)
WARN_ABOVE = 1e-6


def check(evidence: Evidence) -> Iterator[Violation]:
    with ThreadPoolExecutor(THREADS) as pool:
        for found in pool.map(lambda job: list(_check_job(evidence, job)), evidence.jobs.values()):
            yield from found


def _check_job(evidence: Evidence, job: Job) -> Iterator[Violation]:
    candidates = {call.digest: call for call in job.candidates}.values()
    if job.ending and job.ending.state == "solved" and candidates:
        if all(call.recipe and call.recipe.singular for call in candidates):
            yield Violation("right.singular", f"{job.ending} is a singular system")
    for call in {call.answer: call for call in job.calls if call.answer}.values():
        file = evidence.folder / ANSWERS / f"{call.answer}.npy"
        try:
            x = np.load(file)
        except (ValueError, EOFError) as error:
            yield Violation("right.whole", f"{call} wrote a damaged file: {error}")
            continue
        if hashlib.sha256(x.tobytes()).hexdigest() != call.job.get("result_sha256"):
            yield Violation("right.digest", f"{call} wrote an x that does not match result_sha256")
        found = [_measure(evidence.program, submission, file) for submission in candidates]
        if right := [errors for errors in found if isinstance(errors, Errors)]:
            yield from _truthful(call, right[0], len(x))
        else:
            yield Violation("right.error", f"{call}: {'; '.join(map(str, found)) or 'nothing was submitted'}")


def _truthful(call: Call, measured: Errors, n: int) -> Iterator[Violation]:
    """Two residuals differ by their rounding, and a complex load case may be reported by its parts."""
    reported = [call.job.get(name, np.nan) for name in ("backward_error", "componentwise_error")]
    understated = measured.normwise > 4 * reported[0] + (n + 8) * EPSILON
    if understated or not all(error <= measured.bound for error in reported):
        yield Violation("right.reported", f"{call} reports {reported}, against {measured}")
    if call.job.get("forward_error_estimate", 0) > WARN_ABOVE and not call.job.get("warning"):
        yield Violation("right.warning", f"{call} has a large forward error and no warning")


def _measure(program: Path, submission: Call, answer: Path) -> Errors | str:
    """The errors of a right x, or why it is wrong. The normwise bound alone passes nonsense in SI units."""
    assert submission.recipe
    with tempfile.TemporaryDirectory(prefix="farsolve-audit-") as folder:
        if make(program, submission.recipe, Path(folder)).digest != submission.digest:
            return f"{submission.recipe} no longer gives the data that was submitted"
        try:
            errors = System(Path(folder)).errors(answer)
        except AssertionError as wrong_shape:
            return str(wrong_shape)
    good = errors.passed and errors.componentwise <= errors.bound
    return errors if good else f"{errors} for {submission.recipe}"
