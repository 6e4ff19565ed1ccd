# Two faults that the simulation found once jobs overlapped

**A job that saved every step.** A site was cut off half a second into a job, whose "healthy rate" was then averaged
over the 3.5 s of silence: 22 flops a second. Later epochs kept that rate, the limit on unsaved arithmetic follows
from it, and so every tile was saved after every step. The job had reached step 13 of 101 after 280 s. I first
suspected a lost wake-up in the new sharing of compute threads; a log of the snapshots showed otherwise. The rate is
now the best average so far, judged after three steps. The same seed then ended in 174 s.

**An acknowledged job denied.** All voters were rebuilt, and a client was told "There is no job" just as the first
workers were writing the lineage that marks an etcd as rebuilt. Until that write, the table took the empty etcd at its
word, and would have accepted the id again too. An etcd with no lineage now answers `unavailable`. The cause was read
from the log and the code: other changes had moved the seed by the time of the fix, so a unit test pins the window.
