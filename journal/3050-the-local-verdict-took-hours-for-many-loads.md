# The stand-ins' own verdict took hours for many loads

**Found by** an independent check of [2850](2850-the-real-librarys-x-gets-the-verdict.md), which caused it. Without room in the cluster, an inverse of order 1,200 took 13 s in place of 0.19 s. At order 20,000 that would have been 17 hours, whatever the cores.

**Cause.** Each product was scalar, in extended precision, on one thread, and for eight loads at a time.

**Fix.** Products go by tiles of FP64, each scaled by a power of two, for up to 64 loads at a time. Their sums have twice the digits of FP64, which is more than before.
Only where more than eight loads meet A itself, and the verdict asks for working precision, are they plain FP64, as in the cluster. A tile or a run of x that spans more than 2⁴⁴⁰ takes the old loop. No test or limit of the gate has changed.
A lone process uses as many threads as its affinity and the real library's variables allow. The bits do not depend on their number.

**Tests.** `test_no_room_costs.py`: an inverse against one pass in extended precision, and 70 loads in units from 10⁻²⁵⁰ to 10²⁵⁰.

**Cost,** in seconds of CPU on one thread of a busy machine, measured once:

| | the real library | before | now |
|---|---|---|---|
| inverse of order 1,200 | 0.17 | 13.8 | 2.0 |
| inverse of order 2,400 | 1.1 | | 13.5 |
| `dgetrf` of order 4,000 | 1.3 | | 2.7 |
| `dgetrs` on it, one load | 0.007 | 0.38 | 0.24 |
| the same, 256 loads | 0.20 | | 4.6 |

So an inverse still takes twelve times the real library's work: by extrapolation two hours of CPU at order 20,000, most of which the threads share. A later solve takes 20 to 35 times.
With 64 loads or more, each process needs some 6 kB for each row of A, or 9 kB if it is complex.
