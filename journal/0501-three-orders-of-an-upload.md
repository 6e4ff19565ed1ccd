# Three orders of an upload

**Measured** on 64 one-core machines in four sites, 25 to 40 ms apart, every worker pausing 2 s in 30. A `dam` of 64,000, each machine generating its own rows.
One run a row, on the same machines, every answer checked independently. Seconds from the first byte; processors differ by up to a factor of two.

| order | setting | all sent | started | acknowledged | answered | between sites, × matrix |
|---|---|---|---|---|---|---|
| parity with each part, as before | `defer_parity_from_n` above n | 48.2 | 49.4 | 49.6 | 97.0 | 2.53 |
| copies, then parity in batches, then the solve | `defer_parity_s = 0` | 20.8 | 62.1 | 62.6 | 113.9 | 2.54 |
| **copies, then the solve** | | 23.7 | 32.5 | 86.6 | **83.8** | 1.01 |

**Wrong guess: batches would make the plain order faster.** They cost about as much processor time as before (33 s a machine against 34, with what the host stole), and
two phases each wait for the slowest machine, where a put could outvote it. So a job that is known to be dense keeps the old order, and so does a sender that cannot stay.
At 256 workers a fragment has 138 KB and a batch four of them, so batches should do better there. That is not measured.

**The commit took 8.8 s, not 1.** Some of 64 workers is always pausing. Parity can make up for its silence and a second copy cannot, so every question to all workers took 2 s,
and a commit asked four in a row. It no longer asks whether a small b is stored, and sends b while the matrix is looked at. The table is from before that, and from before the next change.
On [a burst of three](1726-past-runs-on-64-machines.md#bursts-slow-links-and-a-lone-client-on-64-machines) with crashes, the slowest job took 96 s with the solve first and 118 s with the parity in batches first, which also took 3.9 GB of a disk against 2.2.

**The first phase is bound by the processor,** 15 s a machine on average and 12 to 21 in all. From `perf` on one machine:

| share | |
|---|---|
| 31% | the kernel providing fresh pages, which is dear in a virtual machine: 10 for the page cache, 7 for tiles that a dense job would need, most of the rest for the client's and the worker's buffers |
| 23% | the machines' network tunnel |
| 16% | idle, mostly in its own pause and after its last part |
| under 2% each | CRC-64, AES-GCM, the check for NaN |

So hashes and fsyncs were left alone. The tiles' memory is no longer warmed for a job whose parity is deferred, unless it comes to wait for it. The page cache stays, since the
solve reads those rows at once. The fullest disk had 1.13 times the mean.

## What the simulation found

It now has clients that stay or die, wipes both copies of a part before and after the result, kills the coordinator between publishing and acknowledging, and looks at every disk at the instant of each acknowledgement.

| seeds | what never ended | now |
|---|---|---|
| 177 | Behind a broken link, the coordinator could not see the pieces that everybody else saw | After a failure, a worker chosen at random tries |
| 183 | An id stayed bound, since one live worker never answered | Most workers are enough: unbinding is always safe |
| 81 | A coordinator that was cut off from all workers kept its role, since no job was running | It stands aside |
| 2135 | A commit waited for two holders that were out of reach and listed as live | It asks for the part again |

No seed lost an acknowledged job or gave an id two results. Planted bugs, in 200 seeds:

| planted | seeds that fail |
|---|---|
| acknowledge with two copies and no outcome | 88 |
| acknowledge an outcome without looking at A | **0**, and then 7 |
| put a provisional job on record before its end, and not at it | 1 |

The second passed at first because the auditor gave every worker that had ever been damaged the benefit of the doubt. It now notes where each part really was between the job's end and its acknowledgement.

**A late change broke every large dense job.** To prepare its memory while the parity is stored, a worker read the clock in a message's handler, where only a fiber may, and aborted. It took 64 MiB of matrix a worker, which no test of the window had. A benchmark of the old version against the new found it, and a test now has that size.
