# Rounded loads passed for exact after a change of units

**Found by** an independent check of the clients: times 1,000, they gave an x 150 times its size off.

**Cause.** The product has all its digits back, or noise in its last bit. Only the matrix was searched for a common factor.

**Fix.** The loads are too, and are judged without it. Those that follow a polynomial count as exact, as ramps do.

**Left.** Whole numbers have the bits of exact loads. A few dozen loads, or over about eight digits, may not show their factor.

**Tests.** `RoundedNumbers.OfLoadsInOtherUnitsAreRefusedOnlyIfTheyDecideX`, and `RoundedLoads.IsExpectedToFailToBeToldFromWholeOnes`.

**Cost.** Exact loads that are long multiples of one number are now judged as short decimals already were.
