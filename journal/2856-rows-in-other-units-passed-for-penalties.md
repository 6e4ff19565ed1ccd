# Rows in other units passed for exact penalties

**Found by** an independent check of [2670](2670-a-widened-matrix-decided-x.md). A float32 matrix whose weak part had far larger equations got an x up to 130% off.

**Cause.** No row's error counted for over 100 times the usual ones, since penalties are often added later, in float64.

**Fix.** That cap is lifted if the sampled large entries of those rows are float32's too.

**Test.** `RoundedNumbers.OfAFloat32MatrixInMixedUnitsAreRefusedOnlyIfTheyDecideX`. It costs no solve or pass.
