# One slow worker failed a sound model

**Found by** reading, beside [2604](2604-a-small-worker-failed-a-sound-model.md). In a unit test, each of eight workers failed the job alone by reaching the limit on CPU time.

**Cause.** That limit convicted the program on one worker's word, though the time depends on the machine.

**Fix.** It takes a second worker, at the trial, for b and during the job. The first is left out. So is a kind of processor whose trial runs out of time while another's does not.

**Tests.** `...TooSlowForTheCpuLimitIsLeftOut` and `AModelThatHangsEverywhereFails`, in `computed_test.cpp`.

**Cost.** A model that hangs can take twice the limit to fail.

**Left.** Two slow workers with the same kind of processor as the fast ones still convict it.
