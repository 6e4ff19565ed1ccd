# A drain slows `farsolve cluster`

**Open.**

**How it shows.** With four drained workers and 200 jobs in the store, `farsolve cluster` takes two minutes.

**Cause.** For each draining worker, `Store::safe_to_remove` takes inventory of every bucket, one after the other. Doing that once, and side by side, would only
put the stall off until there are more jobs. The answer should come from what the repair scanners already know.

**Test.** `ManyJobs.TheClusterIsShownPromptlyAfterADrain`, expected to fail.
