# A doubt ended while half of the workers were unheard

**Replaced in part:** [3201](3201-no-import-gives-access.md) deletes the counting that ended a suspension. No import gives access.

**Found by** an independent check of [2956](2956-retired-workers-ended-a-doubt.md).

**How it showed.** Of four workers in sites of 2, 1 and 1, two confirmed an admin's removal. A third was forced to recover, the fourth was imported, and that admin's token worked again.

**Cause.** Where one site has half of the workers, a founding may do without that half. The doubt took any half for as harmless, though half at two sites can confirm.

**Fix.** Only a minority is harmless, as the runbook says.

**Left.** A doubt that an earlier release began keeps its bound.

**Tests.** `Imports.EndNoSuspensionWhileHalf*`.

**Cost.** A suspension also lasts while the unheard are just that one site.
