# A failed order for a strip was never repeated

The simulation found it once, in [1416](1416-one-matrix-from-many-evaluations.md), as a stall of 600 s.

**Cause.** A holder whose order had failed lived on and answered pings. So whoever asked it for that strip waited without end.

**Fix.** The coordinator orders again every second, until the holder has the strip or is lost.

**Test.** `CompressionFaults.AHolderWhoseOrdersFailedIsOrderedAgain` covers the path, but **passes without the fix too**: the stall was not reproduced, and its cause is by reading. It costs nothing without a fault.

**Reproduced later.** It takes a second failure: the strip's other holder must refuse one request for tiles. The asker does not ask that one again while its question to the first is open.
`CompressionFaults.NobodyWaitsForEverForAHolderWhoseOrderFailed` does both.
