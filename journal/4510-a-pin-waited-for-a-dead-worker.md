# A pin waited for a dead worker

**Found by** an independent test of caches.

**How it showed.** A cached matrix had one copy, and two of its workers died. `factor` was repeated with A at hand. It sent nothing, and was exit 3 for as long as they were down.

**Cause.** Parts that may be on a worker that is down are out of reach, and not lost. A pin asked for parts only if they were lost.

**Fix.** If the client can send them, the pin also asks for those that are out of reach. The matrix is not recorded as lost, so nothing is erased on that doubt.

**Test.** `PinAgain.TakesThePartsThatMayBeOnAWorkerThatIsDown`.

**Cost.** Parts are sent that a returning worker may still have.
