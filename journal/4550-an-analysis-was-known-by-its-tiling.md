# An analysis was known by its tiling alone

**Found by** an independent test of workers that return after a pause.

**How it showed.** Load cases, held solves and products had a componentwise error of 0.24, reported as 1e-15. Four workers had been paused while the job ordered its unknowns a second time.

**Cause.** A worker keeps an attempt's analysis, which has the order and the scales. It was known by its *origin*, a checksum of the tiling alone. The second ordering found the same tiling in other scales, so the returning workers counted as having it, and multiplied in their old scales, for the gate too.

**Fix.** An analysis also has a *name*, which is of all its bytes. Workers report it, the plan states it, and a worker with another drops everything that it has of the attempt.
The origin could not simply change: it starts the chain of digests in every checkpoint, and the release before computes it for itself. The name is taken from the SHA-256s of the analysis's blocks, so a checkpoint of any age has one without a new field.
Giving the attempt new factors at every ordering would have worked with the release before too. It would also have thrown away the saved replies by which an ordering resumes.

A worker of the release before reports no name, and is taken to have the right analysis, as it always was. [The proof](4552-every-product-proves-what-it-has-used.md) is the second line of defence.

**The same mistake elsewhere.** [The strips' surveys](4551-a-survey-was-known-by-real-parts.md) had it. Twins' shares of a strip were known by the pass's number, and now also by its x, scales and order. We read the caches that came since 186af844, the latest product with a patch of the fine copy and the kept runs: they last for one epoch, and only propose.

**Test.** `Proofs.AreNotNeededToStopAWorkerWithAnEarlierAnalysis`.

**Cost.** One SHA-256 of the analysis on each worker, a few MB at n = 250,000. It was not measured. After a second ordering, the first one's tiles are no longer used, even if only a norm's seventh digit differs.
