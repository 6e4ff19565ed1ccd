# `may-stop` let a majority of the workers go

Found by an independent tester.

**How it showed.** `may-stop` said yes for five of nine workers, and the cluster stood still while they were down.
With only a small result stored it said yes for seven. A job was acknowledged a moment later, the seven disks were replaced, and its input was lost.

**Cause.** It went by the tolerance of the blocks that existed. With slack or small blocks, that is more than the minority that new blocks outlive and that a put can do without.
Named workers that were down were not counted.

**Fix.** The named workers, down ones included, must also be a minority, and workers at two sites must stay.
One live worker, or workers of one site, are judged as before, or tiny and uneven clusters could not restart. Jobs may wait for them, but every block has a copy at another site.

The figure of `farsolve cluster` is unchanged. It is true of what is stored, and has the aim beside it. `docs/store.md` now says which of the two holds for a later job.

**Tests.** `WorkersThatAreToStop.AreAtMostAMinority` and `CountThoseThatAreDownButMayGoOneAtATime`.

**Cost.** Larger groups must restart in several turns.
