# In Octave, a single b had a sound matrix refused

**Found by** an independent check of the clients, at a condition of 10⁸. Later load cases on that job were refused too.

**Cause.** `farsolve.m` stated b's class as `entry_error`, which counts for A and is inherited.

**Fix.** `farsolve_commit` takes floats, as `farsolve_lu_solve` does, and their rounding counts for b alone.

**Test.** `callers/caller.m`. **Cost.** Such a call no longer has the input that it had under the earlier release.
