# A half-cut worker that had lost its name stayed out for good

**Found by** a reader of the fix of [0636](0636-a-half-cut-site-stops-everybody.md).

**How it showed.** While a worker was half cut, another took its name. That one was stopped, and the links returned, but the worker never joined again.

**Cause.** A half-cut worker does not join, and one that had not joined did not probe its links.

**Fix.** A half-cut worker probes them in any case.

**Test.** `TwoWorkersWithOneName.OneThatLostItWhileHalfCutRejoinsWhenItsLinksReturn`, which fails without the fix.

**Cost.** None.
