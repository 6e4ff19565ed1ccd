"""The checker passes a sound history, and names the broken rule in each of many unsound ones."""

import hashlib
from collections.abc import Callable
from dataclasses import replace
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from farsolve_audit.checker import check
from farsolve_audit.data import Recipe, file_digest, make
from farsolve_audit.history import ANSWERS, EVERY_WORKER, HISTORY, Call, Fault, Lines, read_calls
from farsolve_audit.promises.evidence import Evidence
from farsolve_audit.promises.resumes import check_progress, check_rejoining
from farsolve_lab import program

OURS = Recipe("dam", 90, 1, load_cases=2, load_seed=5)
THEIRS = replace(OURS, seed=2)
SINGULAR = Recipe("singular-consistent", 90, 1)


@cache
def generated(recipe: Recipe) -> tuple[str, NDArray[Any], NDArray[Any]]:
    with TemporaryDirectory() as name:
        data = make(program(), recipe, Path(name))
        return data.digest, np.load(data.folder / "A.npy"), np.load(data.folder / "b.npy")


def sending(recipe: Recipe) -> dict[str, Any]:
    return {"recipe": recipe, "digest": generated(recipe)[0]}


def solution(recipe: Recipe) -> NDArray[Any]:
    _, a, b = generated(recipe)
    with threadpool_limits(1):  # on a busy machine, threads make a small solve take seconds
        x = np.linalg.solve(a, b)
        x += np.linalg.solve(a, b - a @ x)
    return np.asarray(x)


