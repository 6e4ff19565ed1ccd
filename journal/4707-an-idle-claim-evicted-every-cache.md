# An idle claim evicted every cache

**Found by** an independent test of the core.

**How it showed.** One upload was opened and abandoned. The next did not fit beside its claim, and every cache was evicted from disks that were empty. Only then did the claim lapse.

**Cause.** Room was made for all claims at once, while idleness is counted only from the newcomer's arrival. Since large uploads stay for a day it was likelier, but any upload could do it within its first hour.

**Fix.** Caches are evicted only for claims that are young, or that this worker has seen touched. The others lapse first, or show life.
An independent check showed that a young claim still cost every cache, though that could not let the newcomer in. So nothing is evicted for an upload that would not fit even on empty disks. What can really be evicted is only estimated, and too low a guess would make it wait for ever.

**Tests.** `RivalsForRoom.HaveCachesEvictedOnlyIf…`, `…HaveNoCacheEvictedIf…` and `test_an_abandoned_upload_gives_way_before_any_cache`.

**Cost.** Beside a live upload that is over two minutes old, eviction for a newcomer can begin one touch later, which is 30 to 45 s. An upload that was abandoned within the last two minutes still counts, where the disks could hold both.
