# A checkpoint that went back

**Problem.** The storm in the test suite broke `resumes.checkpoint` once: a client saw checkpoint 3, and then a lower one for the same
attempt. Hours of earlier storms had not shown it.

**Cause.** An epoch that ends in order to move tiles, or to give up an attempt, cuts short the fiber that commits the checkpoint, and then
saves the record. If etcd had applied the commit, that save put the coordinator's older `checkpoint_step` over it. The log itself was
whole, and the next epoch reads the log, so no work was lost; the number that clients saw was wrong until the next commit.

**How we knew.** The storm's record was gone, so the cause came from reading. The simulation's auditor asked only that the reported
checkpoint is not *past* the log. Made to ask for equality, it failed at least 20 of 300 seeds of one scenario, and none after the fix.

**Options.**
- *Let the commit finish before the epoch ends.* A commit that times out has the same effect.
- *Report the greater of the two.* It is wrong for a new attempt, so it needs a special case.
- **Only a write to the log sets the number,** in the same transaction; a plain save keeps what is stored.

**Wrong guess.** That the worker that answered, which had just been wiped, had served a stale record. A status is read through the voters' log.
