# Narrower tiles were tried where nothing had grown

**Found by** the simulation, in seed 17562041 of `*SixDigits` at 2d9b0fdc.

**How it showed.** Two jobs on a Hilbert matrix, held to the low-rank method, were still at work 600 s after the last fault. The first took 445 s to fail.

**Cause.** After exact FP32 tiles had failed, the ladder always tried narrower ones. That is its dearest rung, 152 s here, and gives only other pivots.

**Fix.** That rung is left out if no element grew beyond 8, from scaled entries of up to 2. With this on 2d9b0fdc, the two jobs end after 296 s and 580 s.

**Test.** `LowRankLadder.TriesNarrowerTilesAfterAllDigitsOnlyIfElementsGrew`.

**Cost.** A job with `--method low-rank` that other rounding would have carried just over the line now fails, and is told to allow the dense method. Three attempts are left.
