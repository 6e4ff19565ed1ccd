"""What the service says of a job. docs/openapi.yaml describes each field."""

import time
from dataclasses import dataclass, field, fields
from typing import Any, Literal, TypeVar

from .errors import Inaccurate, JobCancelled, JobFailed, SingularMatrix

Json = dict[str, Any]
State = Literal["uploading", "queued", "running", "paused", "solved", "failed", "cancelled", "unknown"]
T = TypeVar("T")


def _filled(kind: type[T], document: Json) -> T:
    """A newer service may know more fields than we do."""
    return kind(**{known.name: document[known.name] for known in fields(kind) if known.name in document})


def failure_of(last_outcome: str, message: str) -> JobFailed:
    kinds = {"singular": SingularMatrix, "undetermined": SingularMatrix, "inaccurate": Inaccurate}
    return kinds.get(last_outcome, JobFailed)(message)


@dataclass(frozen=True)
class Attempt:
    """One rung of the ladder, in Status.attempts."""

    precision: str
    panel_width: int
    outcome: str
    detail: str = ""
    shuffled_columns: bool = False
    reused_factors: bool = False
    passes: int = 0  # products with the stored A
    method: str = "dense"
    factor_bytes: int = 0
    tolerance: float | None = None  # of low-rank factors
    twins: bool = False  # they are held twice
    skeleton_rounds: int = 0

    def __str__(self) -> str:
        form = self.precision if self.tolerance is None else f"tolerance {self.tolerance:g}"
        return f"{self.method}, {form}, panel width {self.panel_width}: {self.outcome} {self.detail}".strip()


@dataclass(frozen=True)
class Recovery:
    """What one fault cost, in Status.recoveries."""

    cause: str
    resumed_from_step: int
    lost_work_s: float | None
    recovery_s: float | None


@dataclass(frozen=True)
class MatrixStatus:
    """Whether the job's matrix is still stored, and until which Unix time, in Status.matrix."""

    stored: bool = False
    kept_until_s: float | None = None
    pinned: bool = False  # by some job's `keep`
    sent_bytes: int | None = field(default=None, compare=False)
    stored_bytes: int | None = field(default=None, compare=False)  # of one copy

    def __str__(self) -> str:
        if not self.stored:
            return "not stored"
        if self.kept_until_s is None:
            return "stored while a job needs it, or for a program while there is room"
        return time.strftime("stored until %Y-%m-%d %H:%M UTC", time.gmtime(self.kept_until_s))


