"""The rules of tests/audit/promise-list.md, but for those of answers.py and the other *_rules.py."""

import signal

from farsolve_lab import Json

from . import systems
from .evidence import NEVER, READS, Alarms, Job, Run, acknowledges, blind, first, state
from .held_rules import HELD_RULES
from .matrix_rules import MATRIX_RULES
from .record import ENDED, SENDS


def _brief(call: Json) -> Json:
    return {**call, "listed": "..."}


# Rules about one job

def two_sites(job: Job, run: Run) -> Alarms:
    for c in job.calls:
        if "doc" in c and acknowledges(c) and state(c) not in ("cancelled", "paused"):
            if len(set(c["doc"]["stored_at_sites"])) < 2:
                yield "S1", "acknowledged at fewer than two sites", [c]
    for fault in run.faults:
        if (sites := fault.get("sites_at_ack", {}).get(job.name)) is not None and len(sites) < 2:
            yield "S1", "the disks of fewer than two sites have an acknowledged row", [fault]


def not_lost(job: Job, run: Run) -> Alarms:
    """An answer binds the id as an acknowledgement does."""
    if not (kept := first(c for c in (job.ack, job.solved) if c)):
        return
    for c in job.after(kept):
        if c["code"] == 5 and c["op"] in (*READS, "cancel"):
            yield "S2", "an acknowledged job is unknown", [kept, c]
        elif "doc" not in c or blind(c):
            pass
        elif job.ack and c["t0"] > job.ack["t1"] and not acknowledges(c):
            yield "S2", "an acknowledged job is unacknowledged again", [job.ack, c]
        elif "doc" in kept and c["doc"]["input_sha256"] != kept["doc"]["input_sha256"]:
            yield "S2", "an acknowledged job has other data", [kept, c]
    for c in run.lists[job.owner]:
        with_quorum = c.get("last") or set(c["listed"].values()) & set(ENDED)
        if with_quorum and kept["t1"] < c["t0"] and c["t1"] < job.deleting and job.name not in c["listed"]:
            yield "S2", "an acknowledged job is not listed", [kept, _brief(c)]


def result_kept(job: Job, run: Run) -> Alarms:
    for c in job.after(job.solved):
        if c["op"] in ("result", "status") and c["code"] and (c["code"] != 3 or c.get("last")):
            yield "S3", "a result cannot be read", [job.solved, c]


def ends(job: Job, run: Run) -> Alarms:
    for c in job.alive:
        if c.get("last") and c["op"] == "status" and (job.ack or acknowledges(c)) and state(c) not in ENDED:
            yield "L1", "an acknowledged job has not ended after healing", [job.ack, c]


def one_answer(job: Job, run: Run) -> Alarms:
    seen = {digest: c for c in job.calls
            for digest in (c.get("x"), c.get("doc", {}).get("result_sha256")) if digest}
    if len(seen) > 1:
        yield "O1", "two answers", list(seen.values())


def whole(job: Job, run: Run) -> Alarms:
    for c in job.calls:
        if c.get("x") == "torn" or c.get("x") and "doc" in c and c["x"] != c["doc"]["result_sha256"]:
            yield "R6", "x is torn, or does not have its digest", [c]


def one_outcome(job: Job, run: Run) -> Alarms:
    if end := first(c for c in job.alive if state(c) in ENDED or c.get("x")):
        outcome = state(end) or "solved"
        for c in job.alive:
            later = c["t0"] > end["t1"] and not blind(c)
            if state(c) not in (None, outcome) and (state(c) in ENDED or later):
                yield "O2", f"{outcome}, and then {state(c)}", [end, c]


def one_input(job: Job, run: Run) -> Alarms:
    if len({tuple(c["system"]) for c in job.accepted}) > 1:
        yield "O3", "two systems were accepted", job.accepted
    for c in job.calls:
        if c["op"] == "upload" and acknowledges(c) and c["system"][0] not in {s[0] for s in job.systems}:
            yield "O3", "a sender took another matrix's acknowledgement", [c, *job.accepted]


def _rivals(job: Job, c: Json) -> list[Json]:
    return [o for o in job.calls if o["system"] not in (None, c["system"]) and o["t0"] < c["t1"]]


