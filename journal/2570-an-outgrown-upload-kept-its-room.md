# An upload that had outgrown its grant kept its room

**Found by** CI, after [2563](2563-uploaded-rows-were-evicted-after-two-idle-minutes.md).

**How it showed.** An upload asked for a larger shape and was refused. Its pieces stayed on short disks, so two such uploads could wait for each other.

**Cause.** `keeps_flushed_rows` took it for an idle one.

**Fix.** It gives way as it did before. A grant clears the mark, so a later lapse costs no rows.

**Tests.** `Pieces.OnSuchDisksTheyGoSoonAfterTheirRoomWasRefused` and `Pieces.AndInTimeIfNobodyStaysToAskForIt`, unchanged.

**Cost.** Such an upload can again lose the rows of its smaller shape. The commit names them.