@dataclass(frozen=True)
class Status:
    """str() of it is the report. A measure that is not known yet is None."""

    id: str
    owner: str
    state: State
    reason: str
    n: int
    rhs_count: int
    dtype: str  # of b and x
    matrix_dtype: str
    phase: str
    step: int
    steps: int
    fraction: float | None
    estimated_start_s: float | None
    estimated_remaining_s: float | None
    stored_at_sites: list[str]
    backward_error: float | None
    componentwise_error: float | None
    forward_error_estimate: float | None
    condition_estimate: float | None
    growth: float | None
    warning: str
    result_sha256: str | None
    seconds: dict[str, float]
    attempts: list[Attempt]
    recoveries: list[Recovery]
    document: dict[str, Any] = field(repr=False)  # all that the service said
    time_fraction: float = 0  # estimated; `fraction` is of the arithmetic
    activity: str = ""  # within the phase, in words
    label: str = ""
    transpose: bool = False
    conjugate: bool = False
    acknowledged: bool = True  # a large job may start before it is
    scales: bool = False  # whether they were stated
    entry_error: float | None = None  # that A's entries are taken to have
    matrix: MatrixStatus = MatrixStatus()
    digits_needed: int | None = None  # by the entries, so that their rounding cannot change x by a tenth

    @staticmethod
    def of(document: Json) -> "Status":
        return _filled(Status, {**document, "document": document,
                                "matrix": _filled(MatrixStatus, document["matrix"] or {}),
                                "attempts": [_filled(Attempt, each) for each in document["attempts"]],
                                "recoveries": [_filled(Recovery, each) for each in document["recoveries"]]})

    @property
    def ended(self) -> bool:
        return self.state in ("solved", "failed", "cancelled")

    def failure(self) -> JobFailed | None:
        """The error that Job.result raises."""
        if self.state == "cancelled":
            return JobCancelled(f"job {self.id} was cancelled")
        if self.state != "failed":
            return None
        outcome = self.attempts[-1].outcome if self.attempts else ""
        return failure_of(outcome, f"job {self.id} failed: {self.reason}")

    def __str__(self) -> str:
        equation = "A^H x = b, " if self.conjugate else "A^T x = b, " if self.transpose else ""
        lines = [("label", self.label), ("reason", self.reason), ("WARNING", self.warning),
                 ("system", f"{equation}n = {self.n}, "
                            f"{self.rhs_count} right-hand side{'s' * (self.rhs_count != 1)}"),
                 ("stored at", ", ".join(self.stored_at_sites)), ("matrix", str(self.matrix))]
        if self.state == "uploading":
            arrived = "an unknown share" if self.fraction is None else f"{int(100 * self.fraction)}%"
            lines.append(("progress", f"{arrived} of A has arrived{self._senders()}"))
        if self.state in ("running", "paused"):
            lines.append(("progress", f"{self.phase}: {self.activity}" if self.activity else
                          f"step {self.step} of {self.steps}"))
        if self.state == "solved":
            lines += self._accuracy()
        lines += [("attempt", str(attempt)) for attempt in self.attempts]
        lines += [("recovery", f"{r.cause}: resumed from step {r.resumed_from_step}, "
                               f"losing {_measure(r.lost_work_s)} s of work") for r in self.recoveries]
        return f"job {self.id}: {self.state}" + "".join(f"\n  {key:<22}{text}" for key, text in lines if text)

    def _senders(self) -> str:
        senders = self.document.get("senders", {})
        if senders.get("silent"):
            return f"; no sender has been heard for {senders['silent_s']:.0f} s"
        return f"; the rest takes about {senders['remaining_s']:.0f} s" if senders.get("remaining_s") else ""

    def _accuracy(self) -> list[tuple[str, str]]:
        return [("backward error", f"{_measure(self.backward_error)} normwise, "
                                   f"{_measure(self.componentwise_error)} componentwise"),
                ("forward error", "not measured, since this job has no load"
                 if self.forward_error_estimate == 0 else f"about {_measure(self.forward_error_estimate)}"),
                ("entries need", f"{self.digits_needed} digits" if self.digits_needed else ""),
                ("condition", f"{_measure(self.condition_estimate)} after scaling"),
                ("growth", _measure(self.growth)),
                *(("factors", f"{last.factor_bytes / 1e6:.1f} MB{', held twice' * last.twins}; "
                              f"refined in {last.passes} passes over A") for last in self.attempts[-1:]),
                ("time", ", ".join(f"{key} {seconds:.1f} s" for key, seconds in self.seconds.items()
                                   if seconds is not None)),
                ("result sha256", self.result_sha256 or "")]


def status_of_withheld(entry: Json) -> Status:
    return Status(id=entry["id"], owner="", state="unknown", reason=entry["reason"], n=0, rhs_count=0,
                  dtype="", matrix_dtype="", phase="", step=0, steps=0, fraction=None,
                  estimated_start_s=None, estimated_remaining_s=None, stored_at_sites=[],
                  backward_error=None, componentwise_error=None, forward_error_estimate=None,
                  condition_estimate=None, growth=None, warning="", result_sha256=None, seconds={},
                  attempts=[], recoveries=[], document=entry)


def _measure(value: float | None) -> str:
    return "unknown" if value is None else f"{value:.2g}"
