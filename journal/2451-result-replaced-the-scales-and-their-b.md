# result replaced the scales and their b

Found by reading [2353](2353-result-replaced-the-jobs-own-b.md).

**How it showed.** For a job with `--scales`, `result ID -o b.npy` and `-o sizes.npy` wrote x over those inputs.

**Cause.** The scales follow b in one upload, so the digest of its first part was not that of b's file.

**Fix.** `result` fetches the scales, and compares the file with them, and with b as it was sent.

**Test.** `test_result_replaces_neither_the_scales_nor_the_b_that_they_follow`.

**Cost.** One request, if the job has scales and the file exists.

**What is left.** Once the service has dropped the scales, it cannot tell. Another job's loads are replaced on purpose: steps in time that take turns with two files ask for just that (`test_steps_in_time_may_take_turns_with_two_files`).
A raw matrix of order m has the bytes of an x with m² entries, and a square table those of an n × n x. `test_x_replaces_no_matrix_that_has_the_size_of_an_x` is expected to fail.
