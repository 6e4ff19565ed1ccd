# The error estimate was under the entries' own error

[1648](1648-the-smaller-known-issues.md) left seed 2000571: in float32, an error of 1.5·10⁻⁸ with an estimate of 1.8·10⁻¹⁴.

**Cause.** The estimate follows one row of the inverse, and with units over forty orders it can pick one that little moves.

**Fix.** If all entries are off alike, x is off by as much. So the estimate is never under their error. Trying random shares for FP32 factors too, as rough ones do, changed nothing.

**Test.** `Verdict.EstimatesTheErrorInSinglePrecisionThoughTheUnitsSpanFortyOrders`. In seeds 2,000,001 to 2,002,000, all in float32, no error is over 0.76 times its estimate. It remains an estimate, and costs nothing more.
