# Ids with an owner, and quotas without a counter

**Ids.** An owner field with checks would have left one id space: a taken id tells that a job exists, and every path to a job, a bucket or a timeline would
need its check. Instead the API turns `ID` into `OWNER/ID` before anything else sees it, and the job table, the store and the solver did not change. Buckets
are named for the id, so digests and deduplication cannot cross users either. The first admin's ids have no prefix, so data from before is that user's.

A search for job ids in sentences found one leak that scoping did not close: "Waiting for job X to end" named other users' jobs.

The test compares the bytes of twelve kinds of request for a solved, an uploading, a deleted and an absent job of another user.

**Quotas.** A total for each user would have to be corrected by every path that ends, expires or restores a job, and one missed path would drift for ever.
So each job has a charge, written in the job's own transaction by the one function that writes jobs, and a total is a range read. Two admissions could both
read the old total, so each also writes one key of its user and depends on it. Users without a quota skip both.

The matrix of an ended job is not charged. It is a cache, which is evicted without a write to etcd, so its charge could not be kept true.

**What a charge does not see.** Parts with other digests or shapes lie side by side until the commit, so that racing uploads cannot spoil each other. A user could
thus open a job with n = 1 and store without end. Refusing such parts would need a write to etcd for each part. Instead a worker counts the upload's
blocks with probability 2 × part / charge, which is twice in an honest upload and at once for an oversized part, and cancels it above three times the charge.
