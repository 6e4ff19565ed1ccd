# A request that had been refused was carried out later

Found by an independent tester, who attacked [0920](0920-a-change-names-its-version.md).

**How it showed.** A proxy held one copy of `share ID bob`, and another copy exited 5, since there was no such job. The job was then solved, the held copy arrived, and bob could read x.
So it went with a share for a user who was added later, and with the removal of a worker that was refused as live, and was stopped later.

**Cause.** A refusal wrote no mark, and whatever ended its reason changed no version.

**Fix.** A refusal replaces the mark before it is told, unless it is for the version itself. An id without a job gets no mark, or any user could fill etcd: instead, the version of a job's shares names the job's creation.
The client now knows a stale version by the refusal, and no longer by a changed version.

**Tests.** `LateRequests.AShareThatWasRefusedStaysSoOnceTheJobOrTheUserExists` and `ARefusalUsesTheVersionUpUnlessItWasForTheVersion`. Both fail without the fix.

**Cost.** Two more rounds among the voters for such a refusal, and a small key for each unknown name that an admin gives.
