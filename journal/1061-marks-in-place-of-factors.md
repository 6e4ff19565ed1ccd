# Marks in place of the factors

**Problem.** Our `p?gesv` left A unfactored. ScaLAPACK's `pdgetrs` then returned nonsense with INFO = 0. With NRHS = 0, which is a way to factor, we did nothing at all.

**Decision.** Once the job is acknowledged, every number of A becomes a NaN, and we supply `p?getrs` as a load case on the stored matrix. It must find the job from its arguments:

| key | verdict |
|---|---|
| A's address | a copy of the factors is lost, and reused memory finds another matrix |
| IPIV | too short for small n, and nonsense in it sends `p?laswp` out of bounds |
| the spare bits of a quiet NaN | arithmetic keeps them, so factors that a program has scaled would give the unscaled x |
| **those of a signalling NaN** | chosen: a copy keeps them, and any arithmetic changes a bit |

`p?getrs` compares every number. Few programs read its INFO, so a failure also fills B with NaNs. `p?getri` and `p?gecon` refuse marks. Real factors go on to ScaLAPACK through `dlsym`, which needs it as a shared library.

**Left open.** The stored matrix is a cache. If the cluster drops it, `p?getrs` fails, and the program no longer has A.
