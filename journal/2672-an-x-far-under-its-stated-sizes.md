# An x far under its stated sizes can be mostly error

**Found by** an independent check of the clients: with overstated `--scales`, x was 129% off, with a warning. It stays open.

**Cause.** The verdict measures each unknown in its stated size.

**Why no verdict serves it.** Take a dam in SI units, with tractions stated as 10¹⁰, and float32 loads. Tractions of 1 change those loads by far less than their rounding, so within their errors the job has the numbers of a patch test, whose tractions are 0.
That test is sound, its sizes are right, and `--scales` exists to solve it. To refuse by x's own largest entry would refuse it too. The estimate and the warning go by that entry.

**Test.** `StatedScales.IsExpectedToFailToRefuseAnXThatIsFarUnderThem`.
