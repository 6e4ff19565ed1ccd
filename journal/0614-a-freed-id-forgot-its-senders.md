# Bug 14: an id that came free forgot that its senders stayed

Found by the review of 0cc5034.

**How it showed.** A provisional job lost its input, and its id came free. A commit that came before the new run's senders then took the old matrix.

**Cause.** Freeing the id dropped `senders_stay`, and left the old parts where a commit would find them.

**Fix.** The mark is kept, and the id begins a new generation, in which nothing older counts. [Entry 0612](0612-a-commit-says-which-numbers-it-means.md) has the mechanism and its cost.

**Tests.** `declarations_test.cpp`.
