# A late boot erased a flushed upload

**Found by** an independent test of power cuts.

**How it showed.** Three workers of eight came back with old disks, and three booted late. A commit in between erased every slab.

**Cause.** The store says `not_found` once the live workers have answered, if they are a majority. One such reading of the cut aborted the upload.

**Fix.** Unless its senders can send all again, an upload is aborted only if every worker of the cluster answers, and none has the cut. Otherwise the commit is exit 3.

**Test.** `CodedUpload.ThatIsFlushedIsAbortedOnlyIfEveryWorkerLacksItsCut`.

**Cost.** If the cut is really lost, such a run waits until every worker is back or removed. A new run does not.

## What each abort or erasure of an upload rests on

| what goes | the evidence |
|---|---|
| an upload without its cut | the above; or the live workers' word, if its senders stay |
| an upload with a mark that it was aborted, or with marks of two cuts | a block that was found |
| an upload with two versions of a part, on full disks | both were found, and its run is not an issued one |
| a job's other uploads, on full disks or over the quota | the record. Flushed ones stay |
| an upload that stores three times its charge | blocks that were found. Silence only lowers the count |
| a run that is idle or ended | the record's time, or its owner's request |
| blocks that a commit does not name | the manifest of an acknowledged job |
| a spare coding of a slab | another was found with all its parity |
| an open load case whose matrix is gone | the store's `not_found` with no worker down, or no piece of the matrix on any live one. It holds only a b, which its sender still has |
| pieces | their part is stored, or the record no longer needs the upload |

One mistake of the reverse kind showed in this reading. A run that its owner had ended left no mark, so voters that went back brought its rows back. It has one now: `SpoiledRuns.ThatWereEndedGiveNoRowsThoughTheVotersForgetThat`.
