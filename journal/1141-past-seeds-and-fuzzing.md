# Past runs of the simulation and the fuzzers

All are older than data format 3.

## 100,000 seeds

Seeds 1 to 100,032 take about nine minutes on 48 cores. At b5c42c1, 16 failed:

| seeds | what | since |
|---|---|---|
| 7 | after the loss of every voter: a job lost, solved twice or refused | fixed, with [one limit](0152-recovery-hears-everyone.md) |
| 6 | a job crawled after a recovery | [fixed](0151-six-stalls.md) |
| 2 | a tile differed from the replay | the replay was wrong, by exact arithmetic; it is now backward stable |
| 1 | FP32 did not converge on a small `bridge`, which FP64 then solved | left as it is |

At a8aa971 the same range had one failure: that last one, seed 29954.

At 436f990, each of the 17 scenarios ran 80 or 100 fresh seeds from 2,000,000, 1,480 runs in all. Three failed: one for [a bug](0882-an-attempt-without-its-log.md), and two for [a wrong check](0883-a-restored-record-is-no-acknowledgement.md). Both are fixed.

With the system of 3fdf80e, they ran 14,290 fresh seeds from 3,000,000, about 840 each. Two failed, for [one wrong check](0951-a-negated-rival-was-replayed-unnegated.md), and pass now that it is fixed.

At 98b38a6, the first 14 scenarios ran 295 fresh seeds each from 3,200,000, and none failed.

At a4a184f, each of the 17 ran 600 fresh seeds from 3,300,000, 10,200 in all. Two failed, and in both a job waits. Seed 3380068 of `*BeforeTheirAck*` is [bug 38](0638-a-harmless-job-is-paused-for-good.md).

## What the fuzzers found

Earlier runs found the following, all fixed since.

| target | finding | kept as |
|---|---|---|
| `disk_files` | a record's size, and an index's offset, overflowed a sum | two inputs |
| `disk_files` | a fragment's number outside the code ended the worker at each inventory | an input |
| `node_messages` | rows without their payload were copied from a null pointer | `tests/unit/job/protocol/checks_test.cpp` |
| `node_messages` | a sweep without right-hand sides added an offset to a null pointer | an input |
| `replies` | a plan for another n made the client read rows that do not exist | an input |
| `replies` | a health reply of the wrong type ended the client from a side thread | an input |
| `disk_files` | zeros after an audit entry, as a crash leaves them, made the log's reply invalid JSON | two inputs |
| `config_file` | a whole setting beyond 64 bits was cast before it was checked | an input |
| `stored_blocks` | a record's n overflowed a product in the queue; one that did not fit the manifest stopped the coordinator | an input for the first |
| `etcd_records` | a job with no right-hand sides divided by zero | an input |
| `node_messages` | an equilibration's exponent was outside any number's range | an input |

## Ten minutes each

From the committed seeds, at `-O1`. The machine was busy, so each target ran until it had used ten minutes of processor time, some in several
processes with different seeds. Edges are those of the best process. They count templates, libraries' headers and the sanitizers' own branches, so they compare only with the same target's start.

| target | commit | processes | runs | processor minutes | edges at the end | from the seeds alone | findings |
|---|---|---|---|---|---|---|---|
| `matrix_file` | fe5561f¹ | 1 | 5,305,274 | 10.0 | 1,431 | 671 | none |
| `hdf5_file` | fe5561f¹ | 1 | 90,648 | 10.0 | 893, in the client | 474 | none in the client |
| `config_file` | fe5561f¹ | 1 | 701,844 | 10.0 | 1,691 | 1,312 | none |
| `http_server` | fe5561f¹ | 4 | 515,642 | 10.1 | 2,437 | 1,863 | none |
| `api_requests` | fe5561f¹ | 1 | 8,718 | 10.0 | 26,030 | 23,229 | none |
| `replies` | fe5561f¹ | 1 | 683,677 | 10.0 | 4,824 | 3,639 | none |
| `frames`, with the hello | fe5561f¹ | 1 | 1,531,458 | 10.0 | 1,550 | 1,172 | none |
| `disk_files` | fe5561f¹ | 1 | 144,124 | 10.0 | 7,590 | 4,769 | none |
| `stored_blocks` | fe5561f¹ | 2 | 1,253 | 11.5 | 27,600 | 24,743 | none |
| `etcd_records` | ac44e4f | 2 | 1,400, with 12,034 changed values | 10.1 | 30,563 | 27,658 | one run stopped at an assertion |
| `node_messages` | 971a641² | 2 | 587, with 14,834 changed messages | 11.3 | 32,850 | 29,683 | a negative block index read outside a list, fixed since; 53 runs stopped at one of five assertions |

¹ Without 9c2c9ab, which changes how bandwidth is measured. ² Without ea1591b, which changes only how the program ends when its output is closed.
