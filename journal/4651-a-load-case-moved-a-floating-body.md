# A load case moved a floating body

**Found by** an independent test of load cases.
**How it showed.** Of two bodies, one floats but for noise. A load on the other was solved. A later load on both got an x, which a job of its own is refused.
**Cause.** The columns' sums are fetched only if x needs many digits, and only the search that makes the certificate asked. The certificate did not say that the look had been skipped.
The same gap dropped the warning that short numbers may be a print.
**Fix.** The certificate says up to how many digits the body is known to be held, and from how many x gets a warning. A search whose x needs more starts again without it, and is then the same code on the same input as a fresh job.
*Looking whenever the condition is large* would need no such field. But by 3110's figures it would cost every large `dam` two passes, so it was not built.
**Test.** `Certificate.FromALoadThatLeavesAFloatingBodyAloneDoesNotLetAnotherMoveIt`, `Certificate.KeepsTheWarningAboutNumbersThatMayBeAPrint`.
**Cost.** Such a load is refined twice. Later batches and held solves inherit the closer look; another load case does not, since it reads the first job's record. This was not timed.
