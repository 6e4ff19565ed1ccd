# Tests that could fail though the service was right

Found by reading the tests, after [one had failed by chance](2350-a-frozen-coordinator-ran-on-for-a-moment.md). None of these was seen to fail.

| test | cause | fix |
|---|---|---|
| a drained worker's kill, the search for an evicted matrix | the job could end first | it is held |
| a coordinator that wakes beside its successor | a command ran between the strike and the successor's hold | it runs earlier |
| Slurm's removal | any worker was asked once, and all but one hear of it at their next look | each is awaited |
| the doctor without a quorum | the roster reaches a disk once a second, and the kill could come sooner | it is awaited |
| a model that outgrows its workers | its state was read once, though its trials may outlast the request | its end is awaited |
| tokens in nodes' files, the progress bar | one command had to outlast a restart | the workers are awaited |
| models' processes, pinned cores, the audit log's holders, stored bytes, the search for tokens | a thread or a file could go after it was listed | it is passed over, or all are listed anew |
| layouts, Octave's callers | unseeded matrices met an absolute tolerance | they have seeds |

Of 1,363 random matrices of order 333, a tenth left numpy's refined x a residual over 2.8e-13, and one 6.2e-11. If that tail falls as 1/t, one in 35,000 passes the tests' 1e-9, and a run draws about a hundred.

**Test.** Those tests. No limit or assertion was loosened.

**Cost.** None.
