# The count names the caches that it leaves out

**Known** from [2800](2800-the-all-clear-left-out-caches.md). On eight disks of 48 MB, three were replaced. `cluster` said that nothing was in repair and three more could go, and those took a matrix that was shown as stored.

**Two causes.** Repair wanted 16 MiB and twice the matrix's share before it gave a cache parity, so that it would never fight the collectors. That margin is for a cache whose spares were evicted. This one had kept its parity, and lacked only what the new disks had held.
And whatever repair would not mend was skipped by the count, in silence.

**The rule.** Nothing that is stored is missing from the figures: it lowers the tolerance, or it is among `weak_caches`, which the summary states. That includes a cache that an unacknowledged load case holds to two copies.
A cache whose blocks all still have fragments is repaired if each disk can spare its share once. That only returns to a state that the collectors had accepted.

**Not chosen.**

- Lowering the tolerance for every weak cache. On disks over half full it would be 0 or 1 for good, page the operator, and hide the figure for data that cannot be replaced.
- Evicting such caches. Load cases on a busy cluster would lose a matrix that is readable.
- Naming the jobs. Every user may ask for `cluster`, and must not learn of others' ids.

**Tests.** `Matrices.ACacheThatHasKeptItsParity…` and `TheAllClearWaitsForACacheOnlyWhile…`. **Cost.** None was timed.
