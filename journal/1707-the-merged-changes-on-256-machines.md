# The new refinement and ledger on 256 machines

**Questions that one machine cannot answer.** It has no slow machine to wait for, and its disks hold no burst.

1. Where does `dam` of 250,000 wait now, with pauses and a crash?
2. Do 1, 15 and 100 load cases, and a patch of 100 rows, still wait for slow readers and for the coordinator?
3. What does the model of 250,000 take, and does a sweep of models now run many jobs side by side?
4. Does the new ledger admit a burst of six at once, and is a fourth running job worth having?
5. On the same machines as before, do fewer homes and staggered openings cure the 1,000 workers?

## The runs

At `db6116f5`, on the machines of [1705](1705-what-had-never-been-run.md), one run each, in seconds. A dozen of them now lost 40 to 65% of their core to their hosts, so **these times show where a job waits, and neither a gain nor a loss.**

| | the client had x | solve | where it went | checked without the service |
|---|---|---|---|---|
| `dam` 250,000 from all, faults, and a machine that vanished | 246 | 125 | ordering 35, with the loss; compressing 33; rounds 15; refining 35 | no: our time limit |
| one load case, healthy | 40 | 34 | one pass 19, of which half of the rows took 2.3 | passed |
| 15, with pauses | 84 | 69 | passes 36 | no: our time limit |
| 100, healthy | 120 | 106 | passes 68; storing x 3.5 | no: our time limit |
| four on held factors | 30, 12, 14, 14 | | | no: we stopped it |
| `dam` 250,000 as a model, faults | 77 | 66 | accepted after 10.7; rounds 14; refining 38 | passed |
| `valley-top` 105,000, healthy | 192 | 134 | compressing 28; rounds 17; a root of 26,639 unknowns 51; refining 29 | passed |

We stopped a sweep of 24 frequencies after 220 s, with five solved. The patch and the burst were not run. [1706](1706-a-thousand-workers-again.md) has the fifth question.

## Substitutes could never end a pass

In that load case's first pass, all machines but four idled for 15 s, although every part had its second copy.

We first blamed the rules for lateness. But a reader answers for all its 126 parts at once, so a pass ends early only if **every** one of them has a substitute.
Of the 192 workers at other sites, six share a core with a voter. They kept second copies, and are in no job. So each reader had about four parts that nobody else in the job held.
Sixteen workers on one machine cannot show that: none of them is spared.

| option | |
|---|---|
| let those six read | It would take the voters' cores |
| **give them no second copies,** unless nobody else has room | The others hold 3% more |
| **ask a late reader again, for just the parts that have no substitute** | Needed as well: after a crash, half of the readers have one or two |

On an imaginary clock, with one reader twenty times slower and two such parts, a pass takes 2.6 s where that reader needs 20.

## Smaller things

- **Six lost parts took 12 s to come back,** while the voters' cores were full: all 256 senders opened the upload again. Now only those that have one of the parts do.
- **The sweep ran five jobs at first, and later ten,** where twelve fit. Its first jobs took 125 to 187 workers. And by reading, workers whose three jobs were overdue seemed the least busy, so the next job waited for just those. Workers with a free place are now offered first.
- **The benchmark** goes on without machines that have vanished, and slow machines check fewer rows of load cases.
