"""The command line's promises: exit codes, JSON, timeouts, and output files that are whole or absent."""

from collections.abc import Iterator

from ..history import Call
from .evidence import Evidence, Job, Violation

# The load sends no bad input, so 2 is never right.
EXITS = {"solve": {0, 1, 3, 4, 5}, "submit": {0, 3, 4, 5}, "status": {0, 1, 3, 5}, "wait": {0, 1, 3, 5},
         "result": {0, 1, 3, 5}, "cancel": {0, 3, 5}, "delete": {0, 3, 5}, "list": {0, 3}}
TIMEOUT_SLACK_S = 5


def check(evidence: Evidence) -> Iterator[Violation]:
    for call in evidence.calls:
        if call.exit is None:
            continue
        if not _exit_fits(call, evidence.jobs.get(call.id)):
            yield Violation("interface.exit", str(call))
        if call.malformed:
            yield Violation("interface.json", f"{call} printed no {call.malformed}")
        if call.job and call.job.get("id") != call.id:
            yield Violation("interface.json", f"{call} describes {call.job.get('id')}")
        if call.state == "failed" and not call.job.get("reason"):
            yield Violation("interface.json", f"{call} gives no reason")
        if call.end > max(call.start + call.timeout_s, call.thawed) + TIMEOUT_SLACK_S:
            yield Violation("interface.timeout", f"{call} took {call.end - call.start:.0f} s")
        if bool(call.answer) != (call.verb in ("solve", "result") and call.exit == 0):
            yield Violation("interface.output", f"{call} left {'an' if call.answer else 'no'} output file")


def _exit_fits(call: Call, job: Job | None) -> bool:
    if call.exit not in EXITS[call.verb]:
        return False
    if job and not any(other.start <= call.end for other in job.submissions):
        return call.exit in (3, 5)
    if call.exit == 0 and call.verb in ("solve", "wait", "result"):
        return call.state == "solved"
    if call.exit == 0 and call.verb == "submit":
        return call.state not in ("", "uploading")
    if call.exit == 1:
        return call.state in ("failed", "cancelled")
    if call.exit == 5 and call.submits:  # a finished job's matrix is only a cache
        return bool(call.matrix_of) or bool(job and job.asked("delete", before=call.end))
    return True
