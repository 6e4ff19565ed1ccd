# An import made void records count

**Found by** reading.

**How it showed.** A record that was written too late, and of which no client had heard, became a job at the next import of any worker: solved without an x, or queued without input.

**Cause.** An import took every record that no root lists.

**Fix.** A record whose x or b is gone counts only if an imported disk has it, and never ends a job that the cluster can still solve. Going by the holders alone was considered, but a job's x may come with a later import than its record.

**Tests.** `ReturningWorkers.MakeNoVoidRecordCount*`.

**Cost.** One inventory for each such record.
