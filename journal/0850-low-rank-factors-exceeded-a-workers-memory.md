# Low-rank factors exceeded a worker's memory

Found by an independent tester.

**How it showed.** With no fault, an admitted job with `--method low-rank` (n = 14,000, tiles of rank 240) got five of seven workers of 625 MiB killed for memory.
By reading, a job that cannot go dense also failed for good if its factors overflowed only because a minority was down.

**Cause.** A worker compared only the factors that it had counted with three quarters of its memory, and only when it was polled. The process takes 130 to 360 MiB more.
Rows that were being gathered and tiles that were being fetched were not checked at all.

**Fix.** A worker asks for room before it gathers rows, fetches tiles or panels, or begins a task, and does none of these once it has none. Beside the count, it measures its process:
a tenth of the memory, from 40 to 192 MiB, stays free. Subtracting the fixed working memory instead refused jobs that fit.
A job that cannot go dense is set aside if workers were down or draining. Faults leave the shares uneven, so after any it also gets a second attempt.

**Tests.** `TightCluster.LowRankFactorsThatFillTheProcessWhileAMinorityIsDownWaitForIt` and `LowRankLadder.BeginsOnceMoreIfAFaultMayBeWhyTheFactorsOutgrewTheMemory`.
The first fails without the measure of the process, and also without the wait for workers. The second fails without the second attempt.
In the tester's case no worker dies, and the job fails with `out_of_memory`.

**Cost.** A job that is too large even for all workers waits, and does not fail, until those that are down are back or removed.

**What it left.** With `auto`, the dense attempt that followed still got workers killed: see [0854](0854-a-dense-attempt-ran-beside-its-parity.md). [0855](0855-freed-buffers-counted-as-used.md) refines the measure.
