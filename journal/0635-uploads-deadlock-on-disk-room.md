# Uploads deadlock on disk room (open)

An upload waits for room for ever on an idle cluster, and other users' uploads wait behind it. Each test is expected to fail.

| how it shows | cause | test |
|---|---|---|
| Corrected data is sent under an abandoned upload's id, on disks with room for one such job. | The abandoned parts are kept as the new upload's own. | `SharedDisks.AnAbandonedUploadsPartsMakeWayForOtherDataUnderItsId` |
| A site is lost just before a commit, and the job's parity no longer fits. No job is taken again. | The first in line never gives up its room, and its parity counts against every later upload. | `SharedDisks.AJobWhoseParityNoLongerFitsHoldsUpNoOtherUser` |
| A matrix that fits as a file does not fit in ranges of columns. | The claim does not count the pieces, whose file goes only once all their parts are stored. | `FourSharedDisks.AMatrixThatWasGrantedRoomCanComeInPieces` |
