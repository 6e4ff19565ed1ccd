# Three ways round a storage quota

Found by the review of 0cc5034. Its three cases hold now.

| how it showed | cause | fix | test, in `SharedDisks` |
|---|---|---|---|
| Pieces that never made a whole part took many times the quota. | They were not counted, and those of an earlier n stayed. | The random count of an upload's parts also asks every worker for its files of pieces, in all shapes. It comes before the pieces are placed, since a request that fails leaves some. | `PiecesCountAgainstTheQuota` |
| Ended jobs' matrices filled the disks, and another user's job never started. | An open upload with `matrix_of` is charged for b alone, and keeps the matrix from eviction. So does a queued job. | A user's unfinished jobs reuse one matrix, or several that together are within the quota. etcd admits them one at a time. | `OpenUploadsKeepNoMoreMatricesThanTheQuotaHolds`, `LoadCasesThatAreOpenedAtOnceKeepOneMatrixOfAQuotasSize` |
| A deleted job's b stayed for as long as its parts were polled, and counted for nothing. | Each inventory put off the collection. That also kept a solved job's cache, and a repeated commit its declarations. | Only an inventory for an unfinished job that holds room does so. | `ADeletedJobsPartsAreCollectedThoughTheyArePolled` |

Charging a load case for its matrix would have shut readers with small quotas out of shared ones, and counted one matrix for each load case.

**Cost.** Two new messages, `AskStaged` and `Staged`. For a user with a storage quota, an upload in pieces asks every worker a few times, opening a load case reads
the unfinished jobs once more, and load cases on more matrices than the quota holds are refused with exit 5 until the earlier ones have ended.

## What a tester found

Counting pieces cancelled an honest upload of scattered single entries, each with its header of 88 bytes, however large the quota. An upload's pieces are now spared a 256th of the quota:
`PiecesThatAreSmallBesideTheQuotaAreNotCancelled`. Such an upload still needs a quota far above its matrix's size.
