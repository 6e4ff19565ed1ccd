# An independent check of the solve, the upload and the verdict

It read the changes of 1645 to 1691 and 1732, and then used local clusters with new matrices. numpy checked every x. The machine had up to six times as much work as cores, so nothing was timed.

## Exact systems were taken for rounded ones

[1646](1646-rounding-that-only-the-numbers-show.md) looked for exactness only in the columns' sums. So it refused absorbing Markov chains in whole percent, with a condition of 40, and nets of resistors with leaks.
The same pass now brings the rows' sums. The numbers are exact if those are all equal, or if an eighth are zero and the others, sixteen or more, have one sign.

| | before | after |
|---|---|---|
| 22 sound families at n = 12, 60 and 300, refused. The second column has new seeds | 11 of 66 | 3 of 66 |
| a floating body in nine forms, solved | 0 of 27 | 0 of 27 |
| the unit test's chains, refused | 394 of 400 | 0 of 400 |
| the unit test's floating bodies, solved | 1 of 4,800 | 1 of 4,800 |

**Still refused** are two nets of twelve nodes, and a chain of 300 states of which a few absorb. A looser rule would let floating bodies through, and the refusal names the option that solves them.

## Six more ways to a mixture of two matrices

A script with a fixed `--run` was started twice, in eighteen ways ([1645](1645-senders-leave-notes.md)). Five honest repeats worked, one of them after a kill and a wiped disk.

| in the second start | now |
|---|---|
| the rows have become complex, the file's name cannot be parsed, no file is named, or a pipe has a wrong option | the failed sender leaves a note, also in Python |
| a pipe's writer dies between two arrays, which looks like its end | a pipe's rows are all that the last one from its first row has brought |
| `--example` fails on its options | **still a mixture.** Its options do not depend on a model, so it would have failed in the first start too |

Our first fix left a note at every failure. Two old tests showed that a mistyped first row then spoils another sender's rows.
A sender that cannot reach the cluster leaves no note, and counts as one that never started.

**One honest use is refused.** Senders and a commit in separate batch jobs of one name, as `sbatch --wrap` makes them, look like several starts of one script. The refusal now says to give the commit's job another name.

## What held

| tried | result |
|---|---|
| 68 workers, three of them always paused for up to 1.5 s, chunks of 16 KB: a first solve, a transpose beside a patch, 503 spilled load cases that lost their coordinator and another worker, and a complex matrix whose adjoint was solved after a site's loss | six right answers, with componentwise errors under 6e-16 |
| 36 seeds of the simulation with 64 workers, and 16 with 80 | every promise kept |
| workers of a build from before these changes, killed with 1,641 of 5,003 spilled load cases solved, and restarted as the new one | it lost 1.5 s of work, and x was right |

Waypoints, the checksums of pieces and models, the compute lane and the repeated dense calls were only read. We found no fault in them.

## A test that raced

The test of a running job's activities saw a phase only if that outlasted a report. The job now waits at `ordering`, at step 1 and at `second-pass` until it has been seen there. The assertions are as they were written.
Its disks are no longer made slow, which had only served to stretch the passes. On the overloaded machine one worker once stopped answering, and at a second a read, each new compression then counted as a hang.
