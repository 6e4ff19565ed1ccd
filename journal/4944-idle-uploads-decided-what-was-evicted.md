# Idle uploads decided what was evicted

**Known** from [4707](4707-an-idle-claim-evicted-every-cache.md) and [4606](4606-an-open-load-case-weakened-a-cache.md). Both took an upload that had been opened for one that was at work.

## A young claim evicted caches

**How it showed.** An upload was opened and abandoned. Within two minutes another came that did not fit beside it, and caches were evicted for both.

**Cause.** Touches come only every 30 s and have no time, so a young upload was believed without one.

**Fix.** Age no longer counts. Caches go only for uploads that have shown life since the claimant came: by a touch, or by storing more. The second is seen at the claimant's next request.

**Tests.** `RivalsForRoom.HaveNoCacheEvictedForOneThatHasJustBeenAbandoned`, and `…HaveCachesEvictedAsSoonAsTheOtherStoresAPart`.

**Cost.** While room is short, each request of a waiter asks the workers once more for each granted upload that has yet to show life. Beside an upload whose sender only computes, the waiter gets in when that stores a part, or lapses.

## An idle load case held off an eviction

**How it showed.** A load case was opened and left. On full disks its matrix stayed for an hour, or until another upload had waited for two minutes.

**Fix.** A load case holds its matrix only while it is at work. Workers renew that every 4 s while they take its b or commit it. After 20 to 30 s without, its claim lapses, and leaves the matrix a cache, which stays for as long as there is room.
If the matrix has gone meanwhile, its own job still takes it again for the load case. Its next request is granted room again. A commit that a lapse has overtaken was already refused and repeated, so it needs no hold of its own, as 4606 had thought.
Format 5 takes a lapsed claim to have no use of the matrix, and would leave that use behind. So this waits for `upgrade finish`.

**Not chosen.** The existing lapse, which drops the use: a load case whose lender has been deleted would lose its matrix on empty disks. Or a release whenever room is wanted: it would spoil every commit that takes longer than the waiter's next request.

**Tests.** `Matrices.ACacheWithAnIdleLoadCaseIsEvicted…`, `…ACacheStaysOnFullDisksWhileALoadCaseIsAtWork` and `…AnIdleLoadCaseGoesOnIfNobodyHasNeededTheRoom`.

**Cost.** The coordinator reads the list of uploads every 5 s. A load case that is committed within 4 s pays nothing. An idle patch still holds its base, since it has rows of its own to lose.
