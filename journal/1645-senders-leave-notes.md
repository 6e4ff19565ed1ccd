# Senders leave notes and receipts

**Problem.** A script with a fixed `--run` crashes, and is started again with a changed model. [1242](1242-what-spoils-an-upload-is-on-the-disks.md) refused a run only once a worker had seen two versions of a part.
That left five ways to an x of two matrices. Each now has a test, in `test_runs.py` or `spoiled_runs_test.cpp`.

| in the second start | what stops it |
|---|---|
| the commit runs beside senders that stay, and one of them is late | their rows count only while they answer the roll call, with a name as without |
| a sender fails, as on a missing file or an empty pipe, and the script goes on | it has noted that it began, and only a later receipt lifts that |
| a sender never starts | its receipt names its batch job, and does not count for a later start of the same script |
| the two versions never meet, since workers are down | the matrix is held to every receipt, and those have full parity |
| `--only-missing` takes the earlier model's parts | it compares them now, and so reads its rows |

`notes.hpp` had the rule, until [1902](1902-the-service-issues-the-run.md). A revision of etcd orders the notes, since a sender can be repeated sooner than two workers' clocks differ.

| not built | why |
|---|---|
| a sender that comes twice begins a new upload | repeating one sender is safe today, and would void the others' rows |
| append the batch job's number to the name | senders in an array, and a commit from the login node, would never meet |
| tell a plain script's starts apart by its processes | the ranks of one `mpirun` look like several starts of one script |
| demand a receipt for every row | a rank with tiles would list millions of pieces, and clients of the HTTP API give none |
| keep the open senders in the job's record | 256 senders would take turns at one compare-and-write |

**Cost.** Two small blocks for each sender, and one for a handle that has sent whole parts. A sender that stays and is killed before the commit must be repeated, which sends nothing. So must one whose place a refused file has taken, which undoes a part of [781](0781-a-refused-file-spoiled-an-upload.md).

**What cannot be closed.** Outside a batch system, let a sender finish in the first start and never begin in the second, and let the script commit all the same. The service then sees, request for request, what it sees when one other sender is merely repeated.
Handles that send only tiles leave no note either. Their program must commit after its own barrier.

## Assembled parts

A piece was unprotected between its digest's check and its checksum, and a part between its assembly and the store. Now the part gets its checksum and its digest first. Then each piece is cut out of it again, and must have the digest that its sender made.
A chain of additive sums would be cheaper, but would have to be carried through every hop. This costs one more hash of the bytes, which we did not time. `Pieces.ABitThatFlips…` flips a bit between two workers.
