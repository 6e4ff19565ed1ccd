"""Promise 1. A job is acknowledged only once it is on disk at two sites, and is then never lost."""

from collections.abc import Iterator

from ..history import ENDED, Call
from .evidence import Evidence, Job, Violation


def check(evidence: Evidence) -> Iterator[Violation]:
    if not any(call.final and call.verb == "solve" and call.exit == 0 for call in evidence.calls):
        yield Violation("saved.recovers", "no new system was solved after the faults had healed")
    # Without a quorum a list has only unfinished jobs. Any other must be whole.
    whole_lists = [call for call in evidence.lists if call.final or set(call.listing.values()) & set(ENDED)]
    for job in evidence.jobs.values():
        if job.acknowledgement:
            yield from _at_two_sites(job)
            yield from _never_lost(job, job.acknowledgement, whole_lists)
            yield from _ends_well(job)


def _at_two_sites(job: Job) -> Iterator[Violation]:
    call = job.acknowledgement
    if call and call.state not in ENDED and len(set(call.job.get("stored_at_sites", []))) < 2:
        yield Violation("saved.two_sites", f"{call} is stored at {call.job.get('stored_at_sites', [])}")


def _never_lost(job: Job, acknowledgement: Call, lists: list[Call]) -> Iterator[Violation]:
    for call in job.after(acknowledgement):
        gone = (call.exit == 5 and not call.matrix_of) or call.state == "uploading"
        if gone and not job.asked("delete", before=call.end):
            yield Violation("saved.lost", f"{call} came after {acknowledgement}")
    for call in lists:
        missing = call.start > acknowledgement.end and job.id not in call.listing
        if missing and not job.asked("delete", before=call.end):
            yield Violation("saved.listed", f"{call} lacks the job of {acknowledgement}")


def _ends_well(job: Job) -> Iterator[Violation]:
    """A fault may cost time, but not the job: only its owner or its matrix may stop it."""
    ending = job.ending
    if ending and ending.state == "cancelled":
        if not job.asked("cancel", before=ending.end) and not job.asked("delete", before=ending.end):
            yield Violation("saved.cancelled", f"nobody cancelled {ending}")
    if ending and ending.state == "failed":
        if not any(call.recipe and call.recipe.singular for call in job.candidates):
            yield Violation("saved.failed", f"{ending} is a regular system: {ending.job.get('reason')}")
    if job.asked("delete"):
        return
    final = [call for call in job.calls if call.final]
    if not any(call.state in ENDED for call in final):
        yield Violation("saved.ends", f"{job.calls[-1]} did not end after the faults had healed")
    elif ending and ending.state == "solved":
        last_tries = {call.via: call for call in final if call.verb in ("result", "solve")}
        if not last_tries or not all(call.answer for call in last_tries.values()):
            failures = ", ".join(str(call) for call in last_tries.values() if not call.answer)
            yield Violation("saved.result", f"the result of {job.id} is unreadable after healing: {failures}")
