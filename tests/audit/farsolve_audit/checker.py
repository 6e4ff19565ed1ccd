"""Checks a history against every promise, and counts what it had to go on."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from .data import COMPLEX, Recipe
from .history import FAULTS, read_calls, read_faults
from .office import ACCOUNTS, HEAVY, USERS
from .promises import accounts, interface, isolation, once, resumes, right, saved
from .promises.evidence import Evidence, Job, Violation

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


def _recipe(job: Job) -> Recipe:
    assert job.candidates[0].recipe
    return job.candidates[0].recipe


def _resumed_midway(job: Job) -> bool:
    return any(0 < recovery["resumed_from_step"] < call.job["steps"]
               for call in job.calls for recovery in call.job.get("recoveries", []))


def _asked_for_all_sites(job: Job) -> bool:
    """Reused factors cross no link, and a matrix of a few rows cannot be dealt to several sites."""
    return all("--panel-width" in call.options and not call.matrix_of and call.recipe and call.recipe.n >= 4
               for call in job.candidates)


def _crossed_sites(job: Job) -> bool:
    return bool(job.ending and job.ending.job.get("wan_rounds"))


TRAITS: dict[str, Callable[[Job], bool]] = {
    "complex": lambda job: _recipe(job).family in COMPLEX or _recipe(job).complex_loads,
    "low rank": lambda job: all("low-rank" in call.options for call in job.candidates),
    "several load cases": lambda job: _recipe(job).load_cases > 1,
    "on a stored matrix": lambda job: bool(job.candidates[0].matrix_of),
    "asked for all sites": _asked_for_all_sites,
    "asked for all sites, and got one": lambda job: _asked_for_all_sites(job) and not _crossed_sites(job),
    "resumed in mid-factorisation": _resumed_midway}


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
        "ended across sites": sum(map(_crossed_sites, jobs)),
        "recoveries": sum(max(len(call.job.get("recoveries", [])) for call in job.calls) for job in jobs),
    }
    solved = [job for job in jobs if any(call.answer for call in job.calls) and job.candidates]
    counts |= {f"checked: {name}": sum(map(has, solved)) for name, has in TRAITS.items()}
    endings = Counter(job.ending.state for job in jobs if job.ending)
    exits = Counter(f"exit {call.exit}" for call in evidence.calls)
    return counts | dict(sorted(endings.items())) | dict(sorted(exits.items()))


def check(evidence: Evidence) -> Verdict:
    checks = [saved.check, right.check, once.check, resumes.check, interface.check, isolation.check]
    return Verdict([violation for promise in checks for violation in promise(evidence)], _counts(evidence))


def check_office(folder: Path, program: Path, faults_file: Path | None, max_lost_work_s: float) -> Verdict:
    """Each user's history by itself, since each has ids of their own, and then what needs them all."""
    faults = read_faults(faults_file or folder / FAULTS)
    users = {name: Evidence(read_calls(folder / name), folder / name, program, faults, max_lost_work_s, True)
             for name in USERS}
    verdicts = {name: check(evidence) for name, evidence in users.items()}
    violations = [Violation(found.rule, f"{name}: {found.detail}")
                  for name, verdict in verdicts.items() for found in verdict.violations]
    violations += resumes.check_progress(faults, list(users.values()))
    clerical = read_calls(folder / ACCOUNTS)
    violations += accounts.check(clerical)
    violations += resumes.check_rejoining(faults, sum((user.calls for user in users.values()), clerical))
    counts: Counter[str] = Counter()
    for verdict in verdicts.values():
        counts.update(verdict.counts)
    heavy = {f"heavy {name}": count for name, count in verdicts[HEAVY].counts.items() if "checked" in name}
    kinds = Counter(fault.kind for fault in faults)
    return Verdict(violations, {**counts, **heavy, "requests about accounts": len(clerical), **kinds,
                                "faults": len(faults),
                                "long faults": sum(map(resumes.allows_progress, faults))})
