# A saved handle or a pickle reached another matrix

**Found by** an independent check of the clients. Octave's `lu`, saved and loaded in a later run, solved with and freed that run's matrix. Python's pickled factors did so on another cluster, through `lu.job` and `free`.

**Cause.** Every process counted its handles from one constant. Python passed only the id.

**Fix.** Each process, a forked one too, counts from a random number of 62 bits, so a foreign handle is an error in C, Fortran and Octave. `lu.job` carries the input's digest and is confirmed as a pickled `Job` is, and `free` goes through it.

**Tests.** The first two of `test_handles.py`. **Cost.** One more request in `free`.
