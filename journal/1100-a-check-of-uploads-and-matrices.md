# An independent check of uploads and matrices

It read [the new upload](1030-each-run-has-an-upload-of-its-own.md) and the matrix's record, and ran the cases of earlier bugs with `--run` added.
Each find in the table has a test that failed before its fix. The choices were reasoned, and only the chosen ones were built.

| find | fix | not chosen, and why |
|---|---|---|
| A script with senders that stay, and no run, is started again with a changed A and the same id and b. Its `commit` is ahead of its senders, passes for a repetition, and `result` gives the old x | A commit without a run succeeds only if it has seen the job uploading. It still does its work first, so it can rescue a job | Marking the job when a late sender opens it. The commit can be ahead of that too. The price of the fix is that a true repetition is exit 4 |
| A run's name is used again with one corrected entry, and the two holders of that piece are down at the commit. x solved the earlier matrix | The part's home stores the contradicting piece as a second version of the part | Refusing the piece. A later commit would still take the earlier numbers. Comparing at each flush asks every worker, for every sender |
| A Python `Client` sends rows without a run, and a later upload of the same rows fails. Its commit took the earlier ones | The `Client` refuses to commit until their latest upload has succeeded | A new run after each failure. A repetition could not resume |
| A sender that had sent rows again forgot that its share was in the upload. With `--keep none` nothing was left to compare, so it was exit 4 | It remembers the upload's number, until it takes on new numbers | Keeping the matrix for the senders. One may be paused for any time |
| A solved job with scales kept its b for good, with no charge, and `farsolve cluster` did not count it | It is charged and counted with x | Dropping it with the matrix. A repetition of a load case needs the scales that it inherited |
| A load case whose `--keep` was refused stayed open for an hour, and held the matrix and a place in the quota | It expires at once, like one whose matrix is gone | |
| After `unshare`, a reader could test single entries of A, by comparing pieces with a load case of their own | Pieces are never compared with another user's matrix | |

**`p?getrs` rests on a cache, though `p?gesv` has overwritten A.** If the cache is gone it fails loudly, with INFO = N + 1 and NaNs. A pin by default would be safe for that program,
but ScaLAPACK has no call that frees factors. A loop of `p?gesv` would fill the disks, and even one pin for each program would outlive a crash, with 500 GB at the full size.
So `FARSOLVE_KEEP` states the time, and the default stays. A pin that is a lease, renewed while the program lives, would allow a better default.

**No find.** Uploads of several runs, a C handle, senders that stay, a pin on a deleted job's matrix, its charge and an `unshare` were taken through voters that were rolled back,
voters that were wiped, and a kill of every node.
The disks got their room back after ten runs under one id, cancelled, deleted and expired uploads with pieces, provisional jobs that were cancelled or deleted, expired pins, and a deletion while a worker was down.
