# LAPACK's own probe passed for a rounded load

**Found by** an independent check of the stand-ins. `?gesvx`, SciPy's `solve` and Octave's backslash refused a Laplacian.

**Cause.** The condition estimator ends with the load (−1)ⁱ·(1 + i/(n − 1)). [2671](2671-rounded-loads-in-other-units.md) took 1/(n − 1) for a last digit, and the signs hid the ramp.

**Fix.** A ramp with alternating signs is exact, as any other is.

**Test.** `ExactNumbers.OfTheLastLoadOfLapacksConditionEstimatorAreSolved`. It costs no solve or pass.
