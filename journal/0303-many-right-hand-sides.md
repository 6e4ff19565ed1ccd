# A thousand right-hand sides: looked at, not changed

They take 100 s at n = 32,000. We profiled 1,000 on stored FP64 factors of n = 10,000, with 8 workers on a machine at a load of 34 to 78.
The workers computed for 8 to 14 s of 22. Of that, products were 39%, the residual's packing and magnitudes 16%, and the sweeps' scattering 7%: no one thing.
The rest is waiting, since each batch goes through solve, residual and the coordinator's bookkeeping in turn. So we tried smaller batches, side by side:

| MiB in a batch × batches at once | seconds |
|---|---|
| 32 × 1, as it is | 24, 31, 22 |
| 16 × 2 | 29, 19 |
| 8 × 4 | 21, 21 |

That is within this machine's noise, and it would put concurrency into the code that gives the verdict, so it was not kept. It deserves a trial on quiet machines;
the idle half of the time bounds the gain.
