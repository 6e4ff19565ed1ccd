# Load cases claim their room, and a verified x waits for the disks

`--matrix-of` skipped the claim, because such an upload keeps a cached matrix from being evicted and so must not wait behind those who need that space.
With `disk_mb=100`, the eighth job of 40 MB of load cases was acknowledged, could not store x, and began its fourth epoch within a minute.

Only the *line* had to be skipped, not the check. A load case now counts the granted uploads, and the load cases ahead of it: without those, four that came
together were all given the room of one. It also claims what its matrix needs to be protected again, and the coordinator's spill. Once its claim has
lapsed it no longer holds the matrix. The same hole was open to any upload that asked for one right-hand side and committed many. Sending that
one back into the line could cost it its 500 GB of parts, so it keeps its grant while it waits for the larger b.

**Wrong guess: that the sum of free space is enough.** With that check alone, the test's x still did not fit: four of eight workers had under 190 KiB free, and
the others up to 939. A block needs a fragment on nearly every worker, and whole copies of a few large blocks fall unevenly. Worse, every result's home copies went to
the coordinator's site. So they are now dealt to all sites, and b and x must also fit on each worker but the fullest eighth. In the same run the eighth job now waits
before its upload, and is solved once results are deleted.

Disks can still shrink after the claim. Then the coordinator keeps x, says so, and tries the store again at most every 15 s. That wait does not count as a stall:
a restart cannot help, and a pause would drop x. The price is that the job keeps its booking.
