# A late voter's wait could be skipped

**Found by** a reader of the fix of [0841](0841-a-frozen-leader-led-old-disks.md).

**How it showed.** A voter with a lost history began its 10 s of waiting, and was then cut off. When it was back, it voted at once, in the middle of the others' election.

**Cause.** The 10 s ran from the first time that it found itself ahead, whatever came after.

**Fix.** They begin again if it has not found itself ahead for 3 s. A single lost answer does not do that, or a voter whose vote is needed might wait for ever.

**Tests.** `ADiskFromALaterTermWaitsAfreshOnceTheOthersHaveBeenAway`, which fails without the fix, and `ADiskThatIsAheadGivesItsVoteInTheEnd…` for the other side.

**Cost.** Such a start can take 10 s more after each interruption.

**The rest of 0841 stayed open** until [0925](0925-voters-compare-their-logs.md). If the others have applied an entry of an earlier term at or beyond this voter's last index, that would prove its history lost, without a leader.
But it proves nothing while they have not come so far, or if both histories end in one term.
