# LAPACK's drivers dropped the stand-in's INFO

**Found by** an independent check of the stand-ins. `?gesvx` succeeded with an X of NaNs, `p?gesvx` with RCOND = NaN or the last X, and a failed `p?gesv` left the loads in B (1740).

**Cause.** LAPACK's own `?getrs` and `?gecon` cannot fail, so its drivers do not look. Our `?gecon` also gave RCOND = 0 for a refused solve.

**Fix.** `?gesvx`, `?gerfs`, `p?gesvx` and `p?gerfs` run under a `Driver`, which hears each inner failure and reports it. A failure under any other routine of LAPACK ends the program.
At first that took in LAPACKE, which hands INFO on, where it lies in the same library as in OpenBLAS. An independent check of this fix found that.
`p?gesvx` needs `p?gecon`, which we refuse, so it factors with ScaLAPACK. A refused `?gecon` is an error, and a failed `p?gesv` leaves NaNs in B.

**Tests.** The two of `test_only_copy.py` that name drivers. **Cost.** `p?gesvx` does not use the cluster.
