# A load case finds things where they were left

**Found by** reading how a coordinator is chosen, and borne out by the logs of a run at the full size.

## The shelves

A large job gets a delegate at any site, and only that site's shelves are filled. Its load case stayed with the holder of the role, so three in four filled all shelves again, across the links between sites. At the full size the first solve then took 4 s, and all twelve 13.8 where later load cases took 8.

**Fix.** A large load case goes to the site of the job that lends its matrix, and if that is another, to that job's coordinator.
**Cost.** An appointment, and a second worker whose pause can delay the start: 0.2 to 0.3 s on average in the simulation.
**Test.** `Team.RunsALoadCaseAtTheSiteWhoseShelvesAreFull`.

## The blocks

Finding the slabs took 1.6, 3.5 and 6.3 s, beside a roll call of 0.5 to 0.7 in two of those runs. The names of 100,000 copies pass through one core, and are added up again whenever a late worker answers.

| option | |
|---|---|
| leave the fragments out of the sum, while whole copies suffice | Done, for every start in haste. [That sum](4061-what-a-load-case-waits-for-before-it-starts.md) took 0.06 CPU-s without them, and 0.27 with them |
| find the parts beside the first steps | The epoch's members and plan are made from them |
| keep what the last epoch found | A first job starts before all second copies are made, and would hand those gaps on |
| **look after the job has ended, and keep that for an hour** | Chosen. A holder counts only if its disk's mark is unchanged. If a block then has none, the epoch looks as before |

**Cost.** A coordinator keeps about 15 MB for one matrix, and takes one inventory after a large job, at most every five minutes unless a worker has changed.
**Test.** `Team.NeedNotSayWhereTheBlocksAreForALoadCase`.