class Story:
    """A history made by hand. Each call lasts a second, and starts ten seconds after the last."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.calls: list[Call] = []
        self.faults: list[Fault] = []
        (folder / ANSWERS).mkdir()
        self.solved("solve", "probe", solution(OURS), final=True, **sending(OURS))

    @property
    def now(self) -> float:
        return 10.0 * len(self.calls)

    def add(self, verb: str, state: str = "", exit: int = 0, job_id: str = "j",
            job: dict[str, Any] | None = None, **fields: Any) -> Call:
        status = {"id": job_id, "state": state, "reason": "why", "stored_at_sites": ["a", "b"], "epoch": 1,
                  "step": 5, "steps": 9, "checkpoint_step": 4, **(job or {})} if state else {}
        self.calls.append(Call(verb, job_id, self.now, end=self.now + 1, exit=exit, job=status, **fields))
        return self.calls[-1]

    def submit(self, recipe: Recipe = OURS, state: str = "queued", **fields: Any) -> Call:
        return self.add("submit", state, **sending(recipe), **fields)

    def solved(self, verb: str, job_id: str, x: NDArray[Any], **fields: Any) -> Call:
        np.save(self.folder / "x.npy", x)
        answer = file_digest(self.folder / "x.npy")
        (self.folder / "x.npy").rename(self.folder / ANSWERS / f"{answer}.npy")
        digest = hashlib.sha256(x.tobytes()).hexdigest()
        job = {"result_sha256": digest, "backward_error": 1e-17, "componentwise_error": 1e-16}
        return self.add(verb, "solved", job_id=job_id, job=job, answer=answer, **fields)

    def read(self, x: NDArray[Any] | None = None) -> Call:
        return self.solved("result", "j", solution(OURS) if x is None else x, final=True)

    def split(self) -> Fault:
        """It covers the next three calls."""
        self.faults.append(Fault("split", self.now - 1, self.now + 25, without_quorum=[EVERY_WORKER]))
        return self.faults[-1]

    def listed(self, **states: str) -> Call:
        return self.add("list", job_id="", listing=states)

    def broken_rules(self) -> set[str]:
        verdict = check(Evidence(self.calls, self.folder, program(), self.faults, sound_machines=True))
        return {violation.rule for violation in verdict.violations}


@pytest.fixture
def story(tmp_path: Path) -> Story:
    return Story(tmp_path)


def recovery(step: int = 4, lost_work_s: float = 5) -> dict[str, Any]:
    return {"epoch": 2, "recoveries": [{"resumed_from_step": step, "lost_work_s": lost_work_s}]}


def test_a_sound_history_with_timeouts_a_race_and_a_split_passes(story: Story) -> None:
    story.submit(THEIRS, "", exit=3)
    story.submit()
    story.submit(THEIRS, "", exit=4)
    story.add("status", "running")
    story.add("status", "running", job=recovery())
    story.split()
    story.add("status", "paused")
    story.submit(state="", exit=3, job_id="refused")
    story.add("result", "paused", exit=3)
    story.read()
    story.add("delete")
    story.submit(state="", exit=4)
    story.add("status", exit=5)
    assert story.broken_rules() == set()


def test_a_submission_that_timed_out_may_have_taken_effect(story: Story) -> None:
    story.submit(THEIRS, "", exit=3)
    story.submit(OURS, "", exit=3)
    story.read()
    assert story.broken_rules() == set()


# Each comes between a job's acknowledgement and the reading of its right answer.
INTERLUDES: list[tuple[str, Callable[[Story], object]]] = [
    ("saved.lost", lambda story: story.add("status", exit=5)),
    ("saved.lost", lambda story: story.add("status", "uploading")),
    ("isolation.access", lambda story: story.submit(matrix_of="admin/j")),
    ("isolation.list", lambda story: story.listed(j="queued", probe="solved", **{"admin/j": "queued"})),
    ("saved.listed", lambda story: story.listed(probe="solved")),
    ("once.data", lambda story: story.submit(THEIRS)),
    ("once.refused", lambda story: story.submit(OURS, "", exit=4)),
    ("resumes.lost_work", lambda story: story.add("status", "running", job=recovery(lost_work_s=601))),
    ("resumes.steps", lambda story: story.add("status", "running", job={"checkpoint_step": 10})),
    ("resumes.checkpoint", lambda story: [story.add("status", "running", job={"checkpoint_step": step})
                                          for step in (4, 3)]),
    ("resumes.floor", lambda story: (story.add("status", "running"),
                                     story.add("status", "running", job=recovery(step=3)))),
    ("interface.exit", lambda story: story.add("wait", "running")),
    ("interface.exit", lambda story: story.add("wait", exit=1)),
    ("interface.exit", lambda story: story.add("status", exit=-11)),
    ("interface.json", lambda story: story.add("status", "running", malformed="growth")),
    ("interface.timeout", lambda story: story.add("wait", exit=3, timeout_s=-5)),
    ("interface.timeout", lambda story: story.add("wait", exit=3, timeout_s=-9, thawed=story.now - 5)),
]


@pytest.mark.parametrize("rule,interlude", INTERLUDES, ids=[rule for rule, _ in INTERLUDES])
def test_one_bad_reply_spoils_a_job_that_ends_well(
        story: Story, rule: str, interlude: Callable[[Story], object]) -> None:
    story.submit()
    interlude(story)
    story.read()
    assert story.broken_rules() == {rule}


def test_a_command_is_not_late_for_having_been_frozen(story: Story) -> None:
    story.submit()
    story.add("wait", exit=3, timeout_s=-9, thawed=story.now)
    story.read()
    assert not story.broken_rules()


def lose_the_result(story: Story) -> None:
    story.read().final = False
    story.add("result", "solved", exit=3, final=True, job=story.calls[-1].job)


def tear_the_file(story: Story) -> None:
    file = story.folder / ANSWERS / f"{story.read(solution(OURS) * 2).answer}.npy"
    file.write_bytes(file.read_bytes()[:-8])


def spoil_the_small_unknowns(story: Story) -> None:
    """Displacements are ten orders below tractions, so the normwise error does not see this."""
    x = solution(OURS)
    story.read(np.where(abs(x) < np.median(abs(x)), 1.0001 * x, x))


def publish_after_cancelling(story: Story) -> None:
    story.add("cancel", "cancelled")
    story.read()


def leave_a_file_on_failure(story: Story) -> None:
    story.calls.append(replace(story.read(), exit=3, final=False))


# Each follows a job's acknowledgement.
ENDINGS: list[tuple[str, Callable[[Story], object]]] = [
    ("saved.ends", lambda story: story.add("wait", "running", exit=3, final=True)),
    ("saved.failed", lambda story: story.add("wait", "failed", exit=1, final=True)),
    ("saved.cancelled", lambda story: story.add("wait", "cancelled", exit=1, final=True)),
    ("saved.result", lose_the_result),
    ("right.error", lambda story: story.read(solution(THEIRS))),
    ("right.error", lambda story: story.read(solution(OURS) * np.nan)),
    ("right.error", lambda story: story.read(solution(OURS) * [1, 0])),
    ("right.error", lambda story: story.read(solution(OURS)[:, 0].copy())),
    ("right.error", spoil_the_small_unknowns),
    ("right.digest", lambda story: story.read().job.update(result_sha256="0" * 64)),
    ("right.reported", lambda story: story.read().job.update(componentwise_error=1e-9)),
    ("right.reported", lambda story: story.read().job.pop("backward_error")),
    ("right.warning", lambda story: story.read().job.update(forward_error_estimate=1e-3)),
    ("right.whole", tear_the_file),
    ("once.outcome", publish_after_cancelling),
    ("once.stale", lambda story: (story.read(), story.add("status", "running"))),
    ("once.deleted", lambda story: (story.add("delete"), story.read())),
    ("once.deleted", lambda story: (story.add("delete"), story.submit())),
    ("once.deleted", lambda story: (story.add("delete"), story.listed(j="queued"))),
    ("resumes.accepted", lambda story: (story.split(), story.add("delete"))),
    ("resumes.paused", lambda story: (story.split(), [story.add("status", "running") for _ in range(3)],
                                      story.read())),
    ("resumes.served", lambda story: (story.split(), [story.read() for _ in range(3)])),
    ("resumes.attempt", lambda story: story.read().job.update(attempts=["inaccurate", "solved"])),
    ("interface.output", leave_a_file_on_failure),
]


@pytest.mark.parametrize("rule,ending", ENDINGS, ids=[rule for rule, _ in ENDINGS])
def test_a_bad_ending_is_rejected(story: Story, rule: str, ending: Callable[[Story], object]) -> None:
    story.submit()
    ending(story)
    assert story.broken_rules() == {rule}


def test_two_right_answers_that_differ_in_the_last_bit_are_rejected(story: Story) -> None:
    story.submit()
    story.read()
    story.read(np.nextafter(solution(OURS), 0))
    assert story.broken_rules() == {"once.answer", "once.outcome"}


def test_an_error_within_the_bound_must_not_be_understated(story: Story) -> None:
    recipe = Recipe("dominant", 90, 1)
    story.submit(recipe)
    story.read(solution(recipe) * (1 + 1e-12))
    assert story.broken_rules() == {"right.reported"}


@pytest.mark.parametrize("end,without_quorum,broken", [(90, [], False), (55, [], True),
                                                       (55, [EVERY_WORKER], False)])
def test_something_must_be_solved_during_a_long_fault_that_leaves_a_quorum(
        story: Story, end: float, without_quorum: list[str], broken: bool) -> None:
    story.submit()
    for _ in range(4):
        story.add("status", "running")
    story.read()  # at 60 s
    fault = Fault("cut", 5, end, without_quorum=without_quorum)
    assert any(check_progress([fault], [Evidence(story.calls, story.folder, program())])) == broken


@pytest.mark.parametrize("healed,broken", [(15, True), (55, False)])
def test_a_worker_must_serve_again_within_a_minute_of_its_fault(
        story: Story, healed: float, broken: bool) -> None:
    for _ in range(10):
        story.add("status", exit=3, via="worker1")  # from 10 s to 100 s
    faults = [Fault("kill", 5, healed, ["worker1"]), Fault("kill", 5, 200, ["worker2"])]
    assert any(check_rejoining(faults, story.calls)) == broken


def test_an_acknowledgement_from_one_site_is_rejected(story: Story) -> None:
    story.submit(job={"stored_at_sites": ["a", "a"]})
    story.read()
    assert story.broken_rules() == {"saved.two_sites"}


def test_an_acknowledgement_without_a_quorum_is_rejected(story: Story) -> None:
    story.split()
    story.submit()
    story.read()
    assert story.broken_rules() == {"resumes.accepted"}


def test_a_solved_singular_system_is_rejected(story: Story) -> None:
    story.submit(SINGULAR)
    story.add("wait", "solved")
    story.add("delete")
    assert story.broken_rules() == {"right.singular"}


def test_a_history_without_its_final_phase_is_rejected(story: Story) -> None:
    story.calls.clear()
    assert story.broken_rules() == {"saved.recovers"}


def test_a_request_without_a_reply_is_read_back_as_still_open(tmp_path: Path) -> None:
    lines = Lines(tmp_path / HISTORY)
    lines.append({"number": 1, "verb": "delete", "id": "j", "start": 1})
    lines.append({"number": 2, "verb": "status", "id": "j", "start": 2})
    lines.append({"number": 2, "end": 3, "exit": 0})
    assert [(call.verb, call.exit) for call in read_calls(tmp_path)] == [("delete", None), ("status", 0)]
