# A model that differs between processes was solved

**Found by** an independent check of the core. Row 101 of 200 depended on a value that each process drew. The job was solved, and after a restart a load case with the same b gave another x.

**Cause,** by reading. The trial samples the rows, one process can evaluate all of a small job, and the referee's checksums last for one job.

**Open, and not yet tried.** A solved job could record a digest of its parts' checksums, which its load cases must match. The test is `test_unsteady_model.py`, which is expected to fail.
