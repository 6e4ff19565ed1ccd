# Bug 15: a stale part hid a lost piece

Found by the review of 0cc5034.

**How it showed.** New numbers were sent in pieces under an id that had an older whole part. Both holders of one piece were down at the commit, which then took the older part and exited 0.

**Cause.** The piece was the only evidence that the part was stale, and it was out of reach.

**Fix.** Where older numbers may exist, the job's record names a piece's holders before the piece is accepted, and the commit does not go on without one of them.
[Entry 0612](0612-a-commit-says-which-numbers-it-means.md) has the mechanism and its cost.

**Tests.** `pieces_test.cpp`.
