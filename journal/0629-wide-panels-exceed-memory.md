# Wide panels exceeded a worker's memory

Found by the review of 0cc5034.

**How it showed.** With no fault, an admitted dense job got its workers killed for memory, one after another: complex FP64 at n = 10,000 with panels of 1,024,
on four workers that had just what the job reserves. From n = 150,000 the service chooses that width itself.

**Cause.** Nothing counted the panels. The engine fetched those of three steps, whatever its window, and the window did not shrink when a loss had left less than the
usual working memory. The cost model checks no width that was named, and none from n = 150,000. `FactorCache` did not count the FP32 slabs either.

**Fix.** `scheduler::Panels` says what one step and the tournaments take on a worker.

- Each dense attempt narrows its panels until three steps fit on the workers that it has, in its own precision. It stops at 256.
- The window never exceeds what the worker has free, and the engine fetches as many steps as fit it, down to one. That covers a loss, after which the width cannot change.
- New tiles go to disk until one step fits. Spilling for three would be quicker, and would take more disk than the claims keep.
- Earlier factors stay only if they fit beside the panels and the slabs, and a job's panels count for another that shares the worker.

**Tests.** `EngineWindow.ThePanelsThatAreFetchedFitTheMemoryThatTheJobWasAdmittedFor`; `ThePanelsOfTheFullSizeFitAfterTheLossOfASiteOrAMinority`, which lays out
n = 150,000 to 250,000 on 256 workers of 4 GiB; `FactorCache.EarlierFactorsMakeWayForTheSlabsOfSinglePrecision`; and `tests/cluster/test_memory.py`, under a real cap, at a size that shows the narrowing and not the kill.
The review's case holds. In one run, complex FP64 at n = 12,000 on eight workers, capped at the 706 MiB that it reserves, outlived the loss of three.

**Cost.** Only where memory is short: narrower panels than were named, or less look-ahead after a loss, whose time was not measured. A healthy real job of n = 250,000 on
256 workers of 4 GiB keeps its width and its three steps. A load case that names a width does not reuse factors that were narrowed.

**Attacked** by a tester: by reading only, which found nothing.
