# Helpers go in step, and avoid slow workers

**Problem.** A hundred load cases of `dam` 250,000 took 114 s on 256 machines ([1362](1362-the-new-solve-on-256-machines.md)), against an aim of 20.

**The roofline,** by calculation, for one worker with 120 MB/s and AVX-512. Its one core does both the bytes and the arithmetic.

| seconds | a hundred | five hundred |
|---|---|---|
| x to every reader: 4, 4 and 8 bytes an entry | 3.3 | 17 |
| three scans | 4 | 18 |
| twelve steps, in which a column moves 12 MB through its helper | 7 | 16 |
| b and x, through the client's and the coordinator's links | 7 | 30 |

So neither aim can be met with rows as they are stored, even if no machine is slow.

## What the timelines showed

| seen | change |
|---|---|
| A reader scanned its rows about fifteen times for three passes. Each reader waited for company by itself, for 3 s, and a scan for a few helpers slowed the solves of the others | The coordinator lets a pass depart when all its helpers are ready, and tells the readers how many come. It waits for as long as eight reads take, and only once for the same straggler. Its own first batch goes along |
| Helpers and shelves were spared their reading, so a fifth of the matrix came from cold second copies | Deleted: in step, they have nothing else to do meanwhile |
| A solve costs its caller 0.15 s, and 0.07 for each column | Up to 64 batches, not 20 |
| A sweep waited behind whole products with a patch, in each of twenty rounds | Those take short turns, on all threads, and a patch rests between callers so that more share a decoding |
| One worker made the parity of all of b | Its parts go to their homes. The upload took 5.4 s, where it had taken 12.1 on other machines |

On the quiet machine, with 16 workers and `dam` 48,000, the hundred then took **19.7 s** by the client's clock, in one run. Earlier runs took 46 to 49, and 31 to 35 at `35cd599`. The aim of 11 is missed.
Most of that gain is [the kernel's](1490-the-wide-kernel-on-avx2.md), whose run alone did not end within its time limit. Passes took 7.7 s, products 4.9 and solves 2.8, partly side by side. We reckon that their arithmetic needs 8 on those cores.

## One machine held up all

On 256 machines the same code took **161 s**. They were another set, without AVX-512, and about ten lost half of their core or more to their hosts. One of those was a helper: its eleven solves took 73 s, and for 50 s all others idled.
**Our wrong guess** was that slow means twice as slow. With fifty helpers in step, every pass needs nearly every worker as a helper, a relay or a reader.

| remedy | |
|---|---|
| Workers time a little fixed work before helpers are chosen, from the quicker half | It costs a round trip or two. Paces from the first job would be too old |
| Up to one in twelve, that took over 1.6 times the median, neither relay nor read, and are asked last for patches and shelves | A part with two such holders is fetched by a quick worker: 8 MB, where x is 200 |
| In any pass, the last few parts are asked of their late holders by themselves | One load case's pass had waited 4 s for parts whose holders were both busy with their own |
| A solve leaves a shelf's slow holder for its twin | |

**The hundred has not been run on separate machines with these,** and five hundred never. Still open: a helper that turns slow in the middle of its batch keeps it.

## Several cores

Four workers of eight cores took 1.0 s for a pass with few columns, and 32 of one 0.47. With eight threads, a small program slept once for each part that it mapped, and seldom when it copied. So a worker with over two cores copies.
The cost model had also denied those four a fine copy, since a patch had one thread. A helper now has a batch for every other thread. **Neither change has been timed on the quiet machine.**
Where a site had one holder of each shelf, helpers took turns with those of other sites, and paid twenty round trips a solve. They now stay at home.

## What lost

- **Neighbours that take a column each through the factors** (`a971582b`), to spare the coordinator's link in a first solve. Its own column took 0.2 s, but the slowest of the four 0.6 to 0.75, where all four together had taken 0.45 on other machines. Deleted.
- **A relay of x's slices in every site** would save a product one round trip, and cost its caller four times the bytes. That is a gain of 20 ms for one column and a loss for four, by calculation. Not built.

## Not built

- Wide passes copy their rows, and then read them for the checksum and again to pack them. On the machines the first two were about a third of a scan. Mapping a whole group of parts would spare the copy.
- Load cases that are combinations of a few could start from the same combinations of their x, and need only the gate.
