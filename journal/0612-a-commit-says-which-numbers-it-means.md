# A commit says which numbers it means

**How it showed.** Four ways to exit 0 with the x of another matrix. A commit without digests succeeded on a rival's job with the same b (bug 12), filled gaps with an abandoned submission's rows (13),
took the old matrix of an id that had come free (14), and took a stale part for a piece whose two holders were down (15).

**Cause.** Such a commit meant whatever could be found under the id at that moment. Nothing recorded what the senders had meant, so the evidence went with the data.

**Fix.** Senders [declare](../docs/layouts.md#which-numbers-a-commit-means) what they have sent when they finish, in blocks that outlive any minority, and a commit without digests means exactly that.

| | |
|---|---|
| 12 | On a job that has been committed, the declared digests are compared with the job's. A whole submission declares nothing. The command line and the C library keep the digests that they first saw through all retries, and C and Python compare the parts that they sent themselves |
| 13 | What a submission or a sender leaves when it breaks off is not declared, and counts as a gap. Repeating the same rows declares them, and sends nothing twice |
| 14 | A freed or expired id begins a new generation, in which old declarations and pieces do not count. It also remembers that its senders stay |
| 15 | A lost part is still declared. A piece is compared only later, so if older numbers may exist (its part is stored, or its usual holders are or were passed over), the job's record names its two holders and their disks first. If neither answers the commit, a new generation begins. So too if declared pieces were never compared with a part that came whole after them |

Comparing each piece on arrival was the other way for 15. It reads a 16 MB part for a piece of 1 kB, and misses older pieces whose holders are down.

**What no protocol can tell.** Run 1 uploads the top half, which exits 0, and is given up. Run 2, with other numbers, uploads only the bottom half, and commits. The service gets `upload` (top), `upload` (bottom), `commit`:
the very requests of one honest run on two machines, whose senders have exited too and share nothing but the id. Whatever accepts the one accepts the other. To be safe, give each matrix a new id, or use `--stay`,
with which only living senders count. A sender that was refused with 4 has handed over nothing, and a `commit` that ignores this is a repetition of the first.
Over plain HTTP a request is its own finished sender, unless it says `declare=0`. An upload that an earlier release began has no declarations, and is committed as before.

**Bug 55.** A C or Fortran handle that has sent every part whole now takes over an abandoned id, as `submit` does. One that sends pieces, and senders that stay, still get 4 where other numbers are stored:
their commit names no digests, and there is evidence of two matrices.

**Tests.** `declarations_test.cpp`; six new cases in `pieces_test.cpp`; in `test_layouts.py`, rivals and broken-off uploads against the command line, Python, C by rows and by columns, and HTTP.
The simulation saw none of it because its clients always named their digests, and never sent pieces. `*WithoutDigests` now commits without them, beside rivals and abandoned submissions with the same b.
With the fix taken out, all but the tests of honest use fail. Pieces are still left to `pieces_test.cpp`, which runs in the same simulated world.

**Cost.** One small block for each sender, for each assembled part, and for each plain HTTP request; the commit reads them all. A `commit` that is repeated on a job of `submit`, or of an earlier release, is exit 4.
If both holders of such doubtful pieces are away, all of A must be sent again. Not measured at full size.
Formats: three fields in the job's record, the bucket `declared`, the generation in the names of piece files, the file `pieces-number`, and the route `declare`.
