# One full disk evicted a patch that had its parity

**Found by** a review, and then shown in the simulation.

**Cause.** A matrix's record counts the workers that have erased their shares. A patch has only a mark, so the first home copy that went ended it on all disks.

**Fix.** A full disk first hands its home copies of a patch to workers that have room. Only if none has is the patch evicted. To count a patch's erasers would need a record for each patch, which the release before would not keep up.

**Test.** `Matrices.OneFullDiskEvictsNoPatchThatTheOthersHaveRoomFor`, in which the patch still goes when its time is over.

**Cost.** That disk's collector waits for the copies, and begins none after 5 s.
