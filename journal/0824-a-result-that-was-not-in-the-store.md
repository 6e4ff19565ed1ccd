# A result was "not in the store" for six seconds

A tester saw that once after a wipe, and left no logs. We found no bug.

- In the simulated cluster of eight, every worker read a result every 20 ms while minorities and a site were wiped and restarted, on five seeds. None said so.
- It does say so if every live worker answers, they are a majority, and none has enough of the block. On four workers a block has only its two copies, so one wipe does it while the other holder restarts. That is two faults of four, and beyond the promises.
- The client is told `unavailable`, exit 3, and tries again. Nothing is erased or computed again on the strength of it, and x is the same once the holder is back.

`AResultOnNoLiveWorker.IsUnavailableAndNeverMissing` holds it to that. Whether this is what the tester saw cannot be told any more.
