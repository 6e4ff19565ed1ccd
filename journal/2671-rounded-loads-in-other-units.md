# Rounded loads passed for exact after a change of units

**Found by** an independent check of the clients: times 1,000, they gave an x 150 times its size off.

**Cause.** The product has all its digits back, or noise in its last bit. Only the matrix was searched for a common factor.

**Fix.** The loads are too, and are judged without it. Those that follow a polynomial count as exact, as ramps do.

**Left.** Whole numbers have the bits of exact loads. A few dozen loads, or over about eight digits, may not show a factor that is no power of ten.

On fresh seeds, 1 of 900 that must be refused was solved, and none of 1,300 sound ones was refused.

**Tests.** `RoundedNumbers.OfLoadsInOtherUnitsAreRefusedOnlyIfTheyDecideX`, and `RoundedLoads.IsExpectedToFailToBeToldFromWholeOnes`.

**Cost.** Exact loads that are long multiples of one number are now judged as short decimals already were.
