# A strip's compressor pulls its rows

**Problem.** Readers pushed rows to the strips' workers, in one exchange of all with all. A crash in it ended the epoch, a slow reader's second copies went unused, and one lost strip took a pass by every worker.

**Decision.** The compressor asks, and a reader answers for any rows of any part. So one worker can make one strip at any time, with the same bits.
- Each strip has a twin at another site, which waits to copy the rough tiles. If that call fails, or the compressor is silent for 3 s, the twin compresses the strip itself. The coordinator does nothing, and the epoch goes on.
- A compressor that is slow but answers pings is hedged: once seven in eight are done, the others get 30% longer and a second, and then their twins start too. In the simulation, with one of eight workers slowed a hundredfold,
  loading took 110 s when the trigger counted strips (three of twenty are over an eighth), and takes under 30 s now that it counts workers.
- A reader that is silent for 0.2 s, or three times as slow as the others, is passed by for the parts' second copies. Before a job is acknowledged there may be none, and then its pause is waited for.

**The price is that a part has rows of several strips,** and its checksum covers all of it. We considered batching requests at the reader, which makes strips wait for each other.
Instead, the first read of a part notes the running checksum after each row, so that any row can be checked alone from then on. That first read also sketches the rows that were not asked for, and keeps them.
So A is read twice in any order of its rows. The second round takes the readers backwards, to find what the page cache read last.

**One read was not enough.** Skeleton rows cannot be known before the sketches. Rows chosen beforehand would need 128 of 1,024 for all tiles, miss the near ones, and so need a second round anyway.
Keeping candidates in memory would take 500 MB of a worker's 1,000.

**Roofline** for a worker at n = 250,000 on 256 one-core machines, calculated from [1280](1280-one-compressor-for-rough-and-fine-tiles.md):

| | rough alone | six digits | nine digits |
|---|---|---|---|
| MB received, and as many sent | 56 | 135 | 230 |
| seconds at 120 MB/s | 0.5 | 1.1 | 1.9 |
| arithmetic, s | 0.5 | 0.8 | 1.2 |
| two cached reads; from the disk, s | 0.5; 8.7 | 0.5; 8.7 | 0.5; 8.7 |
| one after another, cached | 1.5 | 2.4 | 3.6 |

**Measured** on 256 machines, one run each. Nine digits, with 80 samples, took 18 s, and 27 s while all paused. The old compressor took 12 s for the rough tiles alone, in an earlier run of that day.
The median strip took 14 s, with its machine a third idle. Three things were not in the roofline. The capped links gave each busy machine 57 MB/s. A gigabyte sent and received cost it 11 CPU-seconds.
And a quarter of each core went on other work, and up to half of some on their hosts; each round waits for the slowest of a hundred readers.

**So the default has six digits, not the nine that we set out for.** An exact pass took a worker only 0.8 s there, since A stayed in the page cache. Six digits halve the bytes of compressing, of filling and of every product.
In the reference at n = 12,000, `dam` and `bridge` take 2 passes at 1e-9, and 3 at every tolerance from 1e-7 to 1e-6. At the full size even nine digits took 3, and 2 for a later load case.
The cost model chooses nine where passes are dear, as with hundreds of right-hand sides.

**With six digits,** and no cap on the links, compressing took 13.2 s of a solve of 48.8 (one run). A worker's memory peaked at 0.6 GB. The median strip fetched 51 MB of sketches in 7.5 s, and then 82 MB of rows in 1.8 s; its own work took 0.3 and 0.6 s.
So the first round is not bound by bytes. The median reader was done after 4.5 s, and ten slow machines, for which nearly every strip waits, after 8. Of the median reader's time, a profile gave 1.3 s to reading and sketching,
and about 0.5 s to the TLS handshakes of its 980 connections. Opening those while the coordinator orders the unknowns only moved the cost, so they are now [opened during the upload](1362-the-new-solve-on-256-machines.md).

The cost model had promised a third of that solve. It now multiplies by 1 + 0.3·log₂(workers / 16), for the slowest worker. That is fitted to this one run, with 200 Gflop/s and 120 MB/s from other runs.

**Small matrices gained nothing.** `dam` at 16,000 on four local workers, both with sketches, took 0.72, 3.2 and 1.3 s to compress, where the old code took 0.60, 2.6 and 1.2 in turn with it. The machine was overloaded, so these say little.
The new code also copies each strip to a twin, and probably made a third round there, since a third of so few tiles are near ones. The rule for that round now leaves those out. It was not timed again.
