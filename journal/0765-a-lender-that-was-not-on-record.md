# A matrix was shared before its job was on record

Found by a tester of the core, by reading. It was not shown on a real cluster.

**How it could show.** A load case is acknowledged on the matrix of a job whose own acknowledgement no client has heard of. The voters are lost, and `recover` finds only the load case.
The other id is free, and a commit of new data under it erases the shared parts as strays.

**Cause.** A job is put on record when a client is told of it, or by the coordinator's next round. Sharing its matrix did neither.

**Fix.** It does now. **Cost:** none, unless the record is still to be written.

**Test.** `ALoadCase.IsOpenedOnlyOnceTheJobWhoseMatrixItSharesIsOnRecord`.
