# Every job had the same probe

Found by the review of 0cc5034.

**How it showed.** Singular matrices whose left null vector was orthogonal to the probe were solved with no warning.

**Cause.** With FP32 factors the probe is the only test of singularity, and its seed was a constant. So was that of the condition estimate.

**Fix.** Both take the attempt's random id as their seed. It is drawn after the commit has fixed the matrix, owes nothing to what the user chooses, and is
in the job's record, so every epoch asks the same questions. Certificates of jobs that earlier releases solved are ignored.

**Test.** `test_a_singular_matrix_cannot_be_made_to_fit_the_probe`.

**Cost.** The condition estimate, and near a threshold the rung that succeeds, may differ between two jobs with the same data. A load case on an earlier
release's job repeats the probe.

**What an independent attack found.** No test that now varies. The gallery's systems were judged with 200 seeds each, and the low-rank tests' with 20 to 2,000. Only `twin-rows`
(its warning) and `wright` (the rung that succeeds) depend on the seed, and no test asks for either.
