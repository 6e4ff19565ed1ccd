# Two refusals of a patch passed for bad input

**Found by** an independent check of clients' requests under faults.

| how it showed | cause | now |
|---|---|---|
| A complex patch whose id a real matrix had taken was exit 2, "the matrix is real" | The opening returned the other job's plan, and the client held its patch to that | The opening refuses it, with exit 4 |
| An acknowledged patch that was repeated during a fault was exit 2, "needs its matrix again", and was solved later | Parts that no live worker had counted as lost | While a worker is down or the disks are full, that is exit 3, with the same advice |

**Tests.** `test_a_complex_patch_is_told_that_a_real_matrix_has_its_id` and `LostInput.ALoadCaseThatIsRepeatedWhileItsMatrixIsAwayIsNoBadInput`.

**Cost.** None.
