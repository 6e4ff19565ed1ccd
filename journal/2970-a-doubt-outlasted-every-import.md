# A doubt outlasted the import of every member

**Replaced in part:** [3201](3201-no-import-gives-access.md) deletes the counting that ended a suspension. No import gives access.

**Found by** an independent check of [2956](2956-retired-workers-ended-a-doubt.md), which caused it.

**How it showed.** The survivor of a forced recovery had missed the retirement of two workers of five. Both other members were imported, and the tokens stayed suspended.

**Cause.** The retired workers counted as unheard, against the bound of a roster without them.

**Fix.** Once enough members of that roster are in, the retired ones that are unheard count on both sides.

**Left.** A bound is never raised again. So if a first import brings too few members, the suspension can still outlast the others', until the tokens are renewed.

**Test.** `Imports.OfEveryMemberEnd*`.

**Cost.** None.
