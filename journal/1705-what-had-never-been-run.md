# What had never been run on separate machines

**Questions that one machine cannot answer.** It cannot hold these matrices, and 1,000 workers on its 32 cores measure only the cores.

1. Does `bridge` of 250,000 stay compressed with the skeleton rounds, and is it solved in 35 s?
2. Do five hundred load cases at that size fit into 4 GiB a worker, and take 60 s?
3. Is there an answer in 240 s if one site's 64 machines send `dam` of 250,000 over links of 1 Gbit/s?
4. Is `dam` of 64,000 no slower on 1,000 workers than on 64, and is the outage of [0641](0641-every-worker-writes-the-record.md) gone?

The first three need the 256 machines. The same ones can run four workers each for the last.
