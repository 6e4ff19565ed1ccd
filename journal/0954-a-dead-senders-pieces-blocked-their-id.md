# A dead sender's pieces blocked their own id

An independent tester found it on a real cluster whose disks held 4.4 matrices, for a job that takes 3.5.

**How it showed.** A program flushed 15/16 of its columns and died. The same id was submitted again, as a file or through the library, with the same numbers or with others.
It waited for disk space for ever, on an idle cluster.

**Cause.** The old pieces have the upload's id and shape, so they were kept as its own. An upload [starts afresh](0635-uploads-deadlock-on-disk-room.md) when more is stored under its id than it claimed,
but only its parts were counted. [0996](0996-waiting-pieces-stood-in-the-way.md) covers pieces of another shape, or of an upload without a claim.

**Fix.** Pieces count too. Since their senders may be unable to repeat them, a stalled upload starts afresh for their sake only if all of this holds:

- Its parts and pieces together take more than it claimed.
- Over an eighth of the matrix was sent twice: two workers each have more entries of a part than it lacks. Bytes would not tell, since small pieces are mostly headers.
- No other upload holds room, and no job is going to end.

So pieces that were sent once are no reason to start afresh.

**Tests.** The four `AbandonedPieces.MakeWayFor…` fail without the fix. The others of `AbandonedPieces` hold what must not change.

**The case again.** Both files are acknowledged after 50 s. Through the library, the commit names the gaps after 50 to 70 s, and the job is acknowledged 5 s later, when the same handle has put its matrix again.

**What an independent attack found.** The first version took an honest upload's pieces for repeated ones, and dropped them, in two cases: when a restart had brought released pieces back beside their parts, and when
a part's put had failed half way. Now a stored part accounts for its pieces if it is declared, or they cover it. `AndThoseThatARestartFindsBesideTheirOwnParts` and `AndThoseWhosePartsFitOnlyOnSomeDisks` fail with that version.

**Cost.** The workers cannot tell the earlier sender's pieces from the later one's, so both go. On such disks a program that is run again has to put its blocks once more, and so has
one whose own blocks overlap that much. `Leftovers` has one more field, and a worker that is assembling lists its pieces too. A stalled upload in pieces that is alone asks every worker about them, every 20 s.

**What is open.** With five of eight disks nearly full, an honest upload still lost its pieces and parts in one of three runs on real processes. Its store had grown to 4.1 matrices, so the likely cause is the older rule
that an upload which stores more than it claimed starts afresh: parts that avoid the full disks need more parity. That is not confirmed, and no fix was tried.
`AbandonedPieces.AndThoseWhosePartsTakeMoreThanWasClaimedOnUnevenDisks` is expected to fail.
