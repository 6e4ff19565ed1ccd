# A full coordinator took soft motions for free ones

**Found by** an independent test of the ledger of memory: `springs-1e-10` of order 6,000, coded, with 200 loads on three workers of 560 MB. There was no fault.

**How it showed.** In two runs of four, the FP64 rung ended as `ill_conditioned`, with "the model may be free to move", and the job went dense. A job that is too large for that would have failed. Order 4,100 with 8 loads on two workers of 450 MB showed it too, where 42adf2db solved it in one batch.

**Cause.** Refinement's room is what the worker's factors and fine copies leave, whichever job they belong to. With none left, each batch was one load, with nine directions. Those do not hold a body's soft motions. The first batch passed, since its probes bring room for three more loads. Later ones took three or four times as many solves, and one of them stalled. So a shortage reached the verdict without ever being called one ([4840](4840-a-failure-has-a-type.md)).

**Fix.** On the FP64 rung a batch has the room of at least eight loads, which is one group of shared directions, within the sixth of the memory that all batches have. It is charged to the ledger, so caches give way. The smaller case is now solved on that rung with 8 loads and with 20, in 33 or 34 solves a batch, where one load had taken 89 to 131.

We did not try whether the FP32 rungs can fall short in the same way.

**Test.** `Batches.OnTheFp64RungKeepDirectionsForSoftMotionsOnAWorkerWithNothingToSpare`. On real workers the case depends on the size of the process, so it is not a regular test.
