# Flushed rows go only when they expire, or by their owner's word

**The problem.** A sender of an issued run is told exit 0, and leaves. The promises say that its rows outlive the covered faults. Yet four paths took them with no fault at all:

| path | why it was there |
|---|---|
| a later run of the id met full disks, and after 20 s the other uploads were dropped | a job claims room for one matrix |
| the disks shrank, and the upload gave way | two stalled uploads would wait for each other |
| a larger shape had waited for an hour ([2972](2972-larger-shapes-waited-for-good.md)) | the run that waits keeps the job from expiring |
| a ninth run pushed out the oldest; found by reading for this fix | a job's record is bounded |

Each was a way out of a wait. But a wait costs time, and these cost data.

**The rule** is `control::is_flushed`: an upload of an issued run, one of whose senders may leave. It goes when it expires, when its run is ended (`cancel --run`), when the job is cancelled, or when another run is committed. Three things follow.

- **Its rows lie outside the room that another run claims.** They used to count as that run's own, so the newcomer was let in, filled the disks and stalled everybody. Now it waits at its opening, before it has changed the job.
- **Each run expires by itself,** which replaces 2972's rule. A run notes its use in the record, at most every 30 s and only beside another run. The worker that a newcomer asks counts the idle hour on its own clock, and starts afresh after a gap, since nobody can use a run during an outage.
- **The newcomer is told** which run is in its way, and the command that ends it.

A job is charged for one matrix, so a third run beside two flushed ones also waits if together they would exceed the owner's quota.

**Not chosen.** Expiring runs in the dispatcher, beside the jobs: it would read every job with two runs, for a case that matters only while somebody waits. Comparing the cluster's time with the last use: an outage of an hour would end every run.

**Tests.** `FlushedAndIdle.*` and `FlushedColumns.*`, and `test_cancel_with_a_run_drops_only_its_rows`. The test of 2972 keeps its times, and now looks for the run's end in place of the claim's mark.
Five tests of `AbandonedPieces` and `WaitingPieces` demanded that an issued run's pieces make way. They keep their assertions for private runs, and three new ones hold an issued run to the rule.
Two more had a rival let in beside pieces that left it no room, which showed that `room_of_pieces` still counted those as the rival's. The rival now waits in both.

**Cost.** A script that is started again on short disks waits for up to an hour, or ends its earlier run. Two flushed uploads on disks that have shrunk under both wait until one is cancelled or left alone. Not timed.
