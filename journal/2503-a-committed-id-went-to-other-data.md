# A committed id went to other data, and lost voters forgot late requests

**Found by** an independent reading of the documents ([2204](2204-requests-that-name-only-an-id-met-a-later-job.md)).

**How it showed.** A job that lost rows and sender between its commit and its acknowledgement freed its id. After the loss of all voters' disks, a request without `input` or `created_at_s` could then meet the later job, as could a late `DELETE` whose first copy had found none.

**Cause.** Only the job bound its id, and only etcd had the notes of 2204.

**Fix.** Such a commit leaves its digest under a key of its own, on which every commit is conditional (`binding.hpp`). That key and the lists of missed ids have copies in the store before the client hears, and a founding enters them again (`lasting_keys.hpp`).
2204 feared that an abandoned upload would block its id. Only a committed one does, just as it would if no row had been lost. On full disks the copy is left out, so that nothing sound is refused.
An ordinary put was tried first. One paused worker then held a simulated commit up for 1.7 s, so the block now goes to all workers, and the first to answer suffice.

Tests in which other data took the id now demand that it is refused, and that the first data is then solved: the simulation's successor, two in `test_deferred_parity.py`, and `Runs.AWorkerThatWakesLate*`.

**Tests.** `MeantJob.AnIdWhoseInputIsLost*`, `MeantJob.ALateCopyThatOutlivesTheVoters*`.

**Cost.** One small block and one round of confirmations for each such commit, while its job already runs, and for each cancel or delete without `created_at_s` that finds no job. Not timed.
