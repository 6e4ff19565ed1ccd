# The low-rank method under faults

**The problem.** The distributed low-rank method had run only on healthy clusters. The dense auditor could not judge it: it looks at
tiles in the workers' memory, and knows one history for each epoch. Twins may have two at once.

## How a panel is judged

| option | outcome |
|---|---|
| compare the panels in each worker's memory with the sequential reference | written first. It must stop judging once any number has been altered, which is just when histories can mix, and it breaks with each change to the worker |
| check only that the digests form a chain | a column that applies multipliers of two histories still names a valid last digest |
| **recompute each panel from the input, under the chain that it names** | chosen. It needs only the job table and the messages, and judges both sides of a fork |

Twins are made to differ by changing the fourth digit of one number in a reply: a tile, multipliers or a whole panel. The auditor is told
which packet it was, and accepts those multipliers as a possible history. A column with an altered tile cannot be recomputed, so 1% of
the sweeps go unjudged. Every other sweep's reply is recomputed to the bit.

## How passes are judged

Demanding the reference's x to the bit would catch everything today, and forbid patching late rows in. So the auditor demands less: before
the job ended, its coordinator received, for the very x that was published, the right sums from every part. A partial pass that
misleads the probe or the stopping test shows as a second attempt, which a well-conditioned matrix is not allowed.

## What it found

| seed | bug | fix |
|---|---|---|
| 12 | A deadlock. When the checkpoint lagged, all holders were told to stop factoring. The panel that the checkpoint lacked was to be saved by the slower twin, which had not factored it yet | the poll names the first step that must wait, so a twin may catch up |
| 47 | A worker restarted between the fence and the plan. The others asked it for its strips every 0.2 s, until the job's 600 s for making no progress ran out | a worker refuses a place on the team if it lacks what the plan says it has |
| 199, 757 | A job that was set aside waited 15 minutes longer, because the cluster's clock was set back | a wait that is longer than any backoff is over |

Seed 47 had passed, with seconds to spare: only the count of `solve.job_stalled` gave it away. Now any stall fails a low-rank seed.
The seeds' numbers are those of the time.

**Wrong guesses.** One seed in 4,000 gave up its checkpoint while six of its seven workers were away, three of them wiped. That is
right, since panels can be recomputed; the check now excuses it only if a majority was away. A zero right-hand side needs no product. And
`unsupported-balanced` was meant to test the probe, but at these sizes it does not converge even without one; `singular-consistent` does.

**More seeds.** Of seeds 241 to 3,000 at 618b637, where a crash no longer ends the epoch, one failed. In 1042, two jobs on a Hilbert matrix each
end their ladder with tiles of width 1, which takes 400 virtual seconds at 20 ms a task, and the others' 600 s run out. It is left as it is.

**Fuzzing.** 150,000 forged panels, tiles and analyses broke nothing. In the messages of a job that resumes from its saved panels, a sweep
without right-hand sides added an offset to a null pointer. It is now refused.

## Planted bugs

Each was run through the 240 seeds of `scripts/test`, before late parts were asked of their other copy.

| bug | seeds that fail | by what |
|---|---|---|
| the engine applies multipliers of another history | 12 | the column's own assertion |
| the same, without that assertion | 8 | a panel does not follow from the history that it names |
| a slab's holder does not check its digests | 9 | a sweep differs from its replay |
| a new epoch keeps panels of the losing history | 8 | the job never ends |
| the checkpoint takes a panel of the other twin's history | 3 | the log is not one chain |
| a panel is logged and not stored | 20 | a second attempt |
| a new epoch ignores the checkpoint | 32 | resumed before it |
| rows that are a second late are taken from the pass before | 4 | a second attempt |
| or are taken as zero | 4 | a second attempt |
| late rows are taken from the pass before only if x has hardly changed | 2 | x was not multiplied by every part; a second attempt |
| a lost probe is ignored | 11 | a singular matrix has a result |
| the deadlock above, put back | 4 | the job never ends |
| the restart above, put back | 1 | the job never ends |
| the coordinator ignores a report that contradicts its history | **0** | the sweeps and the checkpoint notice instead. Two unit tests fail |

## On real clusters

A small job is over before its first panel is logged, so the first tests struck too late. They now give it 200 right-hand sides and
thin links. The team is read from the job's timeline. One flipped bit in each page of the panels did not even cost an attempt, in the one run
that tried it, so the test flips sixteen: it must be able to tell that it hit.

## Not covered

Factors that outgrow their memory, since a cluster that small admits no job. Nearly all tiles are dense at n ≤ 280; the engine's unit
tests have low-rank ones. With three sites and no idle worker, two twins may share a site. A panel's digest covers L and not U,
so twins whose U differs are not told apart: that costs passes or an attempt, and the gate does not depend on it.
