# One user stopped everybody's uploads

On empty disks. The review of 0cc5034 found all but the third, which came from reading the code for this fix. The review's two cases hold now.

| how it showed | cause | fix | test |
|---|---|---|---|
| After 1.6 million tiny pieces, no later upload started. | One user could have all the pieces that a worker lists. The refusal was taken for a full disk, and a stalled upload holds up those behind it. | A user gets two thirds of what the others have left of the list. More is refused as over the quota, which stalls nothing. | `StagedPieces.OneUsersTinyPiecesLeaveRoomForAnotherUsers` |
| An upload that waited for room, sent nothing and was touched by `assemble` held up others for ever. | Only owners who held room were passed for idleness. | So is one who could have had the room and has not asked. One that waits for a job to end keeps its place, or small uploads would starve a large one. | `SharedDisks.AWaitingUploadThatSendsNothingHoldsUpNoOtherUser`, `AnUploadThatWaitsForAJobToEndIsNotPassed` |
| So did one that had once met full disks. | It stays stalled until it stores a part, and nobody behind it looked any further. | It is passed for idleness like any other. | `SharedDisks.AnUploadThatOnceMetFullDisksAndSendsNothingHoldsUpNoOtherUser` |
| Two users' slow documents blocked a third's at one worker, where docs/security.md says five. | One document could take the pool's whole reserve. | The reserve holds four of the largest, and [small ones](0630-parsed-documents-are-in-no-pool.md) need no place. | `test_two_users_slow_documents_hold_up_no_third`, `test_four_users_slow_documents_hold_up_no_fifths_large_one` |
| Toggling the shares of a queued job delayed everybody's jobs by 5 to 15 s. | No job starts while another is starting, and the write that starts one lost to each change of its record. | A queued job takes a change of shares only after half a second without any change. | `AQueuedJobWhoseSharesKeepChanging.StartsAtOnceWhenItsTurnComes` |

**Cost.** Slow documents can hold 48 MiB more of a worker. Beside a user with 2²⁰ pieces on a worker, the next gets a third of that. `share` and `unshare` take half a second
longer on a queued job. Behind a stalled upload, those that wait now measure the disks.

**Attacked** by a tester: by reading only, which found nothing.
