# Two larger shapes waited for each other for good

**Replaced in part:** [3503](3503-flushed-rows-wait-for-nobody-and-go-for-nobody.md) lets each run expire by itself.

**Found by** an independent check of [2801](2801-a-larger-shape-cost-another-runs-rows.md), which caused it.

**How it showed.** Two ids with abandoned runs were solved with a larger n, which fitted beside only one of those runs. Neither ever got room.

**Cause.** The earlier rows stay until their job expires, and the run that waits keeps it alive.

**Fix.** A claim that has waited for `upload_expiry_s` since it was outgrown gives way, so its rows can be evicted. So does one that had lapsed before. The next grant clears that mark.

**Test.** `FlushedAndIdle.GiveWayOnceALargerShape*`.

**Cost.** Such jobs wait for up to an hour. After it, the rows of the smaller shape can go even if their sender waits too. The commit names them.
