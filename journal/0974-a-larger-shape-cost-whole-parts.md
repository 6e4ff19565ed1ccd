# Opening an upload with a larger size could cost its whole parts

An independent tester found it while attacking the fix for [0990](0990-a-larger-shape-cost-the-pieces.md), which had covered only pieces.

**How it showed.** On disks that were short enough to evict caches, an upload that was opened with n + 1, and then with n again, lost copies of its stored parts. No job was acknowledged without its input.

**Cause.** Between giving up its room and getting more, the upload held no claim, and the parts of such an upload are a cache.

**Fix.** The claim records when a larger shape outgrew it. Until the request has an answer, and for a minute at most, the upload keeps its parts and its pieces.
One rule, `awaits_more_room`, now serves both, in place of the timer that each worker kept for pieces.

**Test.** `Pieces.AndSoDoTheirPartsOnDisksThatKeepNoCaches` fails without the fix. The function with which 0990's tests send an upload back into the line now sets that time too; an independent checker found them as strict, by mutations.
On a real cluster with disks 90% full, 12 of 34 parts were lost in a minute before, and none in 160 rounds now.

**Cost.** One more field in a claim. The parts of a sender that dies at that moment stay a minute longer.
