# Passes among slow and paused machines

**Problem.** With five hundred load cases, all machines idled for 40 s of a pass while two finished. With a few helpers and pauses, a pass took 9 s. See [1660](1660-where-refinement-s-time-goes.md).

## Cells in place of trees

x went down two binary trees of depth eight, and each helper had its own. So paused relays were passed by one after another, and with fifty helpers every worker opened connections to about 200 others.
Now a site's workers form cells of sixteen, whose members each hand a sixteenth of the chunks to the others. A relay fetches a chunk when it is asked, so it need not have heard of the pass.

Virtual seconds in the simulated network, until half and seven eighths of 248 workers had x. Each stops for 2 s in 30. These runs model delays and pauses, and not bandwidth.

| | trees | cells |
|---|---|---|
| 2 MB, no pauses | 0.07, 0.11 | 0.05, 0.06 |
| 2 MB, three seeds | 0.08 to 0.17, 0.17 to 0.27 | 0.12 to 0.20, 0.15 to 0.28 |
| 8 MB, three seeds | 0.19 to 0.25, 0.27 to 0.47 | 0.13 to 0.22, 0.15 to 0.29 |
| seven helpers with 4 MB each, three seeds and two | 0.76 to 0.93, 1.33 to 1.60 | 0.25 to 0.30, 0.37 to 0.41 |

**Our first version left out any level whose relays were late.** Behind a slow link, every worker would then have fetched x across it by itself. Now only silence does that.
It also let machines relay that were known to be slow, and each held up a whole cell.

## The other changes

None of these was timed by itself. Each cause was read from a timeline or from the code.

| cause | change |
|---|---|
| The coordinator read its share while it took all the answers | Among over 48 workers it reads only what no other holds |
| Every pass sent every part's digest and holders: 3.7 MB from each helper | A reader is told only the indices of the parts in its plan |
| The middle pass sent absolute sums that nobody used | It sends half the bytes |
| The trial of paces took the 17 paused workers for the slowest, and filled its quota of 20 with them | One that answers no ping is neither quick nor slow |
| A part with two slow holders was fetched from one of them for every scan, each time after a wait of 1 s for news of its loss | It is fetched once, during the first steps, with no wait |
| Slow readers kept their whole share in a first solve, though ordering had timed them | They keep a part in proportion to their pace, and the other holders read the rest ahead |
| Each of 72 helpers asked for a late reader's parts two at a time, and only once 95% were done | They ask for all at once, so that they share the reads, and from 88% on |
| A late reader went on after the pass, and delayed its shelves and patches | It is told that the pass is over |
| A helper that had missed a pass then waited for the others' next one, and so ended a whole cycle after them | It sets out at once |

## On 256 machines, they were not enough

These machines were of an older kind than those of 1564, and a dozen lost 40 to 65% of their core to their hosts. We ran no older code on that matrix, so the times show neither a gain nor a loss. Slow machines still relayed.

| `dam` 250,000, one run each | refining, s | solves | products | three passes |
|---|---|---|---|---|
| the first solve, with pauses and a crash | 35 | 16 | 9 | 16 |
| one load case, after that crash | 31 | 5 | 4 | 23 |
| fifteen, with pauses | 65 | 8 to 19 | 9 to 12 | 32 to 44 |

One pass took 19 s, and half of it 2.3. Three in a hundred second copies lay on the workers beside the voters, which take no part in a job. So every reader had a few parts with no substitute, and the pass waited for its whole call.
