"""Shows that the checker can fail: falsifies a saved record once for each rule, and expects its alarm."""

import copy
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from farsolve_lab import Json
from farsolve_lab.system import Array

from .check import read, violations
from .evidence import NEVER, Run
from .record import HELD

LATE = 10**5


def _plain_solve(run: Run) -> Json:
    for job in run.jobs.values():
        untouched = job.stopping == NEVER and len(job.all) == len(job.calls) and len(job.accepted) == 1
        special = any(c["op"] == "share" or "low-rank" in c["words"] for c in job.calls)
        if job.ack and untouched and not special:
            for c in job.accepted:
                if "x" in c and "doc" in c and c["system"][0].startswith("dam") and not c["base"]:
                    return c
    raise LookupError("the record is too short")


def forgeries(run: Run) -> Iterator[tuple[str, str, list[Json]]]:
    """Yields a rule, its promise, and entries that break it."""
    solve = _plain_solve(run)
    x = np.load(run.folder / solve["x_file"])

    def call(op: str = "status", at: float = LATE, doc: Json | None = None, **changes: Any) -> Json:
        made = copy.deepcopy(solve)
        made["doc"] |= dict(acknowledged=True) | (doc or {})
        made |= dict(op=op, t0=at, t1=at + 1, error="", words=[], frozen=False) | changes
        fetches = op in ("solve", "result")
        dropped = ["doc", "x", "x_file"] if made["code"] else [] if fetches else ["x", "x_file"]
        return {key: value for key, value in made.items() if key not in dropped}

    def answer(name: str, numbers: Array, **changes: Any) -> list[Json]:
        np.save(run.folder / f"tmp/{name}.npy", numbers)
        return [call("solve", x_file=f"tmp/{name}.npy", **changes)]

    nudged = x.copy()
    nudged.flat[np.abs(x).argmax()] *= 1 + 1e-7
    other = [solve["system"][0], "77:" + solve["system"][1].split(":", 1)[1], ""]
    running: Json = dict(state="running", result_sha256=None, attempts=["dense fp32 "])
    new = f"{solve['user']}/forged"
    split = dict(kind="fault", name="split", t0=LATE - 20, t1=LATE + 20, no_quorum="*")
    yield "two_sites", "S1", [call(doc=dict(stored_at_sites=["site1"]))]
    yield "not_lost", "S2", [call(code=5)]
    yield "not_lost", "S2", [call(doc=dict(acknowledged=False))]
    yield "not_lost", "S2", [call(doc=dict(input_sha256="0"))]
    yield "not_lost", "S2", [call("list", job=None, listed={}, last=True)]
    yield "result_kept", "S3", [call("result", code=3, last=True)]
    yield "ends", "L1", [call("submit", job=new, doc=running),
                         call(at=LATE + 5, job=new, doc=running, last=True)]
    yield "right", "R", answer("nudged", nudged)
    yield "right", "R4", answer("reversed", x[::-1])
    yield "right", "R4", answer("short", x[:-1])
    yield "right", "R4", [call("solve", system=other)]
    yield "right", "R7", answer("same", x, job=new, doc=dict(forward_error_estimate=0.1, warning=""))
    yield "singular", "R5", [call("submit", job=new, system=["unsupported-balanced:300:1", "0:0:r", ""])]
    yield "whole", "R6", [call("result", doc=dict(result_sha256="0"))]
    yield "solvable", "R8", [call("submit", job=new, doc=dict(state="failed"))]
    yield "one_answer", "O1", [call("result", x="0", doc=dict(result_sha256="0"))]
    yield "one_outcome", "O2", [call(doc=dict(state="failed"))]
    yield "one_outcome", "O2", [call(doc=dict(state="running"))]
    yield "one_input", "O3", [call("submit", system=other)]
    yield "one_input", "O3", [call("upload", system=["dam:300:9", "0:0:r", ""], words=["--stay"])]
    yield "no_false_conflict", "O4", [call("submit", code=4)]
    yield "stays_deleted", "O5", [call("delete"), call("result", at=LATE + 5)]
    yield "only_asked", "O6", [call("submit", job=new, doc=dict(state="cancelled"))]
    yield "checkpoint", "C1", [call(job=new, at=LATE + 5 * i, doc=running | dict(checkpoint_step=5 - i))
                               for i in (0, 1)]
    yield "lost_work", "C2", [call(doc=dict(recoveries=[dict(lost_work_s=601)]))]
    yield "goes_on", "C4", [dict(kind="fault", name="long_absence", t0=LATE, t1=LATE + 50, must_go_on=True)]
    yield "no_quorum", "Q1", [split, call("submit", job=new)]
    yield "no_quorum", "Q2", [split, call("result")]
    yield "commands", "Q4", [call("submit", job=new, code=3, fits=True)]
    yield "no_crash", "L2", [dict(kind="crash", node="worker1")]
    yield "commands", "L3", [call("solve", job=new, code=3, last=True)]
    yield "private", "I1", [call("result", user="guest")]
    yield "private", "I2", [call("share", words=["guest"]), call("cancel", at=LATE + 5, user="guest")]
    yield "commands", "I4", [call("result", revoked_at=LATE - 10)]
    yield "exit_code", "E1", [call("submit", job=new, doc=running | dict(acknowledged=False))]
    yield "exit_code", "E1", [call("submit", job=new, system=["with-nan:9:1", "0:0:r", ""])]
    yield "unattended", "G1", [dict(kind="settled", t0=LATE, t1=LATE + 95, serves=False)]
    yield "unattended", "G2", [call("recover", job=None, code=4)]
    yield "own_run", "O7", [call("commit", job=new, words=["--run", "empty"])]
    yield "pinned", "M1", [call("submit", job=new, words=["--keep", "7d"]),
                           call("solve", at=LATE + 5, job=new + "2", base=new, code=5)]
    yield "freed", "M2", [call("submit", job=new, words=["--keep", "none"]),
                          call(at=LATE + 60, job=new, doc=dict(matrix=dict(stored=True)), last=True)]
    yield "matrix_rights", "M4", [call("submit", job="guest/forged", user="guest", base=solve["job"])]
    held: Json = dict(job=None, base=solve["job"])
    yield "right", "R4", [answer("held", x[::-1])[0] | dict(op=HELD, **held)]
    yield "right", "R", [answer("held-nudged", nudged)[0] | dict(op=HELD, **held)]
    yield "private", "I1", [call(HELD, user="guest", **held)]
    yield "private", "I1", [call("share", words=["guest"]), call("unshare", at=LATE + 5, words=["guest"]),
                            call(HELD, at=LATE + 10, user="guest", **held)]
    yield "pinned", "M1", [call("submit", job=new, words=["--keep", "7d"]),
                           call(HELD, at=LATE + 5, job=None, base=new, code=5)]
    yield "confirmed", "H3", [call("delete"), call(HELD, at=LATE + 5, **held)]
    yield "confirmed", "H3", [split, call(HELD, **held)]
    yield "falls_back", "H4", [call(HELD, code=1, **held)]
    yield "commands", "E2", [call(no_json=True)]
    yield "commands", "E3", [call(t1=LATE + 1000)]
    yield "commands", "E4", [call("result", code=3) | dict(x="0")]


def main(folder: Path) -> int:
    entries, missed = read(folder), 0
    run = Run(folder, entries)
    before = violations(run)

    def alarms(found: list[Json], rule: str, promise: str) -> int:
        return sum(each["rule"] == rule and each["promise"].startswith(promise) for each in found)

    for rule, promise, more in forgeries(run):
        after = violations(Run(folder, entries + more))
        caught = alarms(after, rule, promise) > alarms(before, rule, promise)
        print("caught" if caught else "MISSED", promise, rule, flush=True)
        missed += not caught
    shutil.rmtree(folder / "data", ignore_errors=True)
    return int(missed > 0)
