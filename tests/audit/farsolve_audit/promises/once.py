"""Promise 3. An id has one set of data and at most one result, which every client sees."""

from collections.abc import Iterator

from ..history import ENDED, Call
from .evidence import Evidence, Job, Violation


def check(evidence: Evidence) -> Iterator[Violation]:
    for job in evidence.jobs.values():
        yield from _one_owner(job)
        yield from _one_outcome(job)
        yield from _stays_ended(job, evidence.lists)
        yield from _stays_deleted(job, evidence.lists)


def _one_owner(job: Job) -> Iterator[Violation]:
    owners = {call.digest: call for call in job.accepted}
    if len(owners) > 1:
        yield Violation("once.data", f"different data in {' and '.join(map(str, owners.values()))}")
    for call in job.submissions:
        if call.exit == 4 and not job.asked("delete", before=call.end):
            rivals = [other for other in job.submissions if other.digest != call.digest]
            refused_its_own = call.digest in owners and owners[call.digest].end < call.start
            if refused_its_own or not any(rival.start <= call.end and rival.exit != 4 for rival in rivals):
                yield Violation("once.refused", f"{call}, but no other data had the id")


def _one_outcome(job: Job) -> Iterator[Violation]:
    ended = [call for call in job.calls if call.state in ENDED]
    outcomes = {(call.state, call.job.get("result_sha256")): call for call in ended}
    if len(outcomes) > 1:
        yield Violation("once.outcome", f"{' and '.join(map(str, outcomes.values()))} disagree")
    answers = {call.answer: call for call in job.calls if call.answer}
    if len(answers) > 1:
        yield Violation("once.answer", f"different x from {' and '.join(map(str, answers.values()))}")


def _stays_ended(job: Job, lists: list[Call]) -> Iterator[Violation]:
    """A worker without a quorum may not know of the end, and then says "paused"."""
    if not (ending := job.ending):
        return
    for call in job.after(ending):
        if call.state in ("uploading", "queued", "running"):
            yield Violation("once.stale", f"{call} came after {ending}")
    for call in lists:
        state = call.listing.get(job.id, "paused")
        if state not in (ending.state, "paused") and (state in ENDED or call.start > ending.end):
            yield Violation("once.stale", f"{call} shows {state}, against {ending}")


def _stays_deleted(job: Job, lists: list[Call]) -> Iterator[Violation]:
    if not (deletion := job.deletion):
        return
    for call in job.after(deletion):
        if call.answer or call.state not in ("", "paused") or (call.submits and call.exit == 0):
            yield Violation("once.deleted", f"{call} came after {deletion}")
    for call in lists:
        if call.start > deletion.end and call.listing.get(job.id, "paused") != "paused":
            yield Violation("once.deleted", f"{call} has the job of {deletion}")
