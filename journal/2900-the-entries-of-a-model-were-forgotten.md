# The entries of a model were forgotten with a job

**Known** from [2606](2606-an-unsteady-model-was-solved.md). If a row changed between jobs, a load case answered another matrix once the job that it named was deleted, or had never been solved.

**Cause.** The digest of the entries was in the `detail` of one job's attempt. It belongs to the matrix.

**Fix.** A key in etcd for each computed matrix, named for the checksum key that its load cases inherit. Whichever job or held solve first has an answer writes it if it is absent, before that answer leaves. All others must match it.
A solved job's record has a copy, and so has its tombstone, from which rebuilt voters get the key again. A load case on a solved job reads that copy, which it has at hand.

**Not chosen.** The model's record is one for all its parameters, and every commit writes it anew. A copy at the load case's commit misses a job that is solved later.

**Tests.** In `computed_test.cpp`: `…ThoughTheSolvedJobIsDeleted`, `TheLoadCasesOfAJobThatWasNeverSolved…` and `…OutliveTheVoters`.

**Cost.** One more write to etcd for the first solve of each computed matrix, and a key of about 80 bytes that stays, like a tombstone.

**Left.**

- No live worker has the first kind of processor. Take a program that calls `sin`, whose last bit differs on the new kind, and one that adds 0.1% to a row there. A checksum shows of both only that they differ, so a refusal would end every sound model's load cases at a change of hardware.
  Telling them apart takes the old entries or sums of them, and a tolerance, which a smaller change would pass. An expected failure shows it.
- An earlier release has kept no digest. The first solve after the upgrade makes one.

An independent check noted that the digest which a96f1fc7 kept in `detail` is not read. That commit was never released, so no stored job has one.
