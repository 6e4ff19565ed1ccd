# A block needed repair that nobody could take

**Found by** the test suite, once `Plan.ReachesFullProtectionFromWhateverEarlierClustersLeft` planned repairs too.

**How it showed.** With two workers live of five or more, and a whole copy on each, the block still counted as in need of repair, though the plan for it was empty.

**Cause.** `needs_repair` asked for slack wherever no code had been completed, also where every live worker has a copy.

**Fix.** Such a block needs none. **Test:** the one above, whose trials 24 and 36 failed. **Cost:** none.

**Attacked** by a tester: by reading only, which found nothing.
