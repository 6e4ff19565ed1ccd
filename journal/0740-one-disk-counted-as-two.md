# One disk counted as two

Found by an independent attack.

**How it showed.** Two workers were killed, and started at once under new names at the same addresses. `farsolve cluster` showed ten live workers for eight processes, and went on doing so.
The old names could not be removed, and each of the two disks counted twice towards the tolerance.

**Cause.** Messages go to an address. The new worker answered the pings and the inventories that were meant for the old one.

**Fix.** Before a worker lists itself, it lists any other at its address as down. The store never counts another name at its own address, and while most workers are listed as down,
it takes no answer from an address that two have had as a sign of life.

**Test.** `Members.AWorkerIsDownOnceAnotherHasItsAddress`.

**Cost.** None.
