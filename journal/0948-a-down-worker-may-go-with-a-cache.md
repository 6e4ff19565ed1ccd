# `may-stop` lets a worker that is down go with the last copy of a cached matrix

Found by an independent tester. **Open.** It is the overlap of [0971](0971-may-stop-let-a-last-holder-go.md) and [0972](0972-a-matrix-in-use-was-guarded-less.md).

**How it shows.** A job had ended before its parity, so a part of its matrix was on two workers. One got a new disk, and the other stopped before repair had copied the part.
`may-stop` for that one said yes, and `farsolve cluster` showed nothing unreadable. After its disk was replaced, a running load case and the next one exited 5.
No acknowledged job or result is lost, but A must be sent again. If the worker is started with its disk before the question, all is kept.

**Cause.** Caches are listed on the named workers, and one that is down cannot be asked. They are not among the blocks that must exist either, unless a load case on them is acknowledged.

**What was tried.** If a named worker is down, list the matrices of ended jobs on the live workers, and object while one has fewer parts than its record calls for.
That gave the right objection in the first test below, but failed the second. Each worker evicts by itself, and no record is kept of it, so an evicted part looks just like one on the silent disk.
One partly evicted cache would then hold up every worker that is down until it expires, by default for a day, and just when disks are short. That was undone.

To object only for matrices that a load case uses was not tried. It would leave the idle ones as they are. A whole fix needs a record of evictions, or of each part's holders.

**Tests.** `AWorkerThatIsDown.IsNotLetGoWithTheLastCopyOfACachedMatrix` is expected to fail. `IsNotHeldUpByACacheThatOthersHaveEvictedInPart` holds what a fix must not change.
