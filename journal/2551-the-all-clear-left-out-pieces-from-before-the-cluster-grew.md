# The all-clear left out pieces from before the cluster grew

**Found by** an independent check of [2150](2150-two-disks-at-once-lost-flushed-pieces.md).

**How it showed.** Four workers grew to eight, `cluster` said that any three may be lost, and three took flushed columns.

**Cause.** Up to four workers make no stripes, and the figures counted only stripes.

**Fix.** A worker says whether it has pieces that it has yet to hand over anew. Until none has, the tolerance is that of two copies, and so the newcomers stay joining. Making stripes on four workers too would be simpler, but takes room that the smallest clusters lack.

**Test.** `LeavingWithFlushedColumns.HoldsBackTheAllClearOfAClusterThatHasGrown`.

**Cost.** A worker that restarts cannot know, so it holds the all-clear back too, for five seconds and its hand-over.
