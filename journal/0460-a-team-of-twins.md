# The low-rank LU runs on two rings of workers, each of which holds every block column once

**Replaced in part:** in the root of skeleton rounds, [4040](4040-the-roots-steps-overlap.md) lets the steps overlap.

**Problem.** The dense factorisation moves 15 GB to every worker, and each step waits twice for sixteen workers, of which one is usually paused.
Compressed, `dam` at 64,000 has 0.4 GB of factors instead of 16. What is left is a chain of 125 to 250 short steps, so the layout must be chosen for latency and for pauses, and not for flops.

**First, a seam.** A job's life (`coordinator.cpp`) now knows only `EpochRun`, which the dense and the low-rank method each implement, and a worker knows only `EpochSession`.
The stored matrix (`src/matrix`) knows no epoch. Refinement, the gate, batches of right-hand sides and transposes are therefore shared, and were not written twice.

**The layout.** A model of 256 machines, made before any code, gave these seconds, healthy and with all pausing: the dense grid with compressed pieces 116 and 296, a 2-D team 77 and 124,
whole columns on 32 workers 89 and 108, and the same held twice with 16-bit multipliers 54 and 59. We built the last, and single holders as its special case ([0495](0495-twins-and-the-teams-size.md) compares them).

- A worker holds whole block columns, so the tournament and the pivot rows need no message. Only the packed multipliers travel.
- They go round a ring in the order of the columns. The holder of the next column has them first, and everybody sends and receives them once.
- A worker *pulls*. It asks its predecessor for the bytes, and three others only whether they have them. One that has had them for a hop's time is asked for the bytes too.
  So a paused relay costs a tenth of a second and no doubled bytes while all is well. Pushing would need somebody to notice the silence.
- What a column becomes depends only on the multipliers, never on timing, so twins agree to the bit. Each panel's digest covers the one before.
  A column refuses a step of another chain. The next epoch then keeps the longest chain, and the attempt goes on with single holders, since whatever made the twins differ may do so again.

**Measured** on 64 machines, `dam` 64,000, the factoring alone: 7.7 s healthy and 9.2 s with all pausing at tolerance 1e-3; 10.8 and 13.2 s at 3e-4. The dense method takes 55 and 101.

**The checkpoint** is the finished panels in the protected store, since a whole team is only a minority. Idle workers save them, off the chain. Arithmetic waits only if the checkpoint lags by 40% of the budget for lost work.

**Rows are gathered**, once, as 16-bit numbers, and the diagonal tile in 32. That is a quarter of the matrix, of which three quarters cross between sites: 0.23 to 0.27 matrices a solve, against a limit of 0.5 and an aim of 0.1.
It is also the longest part of loading, 14 of 22 s at 125,000 on 64 machines, and two thirds of that is the bytes' CPU time.

**Wrong guesses.**
- We thought that a team's CPU would be the limit. At 125,000 its workers computed for 8 s of 28. The chain is the limit: receive, recompress the next column, factor.
  The timeline showed a long recompression, begun two steps before a column's turn, still running when the turn came. It now begins eight steps before.
- We thought that fewer bytes were worth rougher factors. At 125,000 that took 12 passes and 38 s of refinement; a tolerance of 3e-4 took 7 passes and 17 s, and added 8 s to the factoring.
