# A large matrix by columns could not be repeated

Found by an independent tester, on a real cluster.

**How it showed.** A C program that handed over a matrix of more than 32 MB by columns, and was run again with the same id and numbers, got `FARSOLVE_CONFLICT`:
"takes no more rows". By rows, or with a smaller matrix, it got its x. No x was wrong.

**Cause.** The library keeps 32 MB of blocks to make whole parts of, and sends the rest as pieces. A handle counted as having the whole matrix only if it knew the digest of every part.
A committed job takes no pieces and assembles none, so the handle was refused like the late sender of a share.

**Fix.** If the job has been committed and the handle's blocks cover the matrix, a flush waits for the job's acknowledgement, which fixes its matrix for good, and reads the digests of its parts.
The handle's whole parts must have those. A worker cuts each of its pieces out of the stored part, and that must have the piece's digest. Only then does the commit name the job's parts.
Anything else is refused as before: one other bit, a gap, or a part that is gone. `farsolve upload` and the Python package are not affected.

**Test.** `test_a_large_matrix_by_columns_can_be_repeated_only_with_the_same_numbers` fails without the fix. It also changes the last bit of each corner, leaves out a column, and changes b.

**Cost.** Such a repeat has one worker read A, 16 parts to a request. At n = 6,000 on one machine it took 7 s, where the first upload took 3. It was not measured at full size.
If the job is not acknowledged within a minute, the call is `FARSOLVE_UNAVAILABLE`.

**A case that the fix missed.** An independent tester had two handles flush the same matrix under an id where a third had left other numbers. After the first had committed, the second got a conflict:
with nothing left to send, it never learnt that the job was closed. Now such a handle also makes the comparison when its commit is a conflict, at the same cost, even if only b differs.
`test_a_twin_that_had_flushed_before_the_commit_repeats_it_though_a_rival_left_other_numbers` fails without that.

**What is left.** Once the cache has dropped A, by default a day after the job has ended, such a repeat is still a conflict. Of A, the job then has only a digest of its parts' digests,
and a part's digest needs its entries row after row, which a handle cannot have without keeping all columns. To accept it unchecked could return the x of other numbers.
`farsolve_attach` gets x, and a repeat by rows works. `test_a_large_matrix_by_columns_can_be_repeated_after_the_cache_has_dropped_it` is expected to fail.
