# An earlier release's Octave call with a single A could not be repeated

**Found by** an independent check of [2654](2654-octave-lowered-the-error-of-a-single.md), whose fix caused it.

**Cause.** The client no longer stated single's error by default, and a stated error is part of a job's data.

**Fix.** It states it again. The matrix's rounding still outweighs a smaller one of the user's.

**Test.** `caller.m`. It costs nothing.
