# A pin was cleared while its matrix's holders were down

**Found by** [the list of what erases](4710-what-erases-and-on-what-evidence.md), and then shown in the simulation.

**How it showed.** All of a cache lay on one pair of workers, as it can on a small team. They were down when a program pinned it. The answer was that the matrix is no longer stored, and the pin was cleared.

**Cause.** An empty inventory of the live workers counted as an eviction.

**Fix.** While any worker is down, that is `unavailable`, and the pin stands for its time. A client that can send the matrix is still asked for it.

**Test.** `SilentHolders.CostNoPinThatWasAskedForMeanwhile`. **Cost.** The pin of a matrix that is really lost counts against the quota until it runs out, or the worker is back or removed.
