# Parity and needless repair slowed solves

**Found by** a test of a load case beside six uploads, on links of 50 Mbit/s. It took 31 s, where 3 do alone. [Classes](3810-classes-of-traffic.md) had left two kinds of bulk in the solves' class.

**A matrix's parity** went there whenever an acknowledgement waited for it: for every job that queued or had ended. It is now in the uploads' class, from 16 MiB on. The second copies that a worker owes still go first, in the solves' class ([4706](4706-second-copies-go-before-parity.md)).
A class of its own, between the two, would be a fifth connection to each peer. Changing the class only while other jobs run would miss the load case that comes a second later.

**A wrong guess** was that this would mend the case. The slowest load case still took 12.4, 12.7 and 16.2 s in three runs, against 2.1 alone. Those uploads get their parity as they arrive.

**Repair.** We counted each worker's bytes by class. In the seconds of the slowest load case, 55 MB of pieces went in the solves' class, and later 36 MB as upkeep.
A scanner takes a block that has been on its way for 5 s for damaged, and one with a single copy so far for a last copy. Its order goes to the holder, which is the worker that is still putting that block. That worker now does nothing, and the scanner looks again later.
A longer grace would delay every real repair, and suit only one speed of link.

With both, the slowest load case took 7.1, 11.6 and 10.4 s in three runs on a very busy machine, against 2.0 to 2.3 alone. **The case asks for four times at most, so it stays open,** and the second mend's gain is within the noise.

**What is left.** A load case is a chain of round trips, and uploads that yield still raise those from about 30 ms to 70 or 100. The dense jobs of those uploads then load their rows as solves.

**Cost.** While solves keep the cores busy, an acknowledgement's parity has only the uploads' least share, so it comes later. That has not been measured at the full size.

**Tests.** `SecondCopies.OnceMadeLeave*`, `Repair.SendsNothingForABlockThatIsStillBeingPut`. `bench/run beside-uploads` times it.
