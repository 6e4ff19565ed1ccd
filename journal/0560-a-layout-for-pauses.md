# A dense attempt is laid out for pauses, if workers have been pausing

**Problem.** With every worker pausing 2 s in 30, dense `dam` 64,000 on 64 machines took 201 s against 91.5; the aim is 1.8 times.
In that run's timeline, the factorisation stood still about once in four steps, a triangular solve took 8 s or more instead of 0.5, and a move of tiles cost 8 s.
Every remedy that we found costs a healthy run something, and that may not get slower.

**Choice.** Each worker notes how late a timer fires, and tells the roll call for what part of the last 90 s it stood still. If the mean is 2% or more,
the attempt's layout says that it expects pauses. It is stored with the attempt, so recoveries and new load cases keep to it. It changes the three things below, and no arithmetic.
Pauses that begin after the attempt does are not allowed for, and `bench/run --disturb pause-all` is such a case.

## 1. Long runs of column blocks

A step needs its panel's eight holders, who are all awake 58% of the time. Each change of holders also meets a pause that has already begun.
So a worker gets runs of about eight column blocks instead of two, and eight tiles count as the next panels instead of three.
These are seconds of factorisation from `forecast -n 64000 --workers 64 -d 512 --gflops 138 --link-mb 150 --cpu-s-per-gb 8 --window-mb 290`: **forecast, not measured**, and means of eight draws.

| | healthy | all pausing |
|---|---|---|
| pairs, as before | 58 | 138 |
| runs of 4 | 61 | 122 |
| pairs, and runs of 8 in the second half | 62 | 125 |
| runs of 8 | 68 | 121 |
| runs of 16 | 79 | 125 |
| **runs of 8, and 8 panels ahead** | 68 | **111** |
| and d = 768 | 70 | 110 |
| and 4 row groups | 74 | 116 |
| and winners retired 8 steps ahead | 69 | 117 |

Passing by a paused worker in the chain of multipliers would gain 3%, even if bytes were free. On 16 workers the layout gives 40 s instead of 45.
On 256, which had runs of four already, it gives nothing (733 against 735 s, and 903 against 892 with dearer bytes).

**Choosing the next panel among holders that are awake** ([0161](0161-pauses-and-the-path.md)) was modelled, and not built. The model has only the path: 128 steps, each of which needs
0.3 s in which all of its eight holders run. That is 38 s without pauses. Means of 100 draws:

| the next panel is | seconds |
|---|---|
| fixed, in runs of 1, 2, 4 and 8 | 152, 103, 91, 73 |
| chosen freely, if no holders get more than 2 panels ahead of others; or 8 | 68; 64 |

It avoids only the pauses that began before a step, and long runs avoid most of those too. The last 5 to 9 s assume that every candidate is up to date and that a pause is seen at once.
They are not worth a log of columns, which the replay, the placement and the solves would all have to follow.

## 2. Fewer bands, and slabs of one triangle

A wait for all 64 workers costs about 1.6 s, and a wait for one slab's owner 0.07 s ([0170](0170-slabs.md)). Memory limits a slab, so fewer bands meant more owners.
But half of a slab lies in the triangle that is not being solved with. Now a slab may hold one triangle only, and is then twice as wide on average. Calculated, for one solve at 64,000:

| | bands | owners in a triangle | seconds of waiting | gathered, of the factors |
|---|---|---|---|---|
| as before | 3 | 27 | 10.0 | 0.35 |
| two bands of whole slabs | 2 | 30 | 7.2 | 0.54 |
| **two bands, and a slab has one triangle** | 2 | 19 | 5.7 | 0.6 |
| one band, likewise | 1 | 30 | 4.0 | 1.1, none of it beside the factorisation |

In either layout, the coordinator now fetches x from the owners as each slab is solved. It used to wait for every worker's reply, which was one more wait for all.
The probe was already a column beside the loads, and the condition estimate already ran beside the refinement, so there was no solve to save.

## 3. Tiles move less readily

A move was priced at the time for the roll call and the plans. Among pauses, the handover, the loading and the start each wait as long again, so the price is tripled.

## Measured

On one overloaded machine, 64 workers all pausing, `dam` 12,000 with d = 96 and slabs held to the proportions of 64,000. One run each, in seconds; both fetch x from the owners.

| layout | factoring | refining | solve | refining three new load cases |
|---|---|---|---|---|
| usual | 58.8 | 25.8 | 90.2 | 26.1, 24.2, 27.5 |
| for pauses | 44.5 | 17.3 | 67.4 | 22.6, 23.0, 21.2 |

On 64 separate machines, `dam` 64,000, one after another and one run each. This change was then on top of 2c6bc77, without the helpers and deputies of refinement.

| | loading | factoring | refining | solve | WAN, in matrices |
|---|---|---|---|---|---|
| 5eb8ff6, healthy | 5.2 | 71.3 | 5.6 | 82.3 | 0.91 |
| now, healthy, the same matrix | 5.5 | 71.7 | 5.8 | 83.2 | 0.91 |
| now, all pausing | 9.6 | 111.9 | 27.7 | **151.6** | 1.00 |
| before, all pausing, on other machines that took 91.5 s when healthy | 14.8 | 129.0 | 52.6 | 201.3 | 0.91 |

**That is 1.82 times, and misses the aim by 2 s.** The usual layout was not run under pauses on these machines. Quicker machines would give a worse ratio, since a pause is as long for them.
The healthy time has not grown measurably there. With 16 workers on an overloaded machine, at n = 16,000, five pairs of runs gave medians of 10.3 s for 5eb8ff6 and 10.8 s now, each with a range of 1.2 s or more.

**Left to try**, worth about 1.5 s each by calculation: starting each worker as soon as its own columns are scaled, and starting the first solve without waiting to hear that all have finished.
