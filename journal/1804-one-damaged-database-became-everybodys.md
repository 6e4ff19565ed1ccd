# One damaged database became every voter's

**Found by** an independent check of the voters.

**How it showed.** With one flipped bit, the only database left ended a pin or deleted an acknowledged job. Beside seven sound ones, a flipped bit in its revision stopped the cluster.

**Cause.** The founding compared only a job's shape and blocks with its record, and excused any job that was deleted. A database that shared no revision with the others could not be outvoted, and seemed the freshest.

**Fix.**
- `table_check.cpp` compares all that a record has fixed, checks that each job fits its state, and that the queue lists just the unfinished jobs. Otherwise the founding drops the table, and goes by the records.
- A database whose revision is not that of its latest entry counts as unreadable.
- More than a minority of the voters outvote one that they cannot be compared with.

**Not built.** Refusing a lone database: with three voters a covered fault can leave just one, and the checkpoints are in it. A checksum in each value: 6eb1987f would keep it, stale, when it rewrites the value.

**Left.** A lone database's damage to a label, a group or a charge is not noticed. A checkpoint can go back by the last moments before a power cut, if every founder that had it is damaged and the sound voters that had it start later.

**Tests.** `ADamagedTable.*`, `OldDatabases.ThatEndFarBeyondTheirLatestEntryHaveNoRevision`, `SeedChoice.MoreThanAMinorityOutvote*`.

**Cost.** A founding also reads the queue and the matrices' records.
