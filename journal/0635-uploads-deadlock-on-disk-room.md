# Uploads deadlocked on disk room

**Found by** the review of 0cc5034. An upload waited for room for ever on an idle cluster, and other users' uploads waited behind it.

| how it showed | cause | fix |
|---|---|---|
| Corrected data is sent under an abandoned upload's id, on disks with room for one such job. | The abandoned parts were kept as the new upload's own. | After 20 s of full disks, an upload or provisional job that has more stored than it claimed gives up its grant, and gets the next only when its whole claim is free. Erasing single parts would [be unsafe](0606-erasing-only-after-the-acknowledgement.md), and free no file. |
| A site is lost just before a commit, and the job's parity no longer fits. No job is taken again. | The first in line never gave up its room, and its parity counted against every later upload. | Parity that could not fit even alone is not begun. If others want room, the job leaves the line until it could. An upload that stalls so does likewise. |
| A matrix that fits as a file does not fit in ranges of columns. | A file of pieces went only once all their parts were stored. | On short disks each part's pieces have their own files, and a worker assembles a sixteenth of its parts at a time. A part takes at least as much as its pieces, so the claim covers both. |

**Tests.** `SharedDisks.AnAbandonedUploadsPartsMakeWay…` (two), `PiecesThatCompleteEveryPartAtOnce…`, `AJobWhoseParityNoLongerFits…` and `AnUploadThatNoLongerFits…`, both of `StayingSender`, and
`FourSharedDisks.AMatrixThatWasGrantedRoomCanComeInPieces`.

**The cases again.** `uploads_abandoned_parts_fill_disks`, `uploads_job_without_room_blocks_all` and `uploads_pieces_deadlock_on_disk` hold.
In the simulated cluster, each was also tried on 14 sizes of disk, from 4.35 to 7.2 shares. Claims do not count whole pages, or the page that declares each part.
So a matrix of 3 MB in pieces still waited for ever on disks of under 1.9 MB, where it does not fit: its parts and their declarations alone fill them.
Its first piece is now refused, with the advice to send it whole, unless the disks have three pages more for each part. That takes 2.0 MB. `TinyDisks.AMatrixInPiecesIsSolvedOrRefusedAtOnce` tries both sides of that line.

**Cost.** An upload that starts afresh or gives way may have to send all its parts again, after some 40 s. If its senders have left, the commit names the gaps. On short disks, fewer parts are assembled at once, and pieces take an fsync for each part in a message, and not one for the message;
that was not timed. `Claim` has two new fields.

**An abandoned b.** A tester found that a provisional job kept an abandoned upload's large b, which was a cache only while the job uploaded. If its parity then did not fit, it started afresh
for ever. Now the b of any job that starts afresh is a cache, as its A is: `AnAbandonedUploadsLargeBMakesWayToo`. So its client may have to send its own b again too.
The audit found the same with an abandoned A, which is mended.
