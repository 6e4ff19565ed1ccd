# Protection is derived from the job table

**Problem.** `farsolve cluster` added up what the wardens had found on the disks. So it gave an all-clear for a matrix that nobody had surveyed yet,
and for blocks with no piece left. And it raised alarms for pieces that nobody needed. The last audit saw up to 4,665 "unreadable" blocks, and 13 at its end.

**Where those came from.** Each of these reproduces on the old code, with eight simulated workers:

| what the disks held | unreadable | for how long |
|---|---|---|
| an ended job's cache, surveyed by a warden that could not reach the job table, or had just started. It took "no answer" for "keep" | 24 to 28 of 33 | until the next survey: under 10 s after healing |
| an upload that was never committed, after more wipes than its parity covers | 18 | until the upload expires, an hour |
| one fragment of a put whose sender lost power, in a result's bucket | 1 | until the job is deleted |

A storm of 26 faults on 16 real workers, with a log line for each unreadable bucket, named 31. Thirty were of the first kind, and one was
a running job's matrix, for 17 s after a split. That explains the thousands. The storm ended with none, so **the 13 themselves were not reproduced,** and that run's
disks are gone. Only the last two kinds outlast healing, and that run had 18 power losses, which a local cluster cannot imitate. They are the likely
cause, and no acknowledged data is involved in either.

**Options.**
- *Filter the disks' list better.* It can never show a block of which nothing is left.
- *Each warden follows the job table.* Eight scans of the table for each question, and the store would have to know what a job is.
- **The asker reads the table's changes, and names the blocks to the wardens.** It sends about 100 bytes for a finished job. A matrix is named by
  its manifest, which the warden reads, so a rival upload's part cannot stand in for a lost one.

Waiting for the next patrol would leave a busy cluster "still counting" for ever, so a warden surveys what it has not seen at once, and the answer waits a second for that.
A survey that finds something wanting counts only if it began after the warden heard that the blocks must exist: otherwise it may have seen half an upload.
If live workers were silent in it, it is believed for two seconds, since a split can come and go with nobody listed as down.

A worker of an earlier release names no blocks. It gets the old sum, since an empty list would be a false all-clear in the middle of an upgrade.

**Left.** The seconds of [0328](0328-a-false-all-clear.md). Repair still covers uploads that are not acknowledged, which spares their clients sending again.
