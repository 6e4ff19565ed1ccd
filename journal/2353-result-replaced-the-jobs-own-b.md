# result replaced the job's own b

Found by an independent check of the clients.

**How it showed.** `result ID -o b.npy` wrote x over the loads.

**Cause.** The command has no inputs to compare, and loads have the shape of an earlier x.

**Fix.** The job's status has the digest of b's first part. `result` refuses a file whose numbers have it, in any format, unless they are x too.

**Test.** `test_result_replaces_an_earlier_x_but_not_the_jobs_own_b`.

**Cost.** `result` reads up to 8 MiB of the file that it replaces, or all of a text, once for each order and raw type. The first fix had overlooked raw files.

**What is left.** A small b that is followed by scales has another digest. The loads of another job cannot be told from its x.
