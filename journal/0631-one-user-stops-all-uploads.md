# One user stops everybody's uploads (open)

On empty disks, in three ways. Each test is expected to fail.

| how it shows | cause | test |
|---|---|---|
| After 1.6 million tiny pieces, no later upload starts. | One user can have all the pieces that a worker lists. The refusal is taken for a full disk, and a stalled upload holds up those behind it. | `StagedPieces.OneUsersTinyPiecesLeaveRoomForAnotherUsers`, which shows the refusal and not the stall |
| An upload that waits for room, sends nothing and is touched by `assemble` holds up others for ever. | Only owners who hold room are passed for idleness. | `SharedDisks.AWaitingUploadThatSendsNothingHoldsUpNoOtherUser` |
| Two users' slow documents block a third's at one worker, where docs/security.md says five. | One document can take the pool's whole reserve. | `test_two_users_slow_documents_hold_up_no_third` |

Seen once, and without a test: toggling the shares of a queued job delays everybody's jobs by 5 to 15 s.
