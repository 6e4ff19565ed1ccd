# A worker that was kept out admitted its own tokens

**Found by** an independent check of the operator's tools.

**How it showed.** A worker of an undone upgrade served the cluster's audit log to an admin whom only that history had.

**Cause.** It took the voters' revocations, and kept the tokens that they lack.

**Fix.** While its disk is kept out, it admits only tokens that the voters have too, with the rights that they give.

**Tests.** `ReturningWorkers.ThatAreKeptOutAdmitNoToken*`.

**Cost.** None.
