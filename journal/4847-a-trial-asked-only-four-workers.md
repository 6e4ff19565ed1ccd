# A model failed because the four workers that tried it were slow

**Found by** a unit test that was marked as expected to fail: one worker at each of four sites runs out of CPU time, and the other four do not.

**Cause.** The commit blamed the program once all of the four workers that it asks had run out of time. A running job blames it only when most workers have.

**Fix.** After those four, further workers are asked side by side, until they make a majority. A model that really hangs now takes one more CPU limit to fail, on half of the workers.

**Test.** `Computed.ATrialLooksBeyondTheFourSlowWorkersThatItAsksFirst`.

**Still open.** Workers that are slow only while they compress fail the job, since the referee cannot repeat that work to tell them from a program that hangs there. Its test is still expected to fail.
