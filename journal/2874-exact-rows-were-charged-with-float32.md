# Exact rows were charged with other rows' float32

**Found by** an independent check of [2852](2852-float32-in-disguise.md), which caused it. An exact, ill-conditioned block beside harmless float32 rows was refused.

**Cause.** If a third of the numbers were float32's, every row got their errors.

**Fix.** A row gets none if under a fifth of its sampled entries are near a float32. A sparse row with fewer than two in the sample still does.

**Test.** `ExactNumbers.OfSomeRowsAreNotChargedWithTheFloat32OfOthers`. It costs no solve or pass.
