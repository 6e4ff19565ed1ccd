# Freed buffers counted as used, and panels under way did not

Found by tracing the workers' memory in the case of [0854](0854-a-dense-attempt-ran-beside-its-parity.md).

**How it showed.** The measure of [0850](0850-low-rank-factors-exceeded-a-workers-memory.md) varied by chance, and a job that fits came within 21 MiB of the limit. In one run of the tester's case it also stopped too late:
the steps ceased, but a worker grew by the whole reserve of 75 MiB, and was killed.

**Cause.** The pool keeps up to 64 MiB of freed buffers, which `malloc_trim` does not reach. They went from 1 to 64 MiB within a second.
And, by reading, a step that is under way is unpacked, relayed, encoded and given parity without asking for room.

**Fix.** Before a worker concludes that it is full, it gives the pool's idle pages back. Its reserve grows by six times its largest panel, up to a sixth of its memory.

**Test.** `Buffer.IdlePagesCanBeGivenBackWhileLiveOnesStay`. The larger reserve has no test of its own. With it, no worker of the tester's case passed 656 MiB by step 11, where one had been killed.

**Cost.** Factors with large panels are given up a little sooner.
