"""Checks a saved record against tests/audit/promise-list.md."""

import json
import shutil
from collections import Counter
from pathlib import Path

from farsolve_lab import Json

from . import systems
from .answers import answers, right
from .evidence import Run, acknowledges, state
from .matrix_stories import PIN
from .record import ENDED, HELD
from .rules import JOB_RULES, RUN_RULES


def read(folder: Path) -> list[Json]:
    return [json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()]


def violations(run: Run) -> list[Json]:
    """A job counts once for each rule. `after` is the last fault that had begun by then."""
    found = [(rule.__name__, alarm) for job in run.jobs.values() for rule in JOB_RULES
             if (alarm := next(rule(job, run), None))]
    found += [(rule.__name__, alarm) for rule in (right, *RUN_RULES) for alarm in rule(run)]
    listed = []
    for rule, (promise, what, shown) in found:
        entries = [entry for entry in shown if entry]
        when = max([0, *(entry[key] for entry in entries for key in ("t0", "t1") if key in entry)])
        before = [fault["name"] for fault in run.faults if fault["t0"] < when and "skipped" not in fault]
        listed.append(dict(promise=promise, rule=rule, what=what, after=before[-1:], entries=entries))
    return listed


def counts(run: Run) -> Json:
    jobs, checked = run.jobs.values(), answers(run)
    ended = [[c["doc"] for c in job.calls if state(c) in ENDED] for job in jobs]
    docs = [seen[-1] for seen in ended if seen]
    orders = Counter(systems.order(of[0][0]) // 1000 * 1000 for of, _ in checked if of)
    return dict(
        profile=run.entries[0]["profile"], seed=run.entries[0]["seed"],
        faults=Counter(fault["name"] for fault in run.faults if "skipped" not in fault),
        skipped=Counter(fault["name"] for fault in run.faults if "skipped" in fault),
        all_clears=Counter(f"{f['name']} {f['all_clear']}" for f in run.faults if "all_clear" in f),
        minutes_of_faults=round(max((fault["t1"] for fault in run.faults), default=0) / 60, 1),
        aimed=sum("aimed_at" in fault for fault in run.faults), calls=len(run.calls),
        acknowledged=sum(any(map(acknowledges, job.calls)) for job in jobs),
        answers_checked=len({(c["job"], file) for (_, file), c in checked.items()}),
        answers_by_order=dict(sorted(orders.items())),
        answers_to_models=sum(systems.is_model(of[0][0]) for of, _ in checked if of),
        answers_to_patches=sum(of[0][0].startswith("patched:") for of, _ in checked if of),
        held_solves=Counter(c["code"] for c in run.calls if c["op"] == HELD),
        sweeps=Counter(c["code"] for c in run.calls if c["op"] == "sweep"),
        answers_from_c=sum(c["library"] == "c" and "x" in c for c in run.calls),
        pins=sum(any(PIN[1] in c["words"] for c in job.accepted) for job in jobs),
        seconds_to_settle=[round(entry["t1"] - entry["t0"]) for entry in run.of_kind("settled")],
        solved_unacknowledged=sum(doc["state"] == "solved" and not doc["acknowledged"] for doc in docs),
        ends=Counter(doc["state"] for doc in docs), recoveries=sum(len(doc["recoveries"]) for doc in docs),
        methods=Counter(" > ".join(dict.fromkeys(a.split()[0] for a in doc["attempts"])) for doc in docs))


def main(folder: Path) -> int:
    run = Run(folder, read(folder))
    found = violations(run)
    (folder / "violations.jsonl").write_text("".join(json.dumps(each) + "\n" for each in found))
    for each in found:
        calls = sorted({f"{entry['job']}#{entry['number']}" for entry in each["entries"] if "job" in entry})
        print("BROKEN", each["promise"], each["rule"], each["what"], *calls, "after", *each["after"])
    print(json.dumps(counts(run)))
    broken = dict(Counter(each["promise"] for each in found))
    print(f"broken: {broken}; see {folder}/violations.jsonl" if found else "all promises hold")
    shutil.rmtree(folder / "data", ignore_errors=True)
    return int(bool(found))