def no_false_conflict(job: Job, run: Run) -> Alarms:
    for c in (c for c in job.calls if c["code"] == 4 and c["t1"] < job.stopping):
        # Rows that nobody commits may stand in the way only of senders and commits that name no run.
        entire = c["op"] in ("solve", "submit") and c["library"] != "c"
        has_run = c["op"] in ("solve", "submit") or "--run" in c["words"]
        rivals = [o for o in _rivals(job, c) if o["op"] in SENDS or not has_run]
        its_own = job.accepted and job.systems == {tuple(c["system"])} and job.ack and job.ack["t1"] < c["t0"]
        if entire and its_own or not rivals:
            yield "O4", "exit 4, though the id has no other data", [c]


def stays_deleted(job: Job, run: Run) -> Alarms:
    if gone := first(c for c in job.calls if c["op"] == "delete" and c["code"] == 0):
        for c in job.calls + run.lists[job.owner]:
            shown = (c["listed"].get(job.name, "paused") != "paused" if c["op"] == "list"
                     else c["op"] != "delete" and not blind(c))
            if c["t0"] > gone["t1"] and c["code"] == 0 and shown:
                yield "O5", "a deleted id is read or accepted", [gone, _brief(c)]


def only_asked(job: Job, run: Run) -> Alarms:
    for c in job.calls:
        if state(c) == "cancelled" and c["t1"] < job.stopping:
            yield "O6", "cancelled unasked", [c]


def _all_are(job: Job, nature: str) -> bool:
    return bool(job.systems) and all(systems.nature(system) == nature for system in job.systems)


def solvable(job: Job, run: Run) -> Alarms:
    if _all_are(job, "regular") and not any("low-rank" in c["words"] for c in job.sent):
        for c in job.alive:
            if state(c) == "failed" or c["library"] and c["code"] == 1 and c["t1"] < job.stopping:
                yield "R8", "a regular system failed", [c, *job.sent[:1]]


def singular(job: Job, run: Run) -> Alarms:
    if job.solved and _all_are(job, "singular"):
        yield "R5", "a singular system was solved", [job.solved, *job.sent[:1]]
    if job.solved and _all_are(job, "faulty"):
        yield "K4", "a faulty model was solved", [job.solved, *job.sent[:1]]


def checkpoint(job: Job, run: Run) -> Alarms:
    """A fault excuses only the checkpoints that it took from the disks of every voter that starts first."""
    def was_lost(a: Json, b: Json) -> bool:
        return any(f.get("rebuilt") or a["t1"] > f.get("voters_know_until", a["t1"])
                   for f in run.faults if f["t0"] < b["t1"] and a["t0"] < f["t1"])

    views = [c for c in job.alive if state(c) == "running" and acknowledges(c) and c["doc"]["attempts"]]
    for index, b in enumerate(views):
        for a in views[:index]:
            back = a["doc"]["checkpoint_step"] > b["doc"]["checkpoint_step"] and a["t1"] < b["t0"]
            if back and a["doc"]["attempts"] == b["doc"]["attempts"] and not was_lost(a, b):
                yield "C1", "the checkpoint went back", [a, b]
                return


def lost_work(job: Job, run: Run) -> Alarms:
    budget_s = run.settings.get("max_lost_work_s", 600)
    for c in job.calls:
        if any((each["lost_work_s"] or 0) > budget_s for each in c.get("doc", {}).get("recoveries") or []):
            yield "C2", "more work was lost than the budget", [c]


def no_quorum(job: Job, run: Run) -> Alarms:
    for fault in (f for f in run.faults if "no_quorum" in f):
        for c in job.calls:
            struck = fault["no_quorum"] == "*" or c["via"] in fault["no_quorum"]
            if c["code"] == 0 and struck and fault["t0"] < c["t0"] and c["t1"] < fault["t1"]:
                alike = SENDS if c["op"] in SENDS else ("delete",)
                repeated = any(o["op"] in alike and o["t0"] < c["t1"] and o is not c for o in job.calls)
                if c["op"] in alike and not repeated:
                    yield "Q1", f"{c['op']} succeeded without a quorum", [fault, c]
                if c["t0"] > fault["t0"] + 15 and (c.get("x") or state(c) in ("queued", "running")):
                    yield "Q2", "served without a quorum", [fault, c]


