# `delete` frees nothing on full disks (open)

**How it shows.** Once the disks are full to the last byte, `farsolve delete`, the runbook's remedy, fails and frees nothing. Then `farsolve list` fails too.

**Cause.** A result is dropped only after its tombstone is on record in the store, and that needs room on the same disks.

**Test.** `TightCluster.DeletingAResultFreesDisksThatAreWhollyFull` is expected to fail.
