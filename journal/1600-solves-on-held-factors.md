# A solve on held factors is one request

**Replaced in part:** [4062](4062-a-resident-in-fp64.md) gives a resident FP64 factors where it has the room.

**Problem.** A program whose next b depends on the last x paid for a whole job at each step: a record, an upload of b, a place in the queue, an epoch and a stored x.
At n = 8,000, on 16 workers at four sites 25 to 40 ms apart, the last release took 3.6 s a step, and 41 s for 1,000 unit loads. The aims were 0.4 s and 4 s.

**Roofline.** Confirming the quorum, the rights and the quota takes about 85 ms, and can run beside the solve. On factors that are spread over the sites, every pass costs a round trip or more, and low-rank factors need about seven.
One core reads the 512 MB of A in about one round trip, and dense FP32 factors need three or four passes. So a small matrix is best kept in one place.
1,000 loads are arithmetic: we estimated 10 core-seconds, and measured 24 (1.56 s for 64 columns, two fifths of it in the FP32 solves).

| option, `dam` 8,000 | a step, s | 1,000 loads, s | 1,000 more, s |
|---|---|---|---|
| a *guest*: an epoch without a job, on the job's own factors. So many loads become a job | 0.54 | 10.3 | 18.7 |
| a *resident*: all of A at one worker with FP32 factors, in parts of 16 rows; each further host factors for itself | 0.25 | 13.8 | 6.4 |
| the same in one buffer; further hosts copy the factors along a chain | 0.21 | 11.5 | 5.3 |
| the same on 8 workers | | 8.0 | 3.3 |
| a resident with FP64 factors | 0.39 | 16.1 | 5.0 |

These are single runs on 32 cores with a load of 40 to 70, so only large differences count. The two changes of the third row were not timed apart. Three quiet runs at this size overran their time limit, and their output was lost.

**Choice.** A resident where one worker can factor the matrix in about ten seconds, a guest otherwise, and a load case whenever either fails. So neither has to recover anything.
Tighter factors did not pay. The first 1,000 loads miss their aim: seven more hosts take 3 to 4 s to fetch A and the factors, and a quarter of their processor time goes to clearing fresh pages.
Warming them in advance would take 5 GB for every matrix, wanted or not, so we don't.

**Beside SciPy**, on 16 threads of a quiet machine. One run each, with `bench/run held --example dam --steps 6 --set memory_mb=4000 --pin --scratch /dev/shm`:

| n | lu_factor, s | SciPy's | a step, s | SciPy's | 100 loads, s | SciPy's |
|---|---|---|---|---|---|---|
| 500 | 1.5 | 0.004 | 0.10 | 0.0001 | 0.11 | 0.001 |
| 2,000 | 2.2 | 0.06 | 0.09 | 0.002 | 0.26 | 0.015 |
| 16,000, a guest | 10.9 | 7.9 | 0.59 | 0.08 | 7.1 | 0.54 |
| 28,000, a guest | 23.4 | 42.7 | 1.5 | 0.24 | | |

farsolve factors sooner from about n = 20,000, by interpolation. SciPy's step, which checks nothing, was faster at every size.
On 256 machines, four requests at n = 250,000 took 29.9, 12.2, 13.8 and 13.8 s, and a first load case 39.5.

**What went wrong.**

- Guests' epochs were first taken from all negative numbers. Calls refuse integers beyond 2⁵⁴.
- One line for each host let one user's flood delay everybody. Now a user has two requests under way on a matrix.
- The fault test first solved on a patch that it had not pinned, and was refused with two workers down. A cache promises no more.

**Not done.** `lu_factor` waits for its resident, about 5 s at n = 8,000, part of it while the parity is made. An independent check found n = 10,000 slower to factor than 18,000: 14 s against 9. A guest could answer meanwhile.
A resident's first transposed solve takes 1.9 s at n = 8,000, to find its scales, and later ones 0.3 to 0.45 s.
