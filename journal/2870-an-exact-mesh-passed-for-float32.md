# An exact beam on a regular mesh passed for float32

**Found by** an independent check of [2852](2852-float32-in-disguise.md), which caused it. Exact beams, chains with typed penalties, and whole numbers over a divisor were refused.

**Cause.** Each different double had a vote. One typed number with a mesh's noise, or a penalty plus small springs, gave dozens for one float32. And whole numbers of about 24 bits fill one.

**Fix.** A float32 has one vote, and eight different mantissas are needed. Short decimals have none even with noise. A common factor counts only if the last bit varies at more than one exponent.

**Both rates,** of the search alone, on samples of entries.

| taken for float32 | before | now |
|---|---|---|
| exact bars and beams with polynomial sections | 146 of 3,000 | 5 |
| typed penalties | 601 of 1,500 | 0 |
| whole numbers times a factor | 80 of 1,500 | 0 |
| float32 over several exponents, times a factor or printed | 1,196 of 1,200 | 1,196 |
| float32 between 1 and 1.3, times a factor | 200 of 200 | 46 |

**Cost.** The last line. Those have the bits of whole numbers times a factor.

**Tests.** `ExactNumbers.OfABeamOnARegularMeshAreSolved`, `OfAChainWithTypedPenaltiesAreSolved` and `OfAPolynomialOnAGridAreNotTakenForFloat32`.
