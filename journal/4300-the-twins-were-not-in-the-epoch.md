# The twins were not in the epoch

**Problem.** At [the peak](4211-the-peak-at-the-full-size.md) an ordering took 34 to 286 s, where it takes 8 alone, and eight epochs ended in it. We took the cause to be that twins were asked too late.

## The cause: there was no twin to ask

The logs had a line that made no sense. Nearly every crash took parts that "had to be sent again", and they were "back" after 0.5 to 1.1 s. No sender moves 240 slabs in that time, so the twin had had them all along.
The jobs' records showed why. Five of nine had been given 6 to 32 workers for their arithmetic, and not their team. An epoch lets go of the other workers, but for **one** holder of each part. That is right for the dense method, whose epoch ends with any loss.
For a low-rank one it took away every hedge, in every phase. A job alone is given its whole team, so no earlier run could show it.

The [second run](4460-the-peak-again.md)'s timelines agree. In three jobs every adder of scales waited for one worker, the same in all three: for 70, 26 and 46 s, while the median holder took under 0.1 s.

**A low-rank epoch now keeps all holders.** The job's log says how many strips have no second reader all the same.

**Our wrong guesses** were late second copies, and holders that had been dropped for a slow disk. For the first we had designed a search for new holders during the epoch. It was not built.

## The other waits

| wait | before | now |
|---|---|---|
| a holder's scales | its twin after 0.2 s of silence, or 3 s | after silence, or once it is late, or after 10 s |
| an adder | a third one only after silence | also once it is late |
| a survey that the solve finds unfinished | It waited 2 s, and then both ran | The solve takes over at once, and keeps the slabs that were measured |
| that survey's hundred tasks, the search's slabs, and the glance | each behind another job's kernel | in the lane for short steps |
| the sample | one strip, however slow its holder | the next strip after 1 s, or 4 s for a whole sample. Three at most |
| a complex matrix of 60,000 | a whole sample: a strip of 130 MB, in 1.4 to 10.8 s | a glance of 12 MB first, since its rows are as long as those of 120,000 real unknowns |
| a twin that lacks a few of a strip's slabs | no reader | a second reader, if it has three quarters and the rest have another copy |

**Late** is the hedged pass's rule, which is now [written once](../src/job/protocol/lateness.hpp): a multiple of the time by which half, seven eighths or nineteen twentieths of like calls had been answered.
A fixed time fails both ways. On a busy cluster 3 s makes every holder late and doubles the work, and on a calm one it is longer than the phase. By this rule at most half of the calls get a second one, and none where all are equally slow.

A solve could instead have lent its class to the survey on arrival. But a class is fixed when a scan's fibers begin. Taking over costs at most one more decoding, 0.3 CPU-s for a strip of 1 GB ([4020](4020-a-strip-is-surveyed-wherever-it-lies.md)).

## Broken connections

Three of the eight epochs ended with "the reply may have been lost": probably a connection between live workers had been reset. Such a failure waited a second for somebody to be given up, and then ended the epoch.
Now a holder's failure counts only if its twin fails too. A pass of the ordering that still fails is repeated, up to three times, and so is a worker's plan. A link that stays dead still ends the epoch, since only a new one tests the links.

We did not turn the scales into a hedged pass. Its results all go to the coordinator, and these are 550 MB, which 29 adders share. They use the same `ask_any` and the same lateness as the rest.

## What each change gains

**Method.** [`ordering_faults_test.cpp`](../tests/unit/node/faults/ordering_faults_test.cpp): a coded `dam` of 640 on 16 simulated workers in four sites. The fault strikes at the first request of a step, and the time runs from then until the order is sent out, on the simulation's clock.
Work takes nearly no time there, so this measures waiting alone. A busy worker takes up to 300 s over each task, and answers pings. Each row takes one change out, with one or two seeds.

| fault | taken out | seconds without it | with it |
|---|---|---|---|
| a busy holder, and the job is given 2 workers | keeping both holders | **747** | 0.5 |
| a busy holder | lateness, so that only the 10 s remain | 10.6 to 10.8 | 0.5 to 0.6 |
| nobody gives the sample's first slab | the other rows | the test fails | 4.2 |
| a fifth of the packets break their connections, for 30 ms | repeating the pass | 1.9 to 2.1, in a second epoch | 1.1, in the same |

With all of them, a crash in any of the steps leaves 0.1 to 0.3 s, and a cut site 0.2 to 2.4. The lanes, the glance and the start's change were not measured by themselves.
The first version of that test passed without the first change: it stated a panel width, and the queue gives such a job all workers.

## The start

A single job took 9.7 s from the queue to its attempt, of which 6 came before the roll call that it logged. Its first epoch had called only the team, missed some slabs there, and given up its haste. The second then waited for every paused worker.
We first blamed slabs that had gone astray. But the team is whoever the commit saw with a copy. Six runs at the full size show what it lacked:

| workers that the job was given | 220 | 218 | 152 | 210 | 164 | 164 |
|---|---|---|---|---|---|---|
| workers that its attempt needed | 222 | 222 | 159 | 214 | 165 | 164 |
| seconds before the logged roll call | 6.2 | 3.9 | 4.6 | 6.1 | 0 | 0 |

So whole pairs were missing, in just the runs that were slow to start. Our reading is that both twins were paused during the commit, which since early parity need not wait for them. Of 111 pairs, some pair is paused 39% of the time (calculated). No log shows it directly.

Now the first solve of an upload calls all workers if a quarter of them are on its team, and waits for none whose twin answers. A smaller team that misses a part calls all in its second epoch, still in haste. Late workers outside the team are let go.

## At the full size

The first three jobs of the peak's third run (402e1436), on machines about 1.6 times slower than the second's. That is before the crowd and the cut site, so it does not show what the twins gain there.

| job | to the attempt | scales | all of the ordering | strips with one reader |
|---|---|---|---|---|
| complex 105,000, the first | 4.6 | 2.8 | 6.4 | 11 of 198 |
| complex 60,000 | 1.2 | 8.7 | 15.1 | 2 of 111 |
| complex 105,000, beside those | 1.8 | 25.4 | 38.3 | 7 of 203 |

**So the scales are still slow beside other solves.** In the last job a tenth of the homes took over 5 s and the slowest 25, where the median took under 0.1. They had no survey, and made it then, on a busy core. No twin was quicker.
Why so many had none was not traced: probably the survey on arrival had yielded to the other solves. The next thing to try is to give it the solve's class once its upload is nearly whole. The two slow jobs also searched twice for their largest entries.

## Not done

| what | why |
|---|---|
| A recovery's roll call still waits for all workers: 4 to 8 s at the peak | A late worker is taken to hold nothing, so its tiles would be made again. A pause of 2 s costs less than that |
| The scales and the largest entries are still two rounds | The second needs the columns' final scales. In the single job's timeline 90% of the shares were ready after 1.1 s, and all adders ended at 2.7 s, with the last of three slow holders. So it is the tail that costs |
| The coordinator's 2.2 s | 4020 tried two changes and gained nothing. It is 2% of the solve |
| An epoch that begins while a site is cut off has no twins there until it ends | Nobody joins a running epoch |

## A load case that spoiled the others' factors

Keeping the twins changed which of 24 load cases came first in one test. It was now the one whose x is not determined, and its failed attempt had the workers drop the factors, which had just answered 16 passengers. The next load case factored again.
Factors that have answered a passenger are now kept.
