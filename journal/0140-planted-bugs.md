# Planted bugs on a real cluster

**The problem.** An audit that has never failed may be blind. Each bug below was put into a temporary build, one at
a time, and the directed tests ran against it on eight local workers:

    FARSOLVE_PROGRAM=/path/to/planted python3 -m pytest tests/cluster/test_faults.py -k WORD

Skipping fsync needs real power loss, and is not part of this entry.

## Publishing without the epoch check

**Blindly** (`-k wakes_late`). `apply_in_epoch` skips `fence` when the change makes the job solved, and `check_change`
lets it replace an ending. All three tests failed:

| while the coordinator slept | the checker reported |
|---|---|
| a successor solved the job | `once.answer`: different x from requests 18 and 40; `once.outcome` |
| a client cancelled it | `once.outcome`: cancelled, then solved; `once.stale` |
| a client deleted it | `once.deleted` three times; `right.digest`; `right.error`: x has shape (0, 0) |

**Ignoring only the number**: a running job may be published from any epoch, and an ended one still cannot change.
Those three tests passed, as their sleeper wakes after the end. No promise is broken either, since the sleeper's x has
passed the gate and is published once. What shows is that its record erases a recovery that a client had seen.
A new test (`-k successor_runs`) wakes it while the successor runs, and failed with "the replaced coordinator published".

## Acknowledging before the second copy

In both forms, the inventory at the commit calls a block protected if it has one copy, and the job claims all four
sites, so that `saved.two_sites` cannot simply read the fault off the reply.

**Returning at the first copy to arrive** (`Delivery::is_protected`). No test failed, and we never saw this build
acknowledge early. At 5 Mbit/s an upload of 18 MB still took 33 s, the time for all its copies and parity; with the other
sites frozen it timed out. We think that the first copy is mostly remote, and that the commit's own messages queue
behind the rest.

**Returning once the receiving worker has its own copy**, with the rest sent in the background (`-k acknowledge`):

| test | outcome |
|---|---|
| the uploading site is wiped right after the acknowledgement | failed: `saved.ends`; the job said "block 10 of matrix… is not in the store" |
| every row is in two sites' files at the acknowledgement | passed |
| new: the other sites' workers are frozen, and the uploading site is then wiped | failed: acknowledged in 1.9 s, then `saved.ends` |

**Wrong guess:** that a slow link keeps a copy in flight past the acknowledgement. It slows the commit as much. The
new test does not race: no second copy can exist, so any acknowledgement is early.
