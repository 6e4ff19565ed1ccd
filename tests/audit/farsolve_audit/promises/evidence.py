"""What a history shows about each job."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

from ..history import ENDED, Call, Fault


@dataclass(frozen=True)
class Violation:
    rule: str
    detail: str

    def __str__(self) -> str:
        return f"{self.rule}: {self.detail}"


def first(calls: Iterable[Call]) -> Call | None:
    ordered = sorted(calls, key=lambda call: call.end)
    return ordered[0] if ordered else None


@dataclass
class Job:
    id: str
    calls: list[Call]

    @cached_property
    def submissions(self) -> list[Call]:
        return [call for call in self.calls if call.submits]

    @cached_property
    def accepted(self) -> list[Call]:
        """The submissions whose client was told that the id has its data."""
        return [call for call in self.submissions
                if call.exit == 0 or (call.verb == "solve" and call.exit == 1 and call.state == "failed")]

    @cached_property
    def acknowledgement(self) -> Call | None:
        """A status beyond the upload promises as much as the reply to the submission, which may be lost.

        One that says it is not acknowledged promises nothing, unless it shows an outcome."""
        seen = [call for call in self.calls if call.state in ("solved", "failed")
                or (call.state in ("queued", "running") and call.job.get("acknowledged", True))]
        return first(self.accepted + seen)

    @cached_property
    def candidates(self) -> list[Call]:
        """The submissions whose data may be the job's."""
        return self.accepted[:1] or [call for call in self.submissions if call.exit not in (2, 4)]

    @cached_property
    def ending(self) -> Call | None:
        return first(call for call in self.calls if call.state in ENDED)

    @cached_property
    def deletion(self) -> Call | None:
        return first(call for call in self.calls if call.verb == "delete" and call.exit == 0)

    def asked(self, verb: str, before: float = float("inf")) -> bool:
        """Even a command that timed out may have taken effect."""
        return any(call.verb == verb and call.start <= before for call in self.calls)

    def after(self, earlier: Call | None) -> list[Call]:
        return [call for call in self.calls if earlier and call.start > earlier.end]


@dataclass
class Evidence:
    calls: list[Call]
    folder: Path
    program: Path
    faults: list[Fault] = field(default_factory=list)
    max_lost_work_s: float = 600
    sound_machines: bool = False  # none computes wrongly, so only its matrix can cost a job an attempt

    @cached_property
    def jobs(self) -> dict[str, Job]:
        by_id = defaultdict(list)
        for call in self.calls:
            if call.id:
                by_id[call.id].append(call)
        return {job_id: Job(job_id, calls) for job_id, calls in by_id.items()}

    @cached_property
    def lists(self) -> list[Call]:
        return [call for call in self.calls if call.verb == "list" and call.exit == 0]