def private(job: Job, run: Run) -> Alarms:
    for c in job.all + run.on_base[job.name]:
        if c["user"] != job.owner and c["code"] not in (3, 5) and not c.get("killed"):
            if not ((c["op"] in READS or c["base"]) and job.may_be_shared(c)):
                yield "I2" if job.may_be_shared(c) else "I1", f"{c['user']} could {c['op']}", [c]
    for c in (c for user, lists in run.lists.items() if user not in (job.owner, "admin") for c in lists):
        if job.name in c["listed"] and not job.may_be_shared(c):
            yield "I1", f"{c['user']} has it listed", [_brief(c)]


def exit_code(job: Job, run: Run) -> Alarms:
    for c in job.calls:
        op, stopped = c["op"], c["t1"] > job.stopping
        bad = op in SENDS and systems.nature(c["system"]) == "bad"
        ambiguous = (op == "upload" or c["library"] == "c") and _rivals(job, c)
        fits = {0: not bad and (op not in ("submit", "commit") or acknowledges(c) or state(c) == "cancelled"),
                1: op in ("solve", "wait", "result") and (c["library"] or state(c) in ("failed", "cancelled"))
                or stopped,
                2: op == "commit" or bad or ambiguous,
                3: True,
                4: op in (*SENDS, "upload"),
                5: op not in ("solve", "submit", "upload") or c["base"] or stopped}
        if not fits.get(c["code"], c["code"] < 0):
            yield "E1", f"exit {c['code']} does not fit", [c]


# Rules about the whole record

def commands(run: Run) -> Alarms:
    for c in run.calls:
        op, code, free = c["op"], c["code"], not c.get("killed") and not c.get("frozen")
        timed_out = c["library"] == "c" and code == -signal.SIGALRM
        for promise, broken, what in (
                ("L2", code < 0 and not c.get("killed") and not timed_out, "a client crashed"),
                ("L2", "could not be completed" in c.get("error", ""), "a client met an unexpected error"),
                ("E2", c.get("no_json") and code >= 0, "no JSON document"),
                ("E3", not c.get("frozen") and c["t1"] - c["t0"] > c["timeout"] + 15,
                 "the timeout was overrun"),
                ("E4", op in ("solve", "result") and code >= 0 and (code == 0) != ("x" in c),
                 "the file does not go with the exit code"),
                ("I3", op == "drain" and code not in (3, 5), "a user could drain"),
                ("I4", c["t0"] > c.get("revoked_at", NEVER) + 5 and code not in (3, 5),
                 "a revoked token was served"),
                ("I4", free and "revoked_at" not in c and code == 5 and "token" in c["error"],
                 "a good token was refused"),
                ("Q4", c.get("fits") and code, "an upload that fits the disks was not taken"),
                ("P3", c.get("repeats_patch") and code not in (0, 3), "a patch cannot be repeated"),
                ("K7", op == "sweep" and code > 0 and code != 3, "a sweep of a sound model failed"),
                ("L3", c.get("last") and op in ("solve", "list") and code, f"{op} fails after healing")):
            if broken:
                yield promise, what, [c]


def no_crash(run: Run) -> Alarms:
    for entry in run.of_kind("crash") + run.of_kind("last_words"):
        yield "L2", f"{entry['node']} crashed", [entry]


def recovers(run: Run) -> Alarms:
    if not any(end["whole"] for end in run.of_kind("end")):
        yield "L3", "the cluster did not become whole after healing", run.of_kind("end")


def unattended(run: Run) -> Alarms:
    for entry in run.of_kind("settled"):
        if not entry["serves"]:
            yield "G1", "the cluster did not come back by itself", [entry]
    for c in run.calls:
        if c["op"] == "recover" and c["code"] not in ((0,) if c.get("settled") else (0, 3)):
            yield "G2", f"recover exited with {c['code']}", [c]


def goes_on(run: Run) -> Alarms:
    for fault in run.faults:
        began, ended = fault["t0"] + fault.get("grace_s", 0), fault["t1"]
        if fault.get("must_go_on") and ended - began > 45 and not any(
                job.solved and began < job.calls[0]["t0"] and job.solved["t1"] < ended
                for job in run.jobs.values()):
            yield "C4", f"no job was solved during {fault['name']}", [fault]


JOB_RULES = (two_sites, not_lost, result_kept, ends, one_answer, whole, one_outcome, one_input,
             no_false_conflict, stays_deleted, only_asked, solvable, singular, checkpoint, lost_work,
             no_quorum, private, exit_code, *MATRIX_RULES, *HELD_RULES)
RUN_RULES = (commands, no_crash, recovers, unattended, goes_on)
