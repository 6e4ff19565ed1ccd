# The fine copy lies on a grid of patches

**Problem.** A dozen products with the copy follow one another, so each must take a small part of a second, while 17 of 256 workers are paused. Times here are calculated for n = 250,000 and 120 MB/s, unless marked.

| where the copy lies | why not |
|---|---|
| in its 245 strips, where it was made | Every holder needs all of x, down a tree of depth 8 in which some relay is always paused. Five hundred columns are 500 MB into each worker, in each product |
| in strips, on 32 pairs of workers | 660 MB on each, and the same x |
| right factors with the columns and left ones with the rows | The fewest bytes for many columns, but 60,000 messages and two waits for all in each product |
| **on a grid** | It must move once |

**The grid.** A patch is some strips by every q-th block column, so the heavy tiles near the diagonal are spread evenly. A row of patches has strips that were compressed in one site, and lies there: filling it crosses no link between sites.
A patch has two holders, and three on a large cluster that has been pausing. With two, both holders of one of 100 patches are stopped 35% of the time; with three, of 85, 2.5%.
Vectors travel in the copy's own digits, usually 3 or 4 bytes a number.

**First the caller asked every patch itself,** since no relay can then be paused. That is 16 MB through its one core for each column, and a job makes 22 column-steps. On 256 machines a patch's product took 0.06 s (**measured**, nine digits), far less than those bytes.
Now the caller hands each slice of x to one worker of its site, from which the holders fetch it, and one holder adds up each row of patches. It moves 2 MB a column, for one more round trip between sites:
0.15 s for one column where it was 0.19, and 0.29 for five where it was over 0.6. Each of those calls has a second worker to turn to, and remembers who was silent or slow.
With relays and six digits, a load case on 256 machines made 13 products in 2.8 s (**measured**, one run): 0.21 s each, of which adding up a row of patches took 0.08. We had aimed at 0.15.
The rest is the round trip to the farthest site, and the slowest of 120 holders. The direct way was not timed by itself.

Requests that wait for one patch share a pass over it. A strip with nine digits takes 18 ms for one column and 33 ms for sixteen (**measured**): decoding its 86 MB, and then the 65 Gflop/s of FP64.

**Filling** began at once, and doubled the first level of skeleton rounds, from 3.5 s to 7.4 (**measured**), since every worker is on that level's chain. It now waits until that level is over, and with six digits takes 1.3 s.

**Losses.** A strip's twin has only rough tiles, and compresses the strip again if a patch asks it for fine ones. A patch with no holder left ends the copy's use in that epoch. The next epoch or job has its strips compressed again, and no others.
