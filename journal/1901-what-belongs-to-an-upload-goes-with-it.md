# What belongs to an upload goes with it

Independent checks of groups, shares and generations found three faces of one mistake. Other numbers under an id took an abandoned upload's group, so `delete --group` deleted them.
They took its shares, so a reader fetched their x. And a share that was made during an upload was gone once the voters had lost their disks.

**Cause.** Label, group and readers lived on the job, which is bound to nothing before the commit. The record of shares named its job by the time of creation, which a sender that comes back changes. `unbind` dropped the readers.

**Fix.** An upload has its own label and group, and the job shows its last upload's. A commit that states them, even as empty, decides.
A share is for a *subject*, which stands for the numbers: [`readers.hpp`](../src/control/jobs/readers.hpp). A founding that finds the shares of a lost upload enters a job without uploads, which keeps them until it expires.
Records are never collected, so at first every founding brought expired uploads back. An expiry now ends the shares on record first.

**What stands for numbers that nobody has seen yet?**

- The upload's number does not outlive the voters.
- The private run's name is made of the first row and the shape, so a changed last row, or another b, would inherit.
- A digest of A costs a pass over it before the first byte is sent.
- Chosen: the client states an *origin*. The command line makes it of its files' names, inodes, sizes and times of change. The libraries, and a pipe, draw one for each call, so in doubt a share is not inherited.
  An issued run is its own origin. For plain HTTP, which states none, it is the run and the shape, and a commit that finds parts of other numbers takes no readers.

**Tests.** `test_rival_uploads.py`.

**Cost.** The commit of a job that was shared during its upload writes one more record. A library call that is repeated without an issued run has to be shared again.
An HTTP client that opens the same name and shape again, after storing nothing that differs, cannot be told from a repetition, and keeps the share.
