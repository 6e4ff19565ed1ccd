# Lost voters took the length of the outage along

**Found by** reading.

**How it showed.** After a loss of every voter's disk, the outage counted against pins.

**Cause.** Only etcd knew when the cluster had last served.

**Fix.** Once anything has been pinned, each worker notes that on its disk every 30 s, and a founding takes the median. The first version noted it always; two simulated tests of timing then failed on their fixed seeds, and we did not find out why they are that close.

**Tests.** `LostKnowledge.AnOutageThatLoses*`.

**Cost.** One small write for each worker in 30 s. Such an outage lengthens pins by up to 30 s too much.
