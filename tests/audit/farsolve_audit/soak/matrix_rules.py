"""The rules on runs, on `--keep`, and on who may use a matrix."""

from farsolve_lab import Json

from .evidence import Alarms, Job, Run, acknowledges, blind, first, option, state
from .record import ENDED

FREED_WITHIN_S = 30


def _keep(job: Job) -> str | None:
    """Its `--keep`, if all its submissions agree."""
    values = {option(c, "--keep") for c in job.sent}
    return values.pop() if len(values) == 1 else None


def _matrix(call: Json) -> Json:
    return {} if blind(call) else call.get("doc", {}).get("matrix") or {}


def _bringers(job: Job, run: Run) -> set[str]:
    """The jobs that may have uploaded its matrix."""
    bases, found = [job.name], set()
    for name in bases:
        for c in run.jobs[name].accepted or run.jobs[name].sent:
            if not c["base"]:
                found.add(name)
            elif c["base"] not in bases:
                bases.append(c["base"])
    return found


def own_run(job: Job, run: Run) -> Alarms:
    for c in (c for c in job.accepted if c["op"] == "commit" and option(c, "--run")):
        senders = [s for s in job.calls if s["op"] == "upload" and s["t0"] < c["t1"]
                   and option(s, "--run") == option(c, "--run")]
        shares = {option(s, "--share") or "0/1" for s in senders}
        if not any(len(shares) == int(share.split("/")[1]) for share in shares):
            yield "O7", "a run was committed that had not sent every row", [c, *senders]


def pinned(job: Job, run: Run) -> Alarms:
    if not job.ack or _keep(job) in (None, "none"):
        return
    for c in job.after(job.ack):
        if _matrix(c) and not (_matrix(c)["stored"] and _matrix(c)["pinned"]):
            yield "M1", "a pinned matrix is not shown as stored and pinned", [job.ack, c]
    for c in run.on_base[job.name]:
        if c["user"] == job.owner and job.ack["t1"] < c["t0"] and c["t1"] < job.deleting:
            stopped = c["job"] and c["t1"] >= run.jobs[c["job"]].stopping
            if c["code"] == 5 and not stopped or c["code"] and c.get("last"):
                yield "M1", "a pinned matrix serves no load case", [job.ack, c]


def freed(job: Job, run: Run) -> Alarms:
    done = first(c for c in job.alive if state(c) in ENDED and acknowledges(c))
    if not done or _keep(job) != "none":
        return
    cases, views = run.on_base[job.name], [c for c in job.after(done) if _matrix(c)]
    gone = first(c for c in views if not _matrix(c)["stored"])
    if any(c["code"] != 5 and not (gone and gone["t1"] < c["t0"]) for c in cases):
        return  # That load case may hold the matrix.
    for c in views:
        if _matrix(c)["stored"] and c.get("last") and c["t0"] > done["t1"] + FREED_WITHIN_S:
            yield "M2", "a matrix stays in spite of --keep none", [done, c]
    for c in cases:
        if c["code"] == 0:
            yield "M3", "a matrix that was shown as freed serves a load case", [gone, c]


def matrix_rights(job: Job, run: Run) -> Alarms:
    if not job.accepted or job.owner == "admin":
        return
    bringers = _bringers(job, run)
    owners = {run.jobs[name].owner for name in bringers}
    if job.owner in owners:
        return
    lenders = [other for other in run.jobs.values()
               if other.owner in owners and _bringers(other, run) & bringers]
    if not any(lender.may_be_shared(c) for lender in lenders for c in job.sent):
        yield "M4", f"{job.owner} used a matrix that its owner does not share", job.accepted
    if _keep(job) not in (None, "none"):
        yield "M5", f"{job.owner} pinned another user's matrix", job.accepted


MATRIX_RULES = (own_run, pinned, freed, matrix_rights)
