# A cantilever's round data passed for a coarse print

**Found by** an independent check of the verdicts. A clamped beam with entries such as 6·10¹² and 3·10¹¹ was refused as "rounded by 2e-01".

**Cause.** They pass for prints of one or two digits, and the sums of the moments' rows for their errors.

**Fix.** Errors over 0.3% are not believed if the body is n² times softer than they would leave it, and no motion stands farther apart than a cantilever's does.

**What failed.** Applying that only to the forces' last digits, which left 31 of the 37 below.

**Both rates.** Of 210 round cantilevers, 37 were refused, and 4 still are. `ShortNumbers.*` gave the same counts on 20 fresh draws of each of 68 families. Of 480 beams on a pin, printed with one to four digits, 371 were solved before and 372 are now: [short decimals in a binary A](2670-a-widened-matrix-decided-x.md) count as exact.

**Left.** Those 4, and Hilbert's matrix of order 7 times 9.81. A later check found two stepped beams with round data among about 400 exact systems, one of them simply supported. 6eb1987f solves both.

**Tests.** `ExactNumbers.OfACantileverWithRoundDataAreSolved`, and the expected failure in `RoundCantilever`. It costs no solve or pass.
