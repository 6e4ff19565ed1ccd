"""Promise 4. A job resumes from its checkpoint, and nothing happens without a quorum of sites."""

from collections.abc import Iterator
from itertools import groupby

from ..history import EVERY_WORKER, Call, Fault
from .evidence import Evidence, Job, Violation

NOTICE_S = 15  # for a worker to find that it has no quorum
ADVANCE_S = 45  # for a cluster with a quorum to solve something
REJOIN_S = 60  # for a worker to serve again once its fault has healed
NEEDS_FP64 = ("twin-rows", "complex-condition-1e6")


def check(evidence: Evidence) -> Iterator[Violation]:
    for job in evidence.jobs.values():
        yield from _within_budget(job, evidence.max_lost_work_s)
        yield from _checkpoint_is_a_floor(job)
        if evidence.sound_machines:
            yield from _keeps_its_attempt(job)
    for fault in evidence.faults:
        for call in evidence.calls:
            if call.id and _lacks_quorum(call, fault):
                yield from _nothing_without_quorum(evidence.jobs[call.id], call, fault)


def check_progress(faults: list[Fault], users: list[Evidence]) -> Iterator[Violation]:
    """For a run in which somebody always has work. Only a job that was seen unfinished in a fault counts."""
    def solved_during(job: Job, fault: Fault) -> bool:
        unfinished = [call.start for call in job.calls if call.state in ("queued", "running")]
        since = max(unfinished + [call.start for call in job.submissions[:1]], default=0)
        ending = job.ending
        return bool(ending and ending.state == "solved" and fault.start < since and ending.end < fault.end)

    for fault in filter(allows_progress, faults):
        if not any(solved_during(job, fault) for user in users for job in user.jobs.values()):
            yield Violation("resumes.advances", f"nothing was solved during {fault}")


def check_rejoining(faults: list[Fault], calls: list[Call]) -> Iterator[Violation]:
    """Jobs go on without a worker that hangs, and its next restart hides it, so no other rule sees one."""
    pinned = sorted((call for call in calls if call.via and call.exit is not None),
                    key=lambda call: (call.via, call.start))
    for (worker, refused), run in groupby(pinned, lambda call: (call.via, call.exit == 3 and not call.job)):
        own = [fault for fault in faults if {worker, EVERY_WORKER} & {*fault.targets, *fault.without_quorum}]
        unexcused: dict[int, list[Call]] = {}  # by the number of its faults that had begun
        for call in run if refused else []:
            begun = [fault for fault in own if fault.start < call.end]
            if all(fault.end < call.start for fault in begun):
                unexcused.setdefault(len(begun), []).append(call)
        for spell in unexcused.values():
            if len(spell) >= 5 and (seconds := spell[-1].start - spell[0].start) > REJOIN_S:
                yield Violation("resumes.rejoins", f"{worker} served none of {len(spell)} requests in "
                                                   f"{seconds:.0f} s without a fault, from {spell[0]}")


def allows_progress(fault: Fault) -> bool:
    return fault.end - fault.start >= ADVANCE_S and EVERY_WORKER not in fault.without_quorum


def _keeps_its_attempt(job: Job) -> Iterator[Violation]:
    """Starting again loses all the work, and no recovery shows it."""
    recipes = [call.recipe for call in job.candidates if call.recipe]
    if job.ending and len(attempts := job.ending.job.get("attempts", [])) > 1:
        if not any(recipe.singular or recipe.family in NEEDS_FP64 for recipe in recipes):
            yield Violation("resumes.attempt", f"{job.ending} took the attempts {attempts} for {recipes[:1]}")


def _within_budget(job: Job, budget_s: float) -> Iterator[Violation]:
    for call in job.calls:
        for recovery in call.job.get("recoveries", []):
            if (recovery["lost_work_s"] or 0) > budget_s:
                yield Violation("resumes.lost_work", f"{call} lost more than {budget_s:g} s: {recovery}")
                return


def _attempt(call: Call) -> tuple[int, int]:
    """A new attempt starts from step 0 by right."""
    return len(call.job.get("attempts", [])), call.job.get("steps", 0)


def _checkpoint_is_a_floor(job: Job) -> Iterator[Violation]:
    running = [call for call in job.calls if call.state == "running"]
    for call in running:
        if not 0 <= call.job["checkpoint_step"] <= call.job["steps"] >= call.job["step"] >= 0:
            yield Violation("resumes.steps", f"{call} has steps out of range: {call.job}")
        earlier = [other for other in running if other.end < call.start and _attempt(other) == _attempt(call)]
        for other in earlier:
            floor, recoveries = other.job["checkpoint_step"], call.job.get("recoveries", [])
            recovered = len(recoveries) > len(other.job.get("recoveries", []))
            if call.job["checkpoint_step"] < floor:
                yield Violation("resumes.checkpoint", f"{call} is behind the checkpoint {floor} of {other}")
                return
            if recovered and call.job["epoch"] > other.job["epoch"]:
                if recoveries[-1]["resumed_from_step"] < floor:
                    yield Violation("resumes.floor", f"{call} resumed before step {floor} of {other}")
                    return


def _lacks_quorum(call: Call, fault: Fault) -> bool:
    affected = EVERY_WORKER in fault.without_quorum or call.via in fault.without_quorum
    return affected and fault.start < call.start and call.end < fault.end


def _nothing_without_quorum(job: Job, call: Call, fault: Fault) -> Iterator[Violation]:
    """Repeating what had been decided, before the fault or by others who have a quorum, is harmless."""
    def alone(verbs: tuple[str, ...]) -> bool:
        tries = [other for other in job.calls if other.verb in verbs and other.start <= call.end]
        return all(_lacks_quorum(other, fault) for other in tries)

    if call.submits and call.exit == 0 and alone(("submit", "solve")):
        yield Violation("resumes.accepted", f"{call} during {fault.kind}")
    if call.verb == "delete" and call.exit == 0 and alone(("delete",)):
        yield Violation("resumes.accepted", f"{call} during {fault.kind}")
    if call.verb == "cancel" and call.state == "cancelled" and alone(("cancel", "delete")):
        yield Violation("resumes.accepted", f"{call} during {fault.kind}")
    if call.answer and call.start > fault.start + NOTICE_S:
        yield Violation("resumes.served", f"{call}, {call.start - fault.start:.0f} s into {fault.kind}")
    if call.state in ("queued", "running") and call.start > fault.start + NOTICE_S:
        yield Violation("resumes.paused", f"{call}, {call.start - fault.start:.0f} s into {fault.kind}")
