"""Nothing is shared, so a user gets nothing of another's: no job, no matrix and no line in a list."""

from collections.abc import Iterator

from .evidence import Evidence, Violation


def check(evidence: Evidence) -> Iterator[Violation]:
    """Another user's job is named OWNER/ID. An admin's list may have those, and nobody else's."""
    for call in evidence.calls:
        if "/" in call.id + call.matrix_of and (call.exit not in (None, 3, 5) or call.job):
            yield Violation("isolation.access", str(call))
        if foreign := [name for name in call.listing if name.startswith("admin/")]:
            yield Violation("isolation.list", f"{call} shows {foreign[0]}")
