# Two earlier calls are other jobs after the upgrade

**Found by** an independent check of [2676](2676-an-earlier-octave-call-could-not-be-repeated.md). An Octave load case with a single b is a conflict under its earlier id. A sweep whose b is rounded text solves every parameter again.

**Cause.** The entries' error is part of a job's input, and both now state another one. The earlier Octave client took a single b for a rounding of A, and text loads counted as exact.

**Not changed.** Each earlier x was judged for other errors, so it must not pass for the new job's. The changelog named only a part of this, and now names both. There is no test.
