# A low-rank epoch goes on without a lost worker, and the factors stay in the store

**Problem.** Every crash ended the epoch of every job. On quiet machines that now cost only 1.1 s, since the survivors keep their columns. But a new epoch waits for all workers five times, which is ten seconds when they pause,
and a crash while the rows were gathered threw all of them away.

**A lost worker is a late one.** Panels, slabs and products were already asked of a second holder when the first is late, so nothing had to be added for one that never answers.
The coordinator only checks that every column and slab has a holder left, and that the team has its tiles. It records the recovery, and tells the others not to ask that worker.
A crash while factoring then cost nothing that we could measure: 21.6 s against 22.5 at 64,000 on 64 machines.
It keeps polling. A worker that was only out of reach is taken back in the same epoch; one that restarted has nothing to offer until the next.

We do not make a new twin for the one that is left. That would replay all its columns, which takes most of the remaining time, to guard against a second crash of one particular worker.

**The epoch still ends** if both twins are lost, if half of the workers are, if the coordinator is, before the team has its tiles, and for a transposed system, whose sums need every worker. So that this is cheap too:
- Gathered rows outlive the epoch, and only the missing ones are sent again.
- The links between workers are tested only after a silence. A refused connection has already shown that they work.

**A part whose two holders were both given up** used to end the epoch too, although one had usually restarted by then. In a burst of six with six crashes, that cost three jobs 6 to 10 s and their passes.
Now any worker fetches such a part from the store.

**Factors outlive a restart.** The checkpoint is already all of L and U, so a solved job keeps it as a cache, beside its matrix, with an index in its record. A load case takes the panels that are in no worker's memory from there.
If they were evicted, it factors afresh.

**Not built.** A new coordinator begins the refinement again, which costs up to 4 s at 64,000 and about 17 s at a worker's full load. Sending each product to a deputy would save that,
but costs every healthy job about a second, for a crash of one worker in 256 during a fifth of the job.

**A miss.** One load case on a stored 125,000 matrix took 9.7 s, but a hundred at once had not ended after 175 s. They go in batches of 25, one after another, and each of a batch's passes takes 8.5 s,
of which the workers multiply for 3.5 and the coordinator alone works for the rest. Batches are independent, so the remedy is to give each to another worker.
