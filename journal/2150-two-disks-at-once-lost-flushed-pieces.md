# Two disks at once lost flushed pieces

**Found by** an independent check of the operator's tools, and left open in [1850](1850-a-drain-left-flushed-blocks-behind.md).

**How it showed.** Half of A's columns were flushed, three disks of eight were wiped, and the commit found rows missing. The sender had been free to leave.

**Cause.** A piece had two copies and no parity until its part was complete.

**Fix.** The home joins the records that arrive together into a *stripe*, and confirms them once its fragments alone outlive a site or any minority. The stripe goes with its last piece.
After a fault, and at the commit, a stripe that has lost its maker or too many fragments is decoded, and its pieces are handed over anew. `pieces/missing` asks again for a piece that got no parity.

| tried or weighed | why not |
|---|---|
| Put each request into the store | By calculation 4.75 times the matrix on eight workers, where 4.4 is claimed, and the store frees only whole files |
| Parity only at a flush | A reply to `PUT` is a confirmation too |
| Two copies and the stripe everywhere, 3.6 times | Five tests on the smallest disks stalled. Where disks are short there is now no backup, which leaves 2.6 times |
| A fragment on every worker, however small | Twenty single columns filled the disks with pages. A small stripe now has only the holders that it needs |
| Go to the next home when the parity finds no room | By reading, that stages up to five copies on disks that are full already |

The parts of such an upload had two copies too, if a later upload under the same id had senders that stay. They now get their parity at once.

Up to four workers make no stripes. An independent check of this fix flushed columns on four, added four, and lost them with three disks. Each worker now hands its pieces over anew once the cluster needs stripes, and after each start. A first version skipped that at a start if it held some fragment of the upload, and lost to the same check. `farsolve cluster` does not count pieces, so it does not show the seconds that this takes.

The changed timing also showed that a piece which was damaged before it was staged could be reported as a conflict. A conflict is now checked against the pieces' digests first.

**Test.** `FlushedColumns`, `LeavingWithFlushedColumns.ByAMinorityOfDisksAtOnceLosesNone`, and `test_flushed_blocks.py`, which fails on 2d9b0fdc. The three tests of a loss beyond the promise now lose the parity too.

**Cost.** For senders of columns or tiles that do not stay, on five workers or more: 1.6 to 2.1 times the matrix more is sent and written, and a request takes one more round trip, to all workers. Requests of under 3 kB for each worker take more room than that, unless they arrive together. Whole rows pay nothing.

**Left.** The figures of protection leave stripes out. An independent check wiped three disks, got the all-clear a second later, wiped three more, and lost pieces. With 35 s between them it lost none. That is fixed in [2170](2170-the-all-clear-left-out-weak-stripes.md).
