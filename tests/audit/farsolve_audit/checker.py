"""Checks a history against every promise, and counts what it had to go on."""

from collections import Counter
from dataclasses import dataclass

from .promises import interface, isolation, once, resumes, right, saved
from .promises.evidence import Evidence, Violation

SHOWN_PER_RULE = 5


@dataclass(frozen=True)
class Verdict:
    violations: list[Violation]
    counts: dict[str, int]

    def __str__(self) -> str:
        lines = [", ".join(f"{count} {name}" for name, count in self.counts.items())]
        for rule, count in Counter(violation.rule for violation in self.violations).items():
            lines.append(f"{rule} is broken {count} times:")
            lines += [f"  {found.detail}" for found in self.violations if found.rule == rule][:SHOWN_PER_RULE]
        return "\n".join(lines if self.violations else [*lines, "Every promise was kept."])


def _counts(evidence: Evidence) -> dict[str, int]:
    jobs = evidence.jobs.values()
    counts = {
        "faults": len(evidence.faults),
        "requests": len(evidence.calls),
        "acknowledged": sum(job.acknowledgement is not None for job in jobs),
        "deleted": sum(job.deletion is not None for job in jobs),
        "contested ids": sum(len({call.digest for call in job.submissions}) > 1 for job in jobs),
        "answers read": sum(bool(call.answer) for call in evidence.calls),
        "answers checked": len({(call.id, call.answer) for call in evidence.calls if call.answer}),
        "ended across sites": sum(bool(job.ending and job.ending.job.get("wan_rounds")) for job in jobs),
        "recoveries": sum(max(len(call.job.get("recoveries", [])) for call in job.calls) for job in jobs),
    }
    endings = Counter(job.ending.state for job in jobs if job.ending)
    exits = Counter(f"exit {call.exit}" for call in evidence.calls)
    return counts | dict(sorted(endings.items())) | dict(sorted(exits.items()))


def check(evidence: Evidence) -> Verdict:
    checks = [saved.check, right.check, once.check, resumes.check, interface.check, isolation.check]
    return Verdict([violation for promise in checks for violation in promise(evidence)], _counts(evidence))
