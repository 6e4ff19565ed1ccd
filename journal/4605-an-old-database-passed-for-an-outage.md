# The age of an old database passed for an outage

**Found by** an independent test in which the voters start from copies.

**How it showed.** Every pin grew by the copies' age. One that had ended came back without its data, so `cluster` reported a loss, and `may-stop` and `backup --pinned` failed.

**Cause.** The workers' disks note when the cluster last served, but a founding used that only if the database had no time of its own.

**Fix.** The founding takes the later of the two. That alone would have lost pins: a worker noted the present time whenever it reached the voters, also while most workers were down, so a founding could have cut a real outage short.
Now a worker notes the voters' own time of service, which moves on only once the pins have been made longer.

**Tests.** `Merges.TheAgeOfAnOldDatabaseIsNoOutage` and `Merges.AFoundingDoesNotCutAnOutageShort`.

**Cost.** One more key in a worker's look, every 30 s, once the cluster has had a pin. A pin that ended in the last half minute before the voters were lost can still come back for that long.
