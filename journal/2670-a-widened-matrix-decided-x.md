# A matrix that had gone through float32 could decide x

**Found by** an independent check of the clients. Saved by `np.savetxt` or as float64, an ill-conditioned float32 A got an x five times its size off.

**Cause.** Rounding that only A's digits showed counted for floating bodies alone.

**Fix.** Where such errors may change x by a tenth, sixteen columns are looked at. If they fill float32, δA·x is judged as rounded loads are, with twice their margin.

**What failed.** Three standard deviations once let an x through that was 11% off. Exact penalties that were added later counted as rounded. No row now counts for over 100 times the usual ones.

**Left.** A binary matrix of short decimals has the bits of an exact one, and many sound models have such numbers. So has a float32 one with under eight different long numbers.

**Tests.** `RoundedNumbers.OfAMatrixThatWentThroughFloat32AreRefusedOnlyIfTheyDecideX`, and `RoundedMatrix.IsExpectedToFailToBeToldFromExactDecimals`.

**Cost.** One pass for a model, or a matrix of short numbers, whose norms allow errors to grow a million times. If it is float32's, a second one, twelve solves and some passes. It was not timed.
