# Early parity was counted twice

**Found by** an independent test of coded uploads on slow lines.

**How it showed.** Most slabs had their parity from the upload. The last never got theirs, though the disks had the room that the manual asks for, and two lost workers of eight took the cache.

**Cause.** The acknowledgement asked for room for all the parity, on disks that held most of it. Repair asked for more still.

**Fix.** The acknowledgement credits each disk with the fragments of that matrix which it has. Repair asks for the manual's room, and only for the blocks that lack parity.
It keeps its larger margin for a cache whose spares were evicted, so that it cannot fight the collectors.

**Tests.** `RoomForParity.*`. **Cost.** One more inventory, only if the disks seem too full without it.
