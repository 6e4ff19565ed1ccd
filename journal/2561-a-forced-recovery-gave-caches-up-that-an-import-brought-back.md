# A forced recovery gave caches up that an import brought back

**Found by** an independent check of the operator's tools.

**How it showed.** After `recover --force` and the import of every worker, load cases were exit 5, though no disk was lost.

**Cause.** Workers that are given up are not listed, so all seemed live, and a matrix with gaps was marked as lost for good.

**Fix.** While any disk may yet be imported, it is only marked as unreadable, which the next look takes back.

**Test.** `LostKnowledge.ACacheComesBackWithTheWorkersThatWereGivenUp`.

**Cost.** What is left of such a cache stays until its time is over, or its room is needed.
