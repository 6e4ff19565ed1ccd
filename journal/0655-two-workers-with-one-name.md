# Two workers with one name

Found by the review of 0cc5034.

**Open.**

**How it shows.** If one worker's file is copied to another machine, both run, and nothing says so. The name's address changes about once a second.

**Cause.** `WorkerRegistry::announce` overwrites whatever differs from its own record. One of the two should keep the name, and the other should say why it stays out.

**Test.** `TwoWorkersWithOneName.DoNotKeepTakingItFromEachOther`, expected to fail.
