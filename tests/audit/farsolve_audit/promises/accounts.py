"""Sharing, tokens, quotas and the admins' commands hold through faults. It reads the clerk's history."""

from collections.abc import Iterator

from ..clerk import FOR_ADMINS, GUEST, LIMITED, MOST_JOBS, OWNER, REVOKED_WITHIN_S, STRANGER
from ..history import Call
from .evidence import Violation, first


def check(calls: list[Call]) -> Iterator[Violation]:
    owned = [call for call in calls if call.account == OWNER]
    answers = {call.id: call.answer for call in owned if call.answer}
    tokens = {call.token_id for call in calls if call.verb == "token add" and call.exit == 0}
    revocations = [call for call in calls if call.verb == "token revoke"]
    for call in calls:
        job_id = call.id.removeprefix(f"{OWNER}/")
        if call.answer and call.answer != answers.get(job_id):
            yield Violation("accounts.answer", f"{call} differs from the owner's x")
        if call.account == STRANGER and call.exit not in (None, 3, 5):
            yield Violation("accounts.stranger", str(call))
        if call.account == GUEST and call.exit not in (None, 3, 5):
            yield from _guest_may(call, [other for other in owned if other.id == job_id])
        if call.account in tokens:
            yield from _token_holds(call, [other for other in revocations if call.account in other.options])
        unfinished = [state for state in call.listing.values() if state in ("uploading", "queued", "running")]
        if call.account == LIMITED and len(unfinished) > MOST_JOBS:
            yield Violation("accounts.quota", f"{call} shows {unfinished}")


def _guest_may(call: Call, owners: list[Call]) -> Iterator[Violation]:
    """A share that timed out may take effect at any time, even after the unshare."""
    if call.verb in (*FOR_ADMINS, "cancel", "delete"):
        yield Violation("accounts.rights", str(call))
        return
    shares = [other for other in owners if other.verb == "share" and other.start <= call.end]
    unshare = first(other for other in owners if other.verb == "unshare" and other.exit == 0)
    if not shares or (unshare and unshare.end < call.start and all(share.exit == 0 for share in shares)):
        yield Violation("accounts.shared", f"{call}, but the job was not shared")


def _token_holds(call: Call, revocations: list[Call]) -> Iterator[Violation]:
    """The token is only used to read a result of its user's."""
    if call.exit == 5 and not any(other.start <= call.end for other in revocations):
        yield Violation("accounts.token", f"{call}, but the token was good")
    done = first(other for other in revocations if other.exit == 0)
    if call.answer and done and call.start > done.end + REVOKED_WITHIN_S:
        yield Violation("accounts.revoked", f"{call} came {call.start - done.end:.0f} s after {done}")
