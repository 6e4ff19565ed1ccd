# A repeated factorisation stored nothing, and a load case kept nothing

**Found by** an independent check of matrices. After a named pin's end, `factor` and `lu_factor` showed the old solved job and succeeded, and every solve then failed. And a matrix went with its first job, although a load case had asked for a day.

**Cause.** All three clients looked only at the job's state. Only the job that brought a matrix had a use that caches.

**Fix.** Every factorisation ends in `pin_factored`. If the matrix is gone, the job takes its parts again, and the client submits once more. Blocks get `FARSOLVE_INCOMPLETE`, and are handed over again.
A patch, a model, a pipe or the rows of a run cannot be sent to an ended job, and are refused with the advice to take a new id.
An owner's load case caches as the first job does. A reader's does not, since a reader must not decide how long another's numbers stay.

**Tests.** `test_factoring_again_after_the_pins_end_stores_the_matrix_again`, and `ALoadCaseKeepsItsMatrixAsACacheForItsOwnTime`.

**Cost.** Every job on a matrix reads its uses, and each load case now leaves one. So every two minutes the coordinator forgets all but the latest 64. That matters only to someone who deletes the first job and those 64, and keeps older ones.
