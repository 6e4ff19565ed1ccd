# Requests that name only an id met a later job

**Found by** an independent reading of the documents, which made it an exception.

**How it showed.** A `DELETE` over HTTP is held up on its way, its repetition finds no job, and its client makes one. The first copy then deleted that. And a client whose unacknowledged input was lost could fetch the x of whoever took the id next.

**Cause.** `created_at_s` and `input` were optional.

**Fix.** Each is required wherever the cluster has seen that the id could mean two jobs: [`meant_job.hpp`](../src/node/api/meant_job.hpp). Requiring them always would break every program that uses HTTP.
Keeping a lost input's id bound for good was considered too, but then an abandoned upload would block its id.

**Tests.** `MeantJob.ALateCopy…` and `MeantJob.AnIdThatHasHadTwoInputs…`.

**Cost.** One more read of etcd for such a request. A program that deletes an id before and after it uses it must give `created_at_s` the second time: that request has the bytes of a late copy.
Some 16,000 missed ids are remembered for each user. The notes are only in etcd, so the loss of every voter's disk takes them.
