# Three ways round a storage quota (open)

Each test is expected to fail.

| how it shows | cause | test |
|---|---|---|
| Pieces that never make a whole part take many times the quota. | They are not counted, and those of an earlier n stay. | `SharedDisks.PiecesCountAgainstTheQuota` |
| Ended jobs' matrices fill the disks, and another user's job never starts. | An open upload with `matrix_of` is charged for b alone, and keeps the matrix from eviction. | `SharedDisks.OpenUploadsKeepNoMoreMatricesThanTheQuotaHolds` |
| A deleted job's b stays for as long as its parts are polled, and counts for nothing. | `stored_parts` answers for a deleted job, and each inventory puts off the collection. | `SharedDisks.ADeletedJobsPartsAreCollectedThoughTheyArePolled` |
