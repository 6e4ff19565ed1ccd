# A frozen worker carried out an abandoned request

**Found by** an independent tester of the operator's tools.

**How it showed.** `delete ID` said that there was no such job, `solve --id ID` succeeded, a frozen worker woke, and the job was deleted.
In the same way an `unshare` and a demotion were undone.

**Cause.** A client gives a silent worker up and repeats the request elsewhere. The first copy stayed in that worker's socket or fiber,
and was applied to whatever the worker read on waking.

**Fix.**

- A worker looks whether the client has hung up, between its read and its conditional write. A client hangs up before it repeats. So either
  the check fails, or the write's condition is older than the repetition. That covers cancel, delete, shares, users, tokens, drain, the removal of
  a worker, and an upload that takes over another. A recovery is checked once, at its start.
- Clients reset a connection that they give up, so their kernel does not deliver the request after a cut has healed.
- A hang-up may never arrive. So every client's cancel and delete name the job by its `created_at_s`, or name none, and any other job is left alone.
  The clients ask with `?identify=1`, since a status may have to be put on record, and full disks must not prevent a deletion.

Commits and parts are not checked. A commit is to go on when its client dies, and it cannot replace an acknowledged job.

A change of a share, a user or a worker [names its version](0920-a-change-names-its-version.md), for when the whole machine is suspended and the hang-up never arrives.

**Tests.** `LateRequests` in the node's unit tests, and `tests/cluster/test_late_requests.py`.

**Cost.** One more request for each cancel and delete. A client that closes its connection for writing before the reply gets 503 from the routes above.
