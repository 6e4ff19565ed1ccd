# An independent check of `solve --here`, upgrades, resumed transfers and the codec

| area | tried | found |
|---|---|---|
| `--here` | 47 systems by the command, by Python and on a cluster; 30 changes of A's file; seven settings of `FARSOLVE_CONFIG` | no wrong x, and the command's verdicts are the cluster's. Only an empty setting went local |
| `--here` under `ulimit -v` | `dam` of order 6,000, by columns and transposed, on six cores with 1 to 2 GB | **it did not end.** OpenBLAS tries without end to map a thread's buffer |
| upgrade | e786603f with pins and users: forward, back, forward with a worker down, a finish in which every node was killed, and the loss of the voters' disks | nothing; every x stayed the same |
| transfers | two users with one name, other bodies under one name, and 14 ranges of x | users stay apart, and parts are refused by their digests. **A sender that uses a name twice can join two bodies of one size,** if they are JSON, or pieces that were cut between two records |
| codec | 5,233 tiles with special values and wide scales, in all rounding modes, and a cut and a flipped bit of each | nothing; every tile came back bit for bit |

**Mended since.** `--here` starts only as many threads as its address space has room for. A cut body goes on only to the path and run that it was sent to.
