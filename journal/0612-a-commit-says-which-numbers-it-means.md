# A commit says which numbers it means

**How it showed.** Four ways to exit 0 with the x of another matrix. A commit without digests succeeded on a rival's job with the same b (bug 12), filled gaps with an abandoned submission's rows (13),
took the old matrix of an id that had come free (14), and took a stale part for a piece whose two holders were down (15).

**Cause.** Such a commit meant whatever could be found under the id at that moment. Nothing recorded what the senders had meant, so the evidence went with the data.

**Fix.** Senders [declare](../docs/submitting.md#a-matrix-from-many-machines) what they have sent when they finish, in blocks that outlive any minority, and a commit without digests means exactly that.

| | |
|---|---|
| 12 | On a job that has been committed, the declared digests are compared with the job's. A whole submission declares nothing. The command line and the C library keep the digests that they first saw through all retries, and C and Python compare the parts that they sent themselves |
| 13 | What a submission or a sender leaves when it breaks off is not declared, and counts as a gap. Repeating the same rows declares them, and sends nothing twice |
| 14 | A freed or expired id begins a new generation, in which old declarations and pieces do not count. It also remembers that its senders stay |
| 15 | A lost part is still declared, and so is a lost piece, by its place and digest. It is cut out of the stored part again and compared |

**What no protocol can tell.** Run 1 uploads the top half, which exits 0, and is given up. Run 2, with other numbers, uploads only the bottom half, and commits. The service gets `upload` (top), `upload` (bottom), `commit`:
the very requests of one honest run on two machines, whose senders have exited too and share nothing but the id. Whatever accepts the one accepts the other. To be safe, give each matrix a new id, or use `--stay`,
with which only living senders count.
Over plain HTTP a request is its own finished sender, unless it says `declare=0`. An upload that an earlier release began has no declarations, and is committed as before.

**Bug 55.** A C or Fortran handle that has sent every part whole now takes over an abandoned id, as `submit` does. So does [one that has sent it in pieces](0780-a-whole-matrix-in-pieces-takes-an-id.md).
Several senders get 4 where other numbers are stored: their commit names no digests, and there is evidence of two matrices.

**Tests.** `declarations_test.cpp`; six new cases in `pieces_test.cpp`; in `test_layouts.py`, rivals and broken-off uploads against the command line, Python, C by rows and by columns, and HTTP.
The simulation saw none of it because its clients always named their digests, and never sent pieces. `*WithoutDigests` now commits without them, beside rivals and abandoned submissions with the same b.
With the fix taken out, all but the tests of honest use fail. Pieces are still left to `pieces_test.cpp`, which runs in the same simulated world.

**Cost.** One small block for each sender, for each assembled part, and for each plain HTTP request; the commit reads them all. A `commit` that is repeated on a job of `submit`, or of an earlier release, is exit 4.
Not measured at full size.
Formats: three fields in the job's record, the bucket `declared`, the generation in the names of piece files, and the route `declare`.

## What an independent attack found

Five more ways to exit 0 with the x of other numbers. Each test failed before its fix.

| How | Test |
|---|---|
| Pieces were declared by their *count* of entries. Shares that overlap, or are sent twice, so made up for rows that only an unfinished sender had left. No fault is needed | `OverlapsDoNotMakeUpFor…`, `test_a_share_that_is_sent_twice…` |
| Declared pieces were lost with both holders, and a rival's came *afterwards* and took their place | `NorDoARivalsThatComeAfterTheyWereLost` |
| An `upload` of other numbers was refused, since the job had been committed, and the `commit` after it succeeded. The service had been shown two matrices, and forgot it | `test_a_commit_after_a_refused_upload…`, `test_nor_is_a_commit_after…` |
| A rival's rows came between `assemble` and `commit`. That was missed if they were pieces at holders that were on record already, or once the cache had dropped the declarations | `ARivalsThatComeBetween…`, `NorOnceTheCacheHasDroppedThem` |
| A C handle or a Python client had sent pieces, the upload expired, and a rival filled the id. The commit was held only to the caller's *whole* parts. It now declares its pieces again | `test_a_caller_holds_its_commit_to_its_own_pieces…` |

**Fix.** A declaration now has each piece's header: its place and its digest. Gaps are found by place, and a piece that no worker has compared with its part is compared at the commit.
That replaces the first fix of 15, which kept the holders of doubtful pieces in the job's record and had all of A sent again if they were away. Three of its tests now expect a conflict
where they expected a gap, since two matrices were declared. A sender that is refused declares its share too, and other numbers mark the job's record as `contested`.

**Cost.** 88 bytes for each piece, in the sender's memory and in the store, and 24 in the memory of the worker that commits. The declarations are read once more after a commit.
A refused `upload` reads its rows. If it comes after the cache has dropped the matrix, a repeated `commit` is exit 4 even for the same numbers. A plain HTTP request reads the job's record twice more.
Pieces that are declared under a committed id are compared with the stored parts, so each such sender has a worker read every part that it touches: in a block-cyclic layout, all of A.

The argument about a run that has finished holds: the two histories are the same requests. `--stay` is a way out only without `--only-missing`, which says to trust such rows.
Nor can `farsolve commit` know that the upload it means has expired, if another has been finished under the id since: the service has kept nothing of the first.
