# In Octave, a stated error lowered that of a single A

**Found by** an independent check of the clients: with `'entry_error', 1e-14`, a single matrix with a condition of 10⁹ got a wrong x.

**Cause.** A travels as double, and its class was passed on as a stated error, which the user's replaced. Only a function's first row was looked at.

**Fix.** Any single block gives the commit a `matrix_rounding`, as in the other clients.

**Test.** `caller.m`. It costs nothing.
