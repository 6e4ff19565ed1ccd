# When a job's record goes into the store

**Problem.** After the voters are lost, the job table is rebuilt from records in the store. It must agree with
everything that any client was told.

**Options.**
1. Store the record, then compare-and-write. This was the plan. But the loser of a race for an id then leaves a
   record too, and recovery cannot tell which of two inputs was acknowledged.
2. Compare-and-write, then store the record, and only then answer. A crash in between leaves a job that no
   client has heard of, and the next worker that is asked about it writes the record before it answers.

We chose 2, as one rule for acknowledgements, endings and deletions: `Records::secure` stands before every reply.
`Job.recorded_state` notes what is on record, so that `list` does not write every record again.

**Two consequences.** An ended job's input is kept until its ending is on record; otherwise a disaster could
bring it back as queued, without its b. And since whatever recovery misses is collected afterwards, recovery
refuses to run while most sites have no live worker.

`tests/unit/node/submission_test.cpp` races two commits, replaces etcd by an empty one, and races them again.
