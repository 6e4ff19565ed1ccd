# An outage counted as work, and a later fault lost it

**Found by** records of clients' requests: `lost_work_s` was 16 to 46 with a budget of 15, for small jobs. In the simulation, pausing every node for 40 s and then restarting them gave 38 to 46 s, on five seeds of thirty.

**Cause.** Work is timed by the coordinator's clock. If the epoch outlived a standstill, that time went into the dense job's healthy rate, and into the seconds of a low-rank job's stages.

**Fix.** A healthy job updates its record several times a second. A gap of over a failure timeout is an outage, for all of these clocks, as it already was for a new coordinator.

**Test.** `Waiting`.

**Cost.** A job's phases no longer add up to its `solve` time after an outage. Work that goes on while etcd takes that long to answer is not counted.
