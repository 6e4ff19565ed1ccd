# Cores for each test, and what a failure leaves

**Problem.** The suite took 32 minutes on 32 cores, and two of its last four runs failed. Eleven clusters shared the cores and the disk, so each test was a fault in its neighbours
([0777](0777-the-suite-overloaded-a-slow-host.md), [3001](3001-a-test-blamed-small-jobs-for-a-slow-machine.md)). Failures often left no logs, and nobody knew where the time went.

**Measured** on samples, on a machine that other work kept at a load of 20 to 55. That lengthens the times, and adds some system time to the processor's.

| | sample | cores given | s each | processor-s each |
|---|---|---|---|---|
| tests on the shared cluster | every 40th of 975 | 2 | 4.8 | 4.0 |
| tests with a cluster of their own | every 22nd of 268 | 3 | 25 | 32 |
| the simulation | 4 seeds of each campaign | 2 | | 0.9 a seed, so about 3,000 in all |
| the node's unit tests | 1 shard of 24 | 1 | 46 | 46 |

**Wrong guesses.** [1734](1734-more-tests-at-once.md) found the tests bound by the processors. By these figures they keep under half of them busy, so the load seen there may have been the disk's.
And the simulation's five minutes are under two of work: the cores idle while each campaign's last seeds run, and one test plays 14 seeds one after another. It now has four shards.

| option | verdict |
|---|---|
| a cpuset or a weight for each test | Not built. A weight would lend idle cores out, but both need root, and the lab moves capped workers into groups of its own. |
| a fixed set of cores for each of pytest's processes | Not built. A crowd would get no more than a test that waits. |
| **affinity, and a lock on one byte of a file for each core** | Chosen. Children inherit it, it needs no privilege, and a dead process frees its cores. Nobody passes a waiting test, so a large one does not starve. |
| two cores for a cluster of up to five workers | Not tried. It would save one or two minutes, by calculation. The JUnit files now have each test's figures to decide it. |
| fault tests beside the simulation, at a lower priority | Not tried again, since priority does not protect from a host that withholds cores. Only the tests of the shared cluster, which have no faults, run beside it. |
| a smaller shared cluster, and none for tests of file formats | Not done. The 200 such tests share a cluster that runs anyway, and by calculation take about half a minute of the suite. |
| all scratch files in memory | No. The client trusts a file's times only on ext4, XFS and Btrfs, so its tests would take another path. Only clusters' data is there. |

**Data in memory** takes the disk out of what neighbours share. Three tests that ran both ways took 19, 18 and 19 s on disk, and 17, 14 and 23 s in memory, once each, so no gain in speed is shown.

**What failed.** On four cores, which builds also used, the crowd of a thousand senders lost a connection in its TLS handshake. The likely cause is the 10 s that a stranger gets, since the test's
thousand threads play a thousand machines in one process. Crowds and the storm now take eight cores but are not confined to them, so they run as before. Nor are tests of a client's memory, which has buffers for each core that it sees.

**Cost.** A core that a test holds and does not use is idle: they use about 40%. So the tests with their own clusters should take 14 to 16 minutes, and the whole 26 to 28, by calculation. The aim was 25.
The time is won elsewhere: the tests' packages are installed during the build, and the shared cluster's tests and the simulation fill each other's gaps.

**Overload** found real bugs by chance, so `test_overload.py` keeps it on purpose: three rivals for each core, a crash of the coordinator, and the check of every promise.
