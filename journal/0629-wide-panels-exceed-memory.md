# Wide panels exceed a worker's memory (open)

**How it shows.** With no fault, an admitted dense job gets its workers killed for memory, one after another: complex FP64 at n = 10,000 with panels of 1,024,
on four workers that have just what the job reserves. From n = 150,000 the service chooses that width itself.

**Cause.** The engine fetches the panels of three steps, whatever its window. The cost model does not check that they fit if the width was named, or from
n = 150,000. By reading, `FactorCache` does not count the FP32 slabs either.

**Test.** `EngineWindow.ThePanelsThatAreFetchedFitTheMemoryThatTheJobWasAdmittedFor` is expected to fail. It lays out a complex job of n = 150,000 on 256 workers:
one worker's tiles and the panels that it asks for come to 2.50 GB, where 2.12 are reserved. A named width and the slabs have no test.
