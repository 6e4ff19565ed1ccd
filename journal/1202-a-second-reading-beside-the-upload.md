# Input that changes is found by a reading beside the upload

**Problem.** A file's times miss writes through a memory map, and an array has no times. So the client read all of A before it sent a byte (0617): 0.55 CPU-seconds a GB, and for a file of
500 GB, minutes in which the link stood idle.

**What is really needed** is a moment at which all the rows that were sent were there together. If each row was read before that moment, and alike after it, that holds. Nothing says that the
*sender* must make the second reading.

| option | |
|---|---|
| a pass before the upload, as it was; or one after it | the link waits for a whole pass |
| read each part twice in quick succession | shows nothing: rows 0 and n − 1 may still be of different versions |
| a checker that runs ahead from row 0 | the rows sent before it ends need a third reading |
| **a watch that reads from the last row backwards until it meets the sender, and then reads again what the sender had read** | each row is read twice, and nobody waits |
| hold a lease on the file throughout | it makes other programs' `open` wait, and needs a signal handler in a library |
| **ask for a lease once, and give it back** | it is granted only if nobody has the file open for writing, or mapped. On ext4, XFS and Btrfs any later writer then changes the times, so no second reading is needed at all |

The last two in bold are built. The lease needs the file's owner, a local file system, and a last write more than a tick ago; otherwise the watch runs.
A file that is larger than the machine's memory is also dropped from the page cache as it is read by rows. No file of that size was tried.

**The checksum** is a sum over a row of a hash of each number and its place. So the watch can read columns as they lie, and look at an array in place, without turning anything.
A first design with one multiplication was dropped on paper: two changes of sign would have cancelled every other time.

**What a sender of a share leaves behind.** A commit by somebody else takes whatever its run holds. So the last batch of parts leaves only once the watch has confirmed the rows.
A sender that dies before then leaves a gap, and one that finds a change aborts the upload, as before.

**What is weaker than before.**
- A write that ends before the watch and the sender meet, to rows that neither has read, gives the x of the new matrix. That was so during the first pass too, but the first bytes now leave sooner.
- An input over 32 MiB may have sent parts before its NaN is found. They stay in their run. If the corrected file differs in those rows, it needs a new name for its run.
  Smaller inputs are still seen whole first, which takes milliseconds.

**Cost,** by `perf` on an array in memory: 0.05 to 0.1 CPU-seconds a GB for both checksums and the watch's look for NaNs.
