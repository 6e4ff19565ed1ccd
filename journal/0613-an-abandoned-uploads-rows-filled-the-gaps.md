# Bug 13: an abandoned upload's rows filled a commit's gaps

Found by the review of 0cc5034.

**How it showed.** After a submission broke off, other rows were uploaded under its id, but not all of them. `commit` exited 0 and solved the mixture.

**Cause.** A commit without digests took any part that was stored under the id.

**Fix.** It takes only what a sender that finished has declared, and names the rest as missing. [Entry 0612](0612-a-commit-says-which-numbers-it-means.md) has the mechanism, its cost, and the one mixture that no protocol can tell from honest use.

**Tests.** `declarations_test.cpp`, the broken-off uploads of `test_layouts.py`, and the simulation's `*WithoutDigests`.
