# A removal took effect unchecked while half were down

**Found by** reading the fix of [1850](1850-a-drain-left-flushed-blocks-behind.md).

**How it showed.** `remove` exited 3, and had forgotten a worker that might hold the only copy of a job.

**Cause.** Nothing can be counted then, and removals are the way back to a majority, so they were let through.

**Fix.** It is refused, unless that worker's drain had ended, or with `--force`.

**Test.** `Leaving.ByRemovalWhileHalfAreDownTakesForce`, in place of the test that asserted the removal.

**Cost.** The operator must add `--force`.
