# The audit log left fetched results out

An independent check of the audit log found it. `result --group` fetched 200 results, and most became one entry, "(too many to list)".

**Cause.** Fetches shared the limit of 50 entries in half a second, which is meant for floods of refusals.

**Fix.** What succeeds has a limit of its own, 2,000.

**Test.** `NamesEachResultOfABurstAndOnlyCountsAFloodOfRefusals`.

**Cost.** A user's fetches push out their own older entries sooner.
