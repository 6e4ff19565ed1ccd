# Three things that were not explained

The review of 0cc5034 listed them. The logs of all three runs are gone, so this rests on the published figures and on the code.

## 7 to 11 recoveries for a `random` job: explained, and no bug

[The day](../docs/results.md) killed 26 workers. A dense job that holds most of the cluster for ten minutes records a recovery for nearly every crash, whichever job it was aimed at.
The schedule follows from the seed. We drew it again, and put each crash at its planned fraction of the solve that it was aimed at:

| `random` job | 2 | 12 | 13 | 16 | 20 | 24 | 25 |
|---|---|---|---|---|---|---|---|
| crashes during its solve | 9 | 11 | 11 | 5 | 8 | 6 | 6 |
| its recoveries | 9 | 11 | 9 | 5 | 7 | 6 | 6 |

The crashes' times are estimates, and one of the 27 planned did not happen. Still, nothing is left over for the pauses of 2 s, or for false suspicions. The `dam` jobs had fewer because they ended sooner.

## A job of the burst factored for 170 s: not explained

[The other five](1362-the-new-solve-on-256-machines.md#the-low-rank-method) took 41 to 58 s. This one, of 210,000, factored from about 350 to 520 s after the first byte. The figures speak against these causes:

- *Uploads beside it.* The 150,000 and the 230,000 also factored during uploads, in 41 and 54 s.
- *A checkpoint that lagged.* That holds back the arithmetic only after 240 s.
- *Many epochs.* Its time outside the three phases was 10 s, and the others' 8 to 10.
- *Another job's crash while it factored.* Two jobs were in their last 30 s by then, and the last two had not started.

Its own crash is left, and one or two before it. A column that has lost a twin goes at the pace of the other, however slow that machine is. If it has lost both, it is replayed.
Twins that disagreed, or a second attempt, would cost time too. The job's recoveries, attempts and timeline would tell these apart, but were not kept, and we have not had 256 machines since.
We know of no fix since then that covers it: [bug 39](0639-a-relay-that-never-answered.md) stalled the refinement, and not the factoring. The answer was verified, and the 115 s are within the ten minutes that a fault may cost.

## 13 unreadable blocks: a likely cause, which cannot be confirmed

The figure then counted whatever lay on the disks. [Journal 0402](0402-protection-from-the-job-table.md) found two kinds of remains that outlast healing, of abandoned uploads and of interrupted puts, and neither is acknowledged data.
Every job of that run ended, and every result was read. But nobody noted which blocks the 13 were.

The figure has counted only what must exist since before 0cc5034. The three `ShownProtection.Ignores*` tests hold it to that, and every seed of the simulation that loses no node for good must end with no unreadable block, power cuts included.
So did all nine runs of the soak at 436f990 and 36067f4. Only one of those had a power cut, where the first run had 18.
