# One matrix from many evaluations

**Problem.** Each pass computes A anew, on whichever worker has the part. If the bits change, the gate verifies a matrix that does not exist. But a worker with another processor, or a killed process, must not fail the job.

**The matrix is what the program gives for fixed tiles.** With fast-math, 59% of a prototype's numbers depended on the request's shape. Full passes always ask for the same 24 rows by 576 KiB, so even such a program defines one matrix.
Compression may ask for any shape, since it only approximates.

**Where checksums are compared.**

| option | verdict |
|---|---|
| in the replies of passes | four kinds of pass, two of which add up along trees, and helpers would have to relay them |
| in the polls | they come after the gate has decided |
| **a call to the coordinator, before a result leaves the worker** | chosen. It costs one round trip, in the first pass and when a part moves |

A worker compares with its own table first, and a mismatch there is the program's fault. At n = 1,000,000 the coordinator's table has 41,667 sums, and a worker sends 163, once in each epoch.
Workers that never exchange a part would have nothing to compare, so all evaluate one part in common, which the secret key chooses.

**A dispute** ends the epoch. Every worker evaluates that part in two new processes, and the majority stays. Trusting the first claim would be wrong whenever the odd worker answers first.
The attempt is then void, since its norms and its verified batches may rest on the others' bits.

**What this does not find:** a processor that differs only in rare entries of parts that no other worker evaluates. The job then verifies one consistent matrix, whose rows come from two processors.

| what happens | who is blamed |
|---|---|
| a crash, a CPU limit, NaN, another n, other bits on one worker | the program |
| SIGKILL from outside, or no new process | the machine. After three in a row the worker rests for 30 s |
| SIGILL | that kind of processor; the program, once no kind is left, as after `__builtin_trap` |

Faults go to the coordinator directly. As errors of a pass they would only make it ask the next worker.

**Two traps, found by reading.** A thread that waits for a spinning program uses no CPU, so the hang detector would have frozen the whole worker after 30 s, for every user. And an epoch's end waited for such a thread until the program's limit. The wait is now excused, and a cancelled one kills the process after 1 s.

**One found by a profile.** The copy out of the shared window and the checksum were one loop. `perf` showed a `memmove` beside it: GCC had split the loop, so the sum was of the window, which a hostile program can change. It is now taken of the copy, 8 KiB at a time.

**The simulation** sends models in eight kinds of world. Of seeds 1 to 700, one failed, by a stall of 600 s. A worker restarted just after the fence, and only 10 of its 19 orders for strips arrived, while its twin waited for the rest. That code is the same for stored matrices. The seed stopped failing when other changes moved the timing, so it does not test a remedy.

Seed 793 found a real hole. A holder of the role that has no sandbox must give the job to a delegate, and chose the first idle worker every time, which was cut off from the others for good. With the choice made at random, seeds 701 to 1,300 passed.
