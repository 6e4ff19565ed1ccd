# A recovery forgot that an id was contested

Suspected from reading the code, and then shown by a test.

**How it showed.** A sender with other numbers came after the commit and was refused, and so was every commit without digests ([0612](0612-a-commit-says-which-numbers-it-means.md)).
After `recover`, such a commit succeeded. Its caller would have got **the other matrix's x**.

**Cause.** The mark `contested` was only in etcd. The job's record in the store is written when its state changes, and nothing made the voters' history hold the mark either.

**Fix.** The job is put on record again, with the mark, before the sender is refused. `recover` keeps the mark if any record of that input has it, also where rewound voters still list the job.

**Tests.** `LostVoters.ARefusedSendersCommitIsStillRefusedAfterTheRecovery` and `RewoundVoters.DoNotForgetThatASenderWasRefused`. Both fail without the fix.

**Cost.** One more record for a contested job. While no record can be stored, such a sender gets exit 3 in place of 4.
