# Two uploads were granted the same room

**Found by** reading the ledger.

**How it showed.** Two uploads whose claims had lapsed came back at once. The disks held one, and both were granted.

**Cause.** A grant did not depend on the ledger that it had read, and a lapsed claim is not counted.

**Fix.** Each reads the ledger again after its own grant, and goes back into the line if it no longer fits beside a newcomer. Of two, the later sees the earlier.

**Test.** `RivalsForRoom.AreNotBothGrantedWhenTheyComeBackAtOnce`.

**Cost.** One more read from the voters for each grant, unless hundreds like it would fit.
