# A deletion waited behind small caches

**Found by** an independent test of upkeep.

**How it showed.** Five hundred jobs had left caches of 512 bytes. A pin took the disks over half full, and was deleted. Its room came back only after minutes.

**Cause.** One fiber collects and evicts. Its pass over the caches took a fifth of a second for each, from the oldest on, and did nothing else until the disk had room.

**Fix.** A pass collects every 3 s. Of the oldest caches that must go anyway, those that give most of the room go first. A pass over spares that give little ends after 3 s, and goes on at the next tick.

**Not chosen.** A fiber for each: a cache could then be evicted for room that a deletion was about to free.

**Tests.** `Collection.FreesWhatIsDeletedWhileItEvictsHundredsOfSmallCaches`, and `Collection.EvictsALargeCacheThatMustGoBefore…`.

The case that showed it now holds on a real cluster.

**Cost.** A small old cache can outlast a large newer one that had to go in any case.

**Left.** Room that is all in small caches still comes back at five of them a second. A year's jobs were not tried.
