# A model that differs between processes was solved

**Found by** an independent check of the core. Row 101 of 200 depended on a value that each process drew. The job was solved, and after a restart a load case with the same b gave another x.

**Cause.** The trial samples the rows, one process can evaluate all of a small job, and the referee's checksums lasted for one job.

**Fix,** in two parts, both in code that every method shares. A model cannot be patched.

- Before a worker reports new parts, it repeats them in a new process, for up to 0.25 s of CPU time. That is all of a small matrix. A load case fails with a job that was convicted, since cached rows would hide the fault.
- That misses a value drawn from the clock, and most rows of a large matrix. So a solved attempt's `detail` has a digest of all parts' checksums, and the kind of processor. Load cases and held solves must match it.
  If they do not, other workers of that kind evaluate every part. One odd worker then shows as a dispute, and is left out. Otherwise the job fails. A change to the tiles or the checksum must also change the words of that detail.

**Not chosen.** Repeating every part would double the first pass of a large job, and still miss the clock.

**Tests.** `test_unsteady_model.py`, `HeldModel`, and in `computed_test.cpp` those with load cases, which also cover a steady model, one odd worker and new processors.

**Cost.** Each worker opens the model at least once more, and spends up to 0.25 s and one part. Warm load cases do not. A model's load cases share passes only if they name the same job.

**Left.** Nothing is compared if the named job is deleted before the load case runs (an expected failure in `computed_test.cpp`), was never solved, or was solved by an earlier release.
Nor if no live worker has its kind of processor, since a sound program may round otherwise there, or if a coordinator takes over after the last pass.
