# Winners are retired ahead of the updates

**Problem.** With every worker pausing 2 s in 30, n = 32,000 in FP64 took 88.2 s against 53.0 (`6b37e46`, one run). The
holders of a column block moved in step, since each needed the others' winners, and a tile could give its winners only after
its whole update (0004).

**Options.**
- *Compute the winners' rows aside, and leave the tile alone.* The simplest, but the later update computes them again: by
  calculation 10% more arithmetic at n = 32,000 with a lead of 2,048 columns. Not built.
- *Two-level blocking*, with batches of several steps. It holds two batches of inputs for one batch of slack. Not built.
- *Retire in place, and count it.* A tile's `retired` became a number. Its winners are swapped to the top and get the steps
  that were put off, as a thin product. The live rows are then out of the multipliers' order, so each stripe of multipliers is
  copied with the few moved rows put right (`lu/multipliers.cpp`). No arithmetic is repeated. Built.

**A forecast.** Real runs drift by a quarter and take 90 s, and 256 machines cannot be had for a guess. So
`bench/lu/forecast.cpp` runs the real engines on an imaginary clock, with arithmetic and bytes priced. All figures below are
**forecast, not measured**, in seconds of factorisation. It is optimistic: for n = 64,000 on 64 machines it gave 92 s (FP64) and 36 s
(FP32), where the engine before it had measured 176 and 70.

| 16 workers, n = 32,000, FP64, d = 512; lead in steps | steady | speeds wander by 25% | one pauses | all pause, three draws |
|---|---|---|---|---|
| 1, as before | 34.3 | 38.2 | 35.8 | 50.4, 53.7, 59.7 |
| 2 | 34.5 | 36.4 | 36.0 | 48.0, 52.2, 57.1 |
| **4** | 34.8 | 35.3 | 36.0 | 47.9, 52.2, 57.1 |
| as far as the window allows | 35.4 | 35.9 | 36.8 | 47.8, 52.2, 57.1 |
| the same with d = 256 | 36.6 | 36.5 | 38.6 | 62.1, 53.9, 62.5 |

The window is now a number of bytes, so it holds more steps as the matrix shrinks. With ten times the memory, the three draws
were 47.0, 42.4 and 45.7. Asking for multipliers further ahead than for winners' rows stretches the same memory, but over six draws it gave
a mean of 45.3 s against 45.5, and was dropped.

It is bounded by the number of tiles too. With d = 1 a worker has thousands, and twelve steps of their pieces kept its loop so busy that a
third such job did not start within two minutes.

**What I got wrong.** I expected this to cure the pauses. It absorbs wandering speeds, and does little for pauses: on 256
workers the forecast was 793.8 s with and without it. There the tournament's own path is the bound. See 0161.
