# Waiting pieces stood in the way of uploads

An independent tester found it on a real cluster with small disks, while attacking the fix for [0990](0990-a-larger-shape-cost-the-pieces.md).

**How it showed.** An upload had left the pieces of most of a matrix. When it had to ask for its room again, after a lapse or a larger shape, it waited for room that only its own pieces took.

**Cause.** A claim was credited with the upload's stored parts, but not with its pieces. And pieces that no claim counted were dropped only from a disk that was more than half full, whoever needed the room.

**Fix.** An upload's own pieces count towards its claim. Those of an upload without a claim go when somebody asks for their room, as caches do. Those of an earlier shape go if the new one has met full disks.

**Tests.** Four `WaitingPieces` tests fail without the fix. `OfAnActiveUploadStayWhileAnotherUserWaits` holds what must not change.

**What an independent attack found.** The case holds on a real cluster. But the first version dropped an earlier shape's pieces whenever anybody wanted room, which brought 0990 back:
`OutliveAnotherShapeWhileSomebodyElseAsksForRoom` fails with it. And abandoned pieces of the same shape blocked their id: see [0954](0954-a-dead-senders-pieces-blocked-their-id.md).

**Cost.** Such pieces must be sent again, and the commit names them. An upload in pieces that does not fit at once asks every worker for the size of its pieces.
