"""The soak's rules on generations, runs and matrices, each with a record that keeps it and one that fails."""

from pathlib import Path

import pytest
from farsolve_audit.soak.evidence import Run
from farsolve_audit.soak.held_rules import HELD_RULES
from farsolve_audit.soak.matrix_rules import MATRIX_RULES
from farsolve_audit.soak.rules import checkpoint, unattended


def call(line, job, **more):
    op, *words = line.split()
    return dict(kind="call", op=op, words=words, job=job, user=job.split("/")[0], code=0, base=None,
                library="", system=["dam:300:1", "0:0:r", ""], **shown(stored=True, pinned=True)) | more


def shown(**matrix):
    return dict(doc=dict(state="solved", acknowledged=True, matrix=matrix))


def broken(*entries):
    """The entries follow each other a minute apart, unless they have times."""
    run = Run(Path(), [dict(kind="start", settings={}),
                       *(dict(t0=60 * i, t1=60 * i + 1) | entry for i, entry in enumerate(entries))])
    alarms = [alarm for job in run.jobs.values() for rule in (*MATRIX_RULES, *HELD_RULES)
              for alarm in rule(job, run)]
    return [promise for promise, *_ in [*alarms, *unattended(run)]]


PINNED, SWEPT = call("submit --keep 7d", "ann/a"), call("solve --keep none", "ann/a")
FREED = call("status", "ann/a", last=True, **shown(stored=False, pinned=False))
CASE, REFUSED = (call("submit", "ann/b", base="ann/a", code=code) for code in (0, 5))
LENT = [PINNED, call("share bob", "ann/a"), call("submit", "bob/a", base="ann/a")]
UNSHARE, AGAIN = call("unshare bob", "ann/a"), call("submit", "bob/b", base="bob/a")
PASSED_ON = [call("share eve", "bob/a"), call("submit", "eve/a", base="bob/a")]
STEP = call("lu_solve", "ann/", base="ann/a", via="worker1") | dict(job=None)
SPLIT = dict(kind="fault", t0=30, t1=500, no_quorum=["worker1"])
TOP, COMMIT = call("upload --run new --share 0/2", "ann/a"), call("commit --run new", "ann/a")


@pytest.mark.parametrize("promise, kept, failed", [
    ("M1", [PINNED, call("status", "ann/a")], [PINNED, FREED]),
    ("M1", [PINNED, call("delete", "ann/a"), REFUSED], [PINNED, REFUSED]),
    ("M1", [PINNED, CASE | dict(code=3)], [PINNED, CASE | dict(code=3, last=True)]),
    ("M2", [SWEPT, FREED], [SWEPT, call("status", "ann/a", last=True)]),
    ("M3", [SWEPT, FREED, REFUSED], [SWEPT, FREED, CASE]),
    ("M4", [*LENT, AGAIN, UNSHARE, AGAIN], [*LENT, UNSHARE, AGAIN]),
    ("M4", [*LENT, call("share eve", "ann/a"), *PASSED_ON], [*LENT, *PASSED_ON]),
    ("M5", [*LENT, AGAIN], [*LENT, call("submit --keep 7d", "bob/b", base="bob/a")]),
    ("O7", [TOP, call("upload --run new --share 1/2", "ann/a"), COMMIT],
     [TOP, call("upload --run old --share 1/2", "ann/a"), COMMIT]),
    ("M1", [PINNED, STEP | dict(code=3)], [PINNED, STEP | dict(code=5)]),
    ("H3", [PINNED, STEP, call("delete", "ann/a")], [PINNED, call("delete", "ann/a"), STEP]),
    ("H3", [PINNED, SPLIT, STEP | dict(via="worker2")], [PINNED, SPLIT, STEP]),
    ("H4", [PINNED, STEP | dict(code=3)], [PINNED, STEP | dict(code=1)]),
    ("G1", [dict(kind="settled", serves=True)], [dict(kind="settled", serves=False)]),
    ("G2", [call("recover", "", code=3)], [call("recover", "", code=4)]),
    ("G2", [call("recover", "", settled=True)], [call("recover", "", code=3, settled=True)]),
])
def test_a_rule_tells_a_broken_promise_from_a_kept_one(promise, kept, failed):
    assert broken(*kept) == []
    assert broken(*failed) == [promise]


@pytest.mark.parametrize("step, alarms", [(3, 0), (2, 1)])
def test_rolled_back_voters_excuse_only_the_checkpoints_that_their_copies_lack(step, alarms):
    views = [call("status", "ann/a", t0=at, t1=at + 1,
                  doc=dict(state="running", acknowledged=True, attempts=["dense"], checkpoint_step=reached))
             for at, reached in [(0, 3), (20, 7), (60, step)]]
    run = Run(Path(), [dict(kind="start", settings={}), *views,
                       dict(kind="fault", t0=5, t1=50, voters_know_until=10)])
    assert len(list(checkpoint(run.jobs["ann/a"], run))) == alarms
