# Eleven passes where three are usual

**Seen** once, at the full size, under pauses and crashes ([1708](1708-the-final-figures.md)). That run cannot be repeated, so this is by reading.

**Likely cause.** After one product with the fine copy fails, `DistributedCopy` gives no more, and the search goes on with the rough factors alone. The job's report still shows its copy.
Large jobs that had no copy made 10 to 15 passes ([0470](0470-tolerance-floor-and-tile.md), [1564](1564-the-full-size-again.md), [1565](1565-the-sweep-day-waits-for-disk.md)). The worker's log would say "Refining without the fine copy".

**Not changed.** It costs time, and breaks no promise: the copy can be done without, and waiting for it would hold the job up. `FineCopy`'s tests show that damage to it costs only passes.
