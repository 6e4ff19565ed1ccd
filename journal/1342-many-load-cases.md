# Many load cases: who carries b and x, and when the workers read

**Problem.** A hundred load cases at n = 250,000 are 200 MB, and five hundred 1 GB. The coordinator fetched b, sent it to the helpers, received x, and stored it with its parity: about six times those bytes through one link, mostly in a row.

| option | |
|---|---|
| workers hold ranges of rows, and the coordinator holds nothing | any lost worker loses rows of every solved column |
| the coordinator hands each block of x to a worker to store | saves the parity's bytes only |
| **others do the carrying, and the coordinator keeps its copy beside them** | chosen. Faults are handled as before, and if any step fails the coordinator does it itself |

Workers read the blocks of b and hand each helper its columns. Helpers keep their x, and other workers gather the blocks of the result from them. The coordinator fetches b meanwhile, and its checksum shows that the gate saw that b.
It compares the stored digests with those of its own x. What is left in a row is x's way to it, once. Solved batches are saved behind the helpers, which wait only once twice the usual work is unsaved.

**Helpers no longer wait for the probe.** They need the certificate only to judge, so they refine first. They begin once the coordinator has its memory, or two jobs' helpers could each hold what the other's coordinator waits for.
Transposed jobs have helpers too, a quarter as many, since each reader holds sums for all rows.

A hundred load cases of `dam` 16,000 on eight local workers, with no fine copy, refined for 2.8 to 3.3 s, against 4.9 and 6.0. The workers' CPU fell only from 20 s to 18, so most of that is four helpers in place of two. These were a few runs on a busy machine.

## Passes that came one by one

With the fine copy, a hundred load cases on 256 machines refined for **109 s**, where 80 had been usual. We had guessed that [shared reads](0550-helpers-and-shared-reads.md) would gather the passes, as they did when every step had one.
But the 34 helpers drifted apart, and their passes were spread over 70 s, so a worker was nearly always scanning for a few columns. Solves and products queued behind that. Late readers' parts were asked of the other copies, for each helper separately: a worker served 240 requests for about 70 passes.

Now a reader waits for all helpers, or for three times as long as a read takes, in each batch's first two passes. There are about 20 batches, since each product with the copy reads a whole patch whatever its width.

## The other copies made it worse

On one quiet machine, with 16 workers and `dam` 48,000 on its disk, a hundred load cases then took **46 s** (45 to 50), against 35 (33 to 36) before all of this. 28 s were in three passes, whose arithmetic is about 4.
On 256 machines they took 97 s by the client's clock.

At n = 19,000 with as many helpers, readers that waited for company, or worked for other helpers, counted as late. Every helper then asked the other copies, which are not in the page cache.
A helper's reader is now late only after four times the median. In one run each, the workers read 2.2 matrices and not 4.8, took 7 MB from disk and not 461, and refined for 3.4 s and not 4.5.
That is the likely cause at 48,000 too, where the disk was slow, but **neither large case has been run again**.
