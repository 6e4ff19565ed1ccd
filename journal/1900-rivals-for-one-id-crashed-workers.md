# Rivals for one id crashed workers

An independent check of small jobs found it. Thirty tasks submitted thirty small systems under one id, and three workers of four died of SIGSEGV.

**Cause.** A job lists eight uploads. The path of one request took its upload's number from one reading of the job, and the job from a later one, in which rivals had pushed that upload out.
`note_other_version` looked the number up, and used `end()`. Every write tested "is this still my upload?" by hand, and this one did not.

**Fix.** `listed_upload()` is the only lookup by number. `Admitted`, which every store of a part takes, can be made only from a reading that has the upload, and carries a copy of it.
Every write to the job on behalf of an upload goes through `update_if_open()`: the commit, the abort, the two marks, dropping the other uploads, and the quota's cancel.
That cancel is now put on record before its client hears of it. A submission that was pushed out is told to repeat.

That alone left thirty rivals pushing each other out for half a minute, and none won. So a small job that finds another's upload only just begun waits three to eight seconds for it.

**Tests.** `Rivals` races 32 clients on both paths in the simulated world, with a cancel or a deletion among them. `test_small_jobs_that_race_for_one_id_end_no_worker` does it on real processes.

**Cost.** One more copy of the upload's few fields for each part. A small job waits up to eight seconds if another has just been abandoned under its id.
