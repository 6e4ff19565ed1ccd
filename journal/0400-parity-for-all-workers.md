# Parity is sized for all the workers

**Problem.** An audit lost an acknowledged job six times in six: cut one site of 16 workers, submit, heal, wipe seven of the other
twelve. A put sized its code for a minority of the workers that were *live*: 5 of 12, and 6 with the slack. Results had the same hole.
The store's page said "live", and the promises did not. The scenario is now in `test_keeping.py`; on 5eb8ff6 its job never ends.

**Decision.** The tolerance f is a minority of every worker that has joined and not been removed. The live ones only decide how fat the code is.

| live, of 16 | needed | stored | | live, of 256 | needed | stored |
|---|---|---|---|---|---|---|
| 16 | 8 | 3.75 × | | 256 | 121 | 4.1 × |
| 12 | 4 | 4.5 × (was 3.7) | | 192 | 59 | 5.2 × (was 4.1) |
| 9 | 2 | 5.5 × | | 159 | 32 | 6.9 × |
| 8 | 1 | 8 × | | 132 | 5 | 28 × |

These are arithmetic. A test measures the rows for 16 and 12 live against what claims expect, to within 5%.

**How fat is too fat?**
- *Keep the old limit, five times the block in fragments.* At 256 that refuses below 159 live. A job could then not publish with 98 to 127
  workers down, which promise 4 covers.
- *No limit.* The fragments of one 16 MiB part would take 1 GiB of memory, and repair after a large loss would fill every disk.
- **A put may go up to 512 MiB of fragments, but only if the list of workers says that few are live.** For workers that are merely silent or full
  it waits, as before, unless the fragments come to under 4 MiB. **Repair keeps to five times**, and so aims lower than a put when nearly half are down.

A first version let that 4 MiB exception apply to half of the workers, and two old tests objected: a put succeeded on one side of a split. It
was truthful, with eight whole copies, but nothing is gained by it.

**The other ways to count too few.**

| | what is done |
|---|---|
| a stale list, or that of a worker just started | commit, result and record read the list from a quorum *beside* their work, and repeat the work if f rose. Reading first would add a round trip to each. A snapshot reads it once an epoch |
| the cluster grows between a part and the commit; a shared matrix has lost its parity | the commit already protected every block again; it now does so for the right f |
| draining workers | they count. But f is capped at what the staying ones can give at five times, or half of a cluster could never leave |
| the cluster grows after the acknowledgement; planned workers have yet to join | left to repair, and stated in the promises |
| "too large for this cluster" | it used the live workers' code, and would have turned a passing outage into exit 2. It now uses that of all |

**A job that has its answer while too few are live** keeps it, and says why it waits. Failing the epoch would have solved it again and again.
It waits only on the word of the list of workers: a coordinator that is itself cut off must still fail, so that another takes over.

**The price.** If one site has most of the workers and is lost, nothing can be stored until they are back or removed.
