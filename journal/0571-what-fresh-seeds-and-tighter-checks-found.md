# What fresh seeds and tighter checks found

**Problem.** The simulation excused too much: any `incompressible`, any id that came free, and any lost checkpoint in a run where most workers had once been away. No worker ever ran out of memory.
And of a job's passes it checked only the last, so a partial one could mislead the probe or the stopping test unseen, unless that cost an attempt.

| now | how |
|---|---|
| an id comes free only after its client's time is up, and while the writer cannot reach a copy of some part | `loss_auditor` looks at disks and links ten times a second |
| a checkpoint is given up only within 30 s of some worker's having no majority | the same |
| `incompressible` needs an open method, and tiles that keep over 60% when compressed again in sequence | the replay |
| `out_of_memory` needs a tiny worker, which one seed in 29 now has | the others have room, so the job is admitted and goes dense |
| nobody begins a product, or judges an attempt, before every part of the last product has been sent back | `completeness_auditor`, from the messages alone. Patching late rows in would have to relax it |

## Fresh seeds

About 41,000 runs of all scenarios, from seed 20,001 on and at eight commits, had these six failures. The last 9,000, after the fixes, had none.

| seed | what | whose fault |
|---|---|---|
| 22106, 26093 | A minority was wiped, and the job threw its checkpoint away. One of them had restarted 0.1 s before and knew only itself, so "all workers" said that a panel was not in the store | the store's. A worker that lists nobody else asks the voters first |
| 37255 | A job was set aside for good. Its six victims had come back, and five died later of something else | the retry rule's. It now forgets those that were live at a retry |
| 40042 | An id came free 44 s after the last request for parts, and not 120: the time ran on while the job ran again | the acknowledger's |
| 46238 | A load case was told for ever to try again. A part of its matrix was lost, and a worker that was cut off might still have had it | the message's. It now offers to take A again |
| 26010 | x seemed never to have been multiplied. All voters were lost and all workers restarted, so epoch 1 came twice | the auditor's |

**Wrong guess:** 22106 looked like a fault beyond the promises, since two workers were still listed as down when four were wiped. We nearly widened the excuse; the second seed had no such workers.

## Twins that differ only in U

They cannot mix two histories. Column j of U follows from column j of A and the multipliers before it, and no other column reads it. All pivots are in the digest. So whichever twin's U is taken for
each column, it belongs to the same L and P, and the error is that of a rougher tile. The simulation now alters U on its way to one holder, in one seed of 17, and none has needed a second attempt.
A digest of U would have made the next panel wait for U's packing, to end an epoch for nothing.

## Twins among three sites

The second ring stayed in a site as long as it could, and was left with workers at the site of their twins: at 12 workers, for example. It now leaves alone those that later twins need.

## Planted bugs

Each ran through the seeds of `scripts/test`, 240 or 200, and the last through 40.

| bug | seeds that fail | by what |
|---|---|---|
| a column applies multipliers of another history, without its assertion | 6 | a panel does not follow from the history that it names |
| a slab's holder does not check its digests | 4 | a sweep differs from its replay |
| the checkpoint takes the other twin's panel | 2 | the log is not one chain |
| a new epoch keeps panels of the losing history | 6 | the job never ends |
| it keeps such columns | **0** | the plan ignores them. The test fails only because their path never ran |
| the epoch goes on when both twins are lost | 6 | the job stalls |
| saved panels are not read | 23 | the checkpoint was within reach |
| late rows are zero in the first pass, which the probe rides | 17 | 10 by the pass, 7 by a second attempt |
| they are taken from the pass before, in passes 2 and 3 | 14 | 7 by the pass |
| or in later ones, which stop and verify | 10 | 8 by the pass or the verdict |
| low rank is given up at 20% of the entries | 11 | the replay |
| a worker is full at a 10,000th of its memory | 9 | it had memory to spare |
| a full worker is ignored | **0** | the test fails because that path never ran |
| an id comes free in half the time | 10 | too early |
| or although its input is there | 10 | 2 by the disks, 8 by the clock |
