# What had never been run on separate machines

**Questions that one machine cannot answer.** It cannot hold these matrices, and 1,000 workers on its 32 cores measure only the cores.

1. Does `bridge` of 250,000 stay compressed with the skeleton rounds, and is it solved in 35 s?
2. Do five hundred load cases at that size fit into 4 GiB a worker, and take 60 s?
3. Is there an answer in 240 s if one site's 64 machines send `dam` of 250,000 over links of 1 Gbit/s?
4. Is `dam` of 64,000 no slower on 1,000 workers than on 64, and is the outage of [0641](0641-every-worker-writes-the-record.md) gone?

The first three need the 256 machines. The same ones can run four workers each for the last.

## The runs

At `4918b189`, one run each, in seconds. The machines were AMD EPYC of family 25, model 17, with AVX-512. Two were three times slower than the median throughout, and about ten lost half of their core to their hosts.

| | last byte | answer | acknowledged | solve | ordering | compressing | rounds | root | refining | checked without the service |
|---|---|---|---|---|---|---|---|---|---|---|
| `bridge` 250,000, healthy, from all | 77 | 159 | 216 | **76** | 7.6 | 19.4 | 15.0 | 6.7 | 26 | passed |
| 500 load cases on it | 14 | **stopped by us** at about 240 | | | | | | | | no |
| `dam` 250,000, faults, from one site over 1 Gbit/s | 590, with our help | 820 | not awaited | **229** | 44 | 35 | 23 | 5.2 | 117 | passed |

[1706](1706-a-thousand-workers-again.md) has the fourth question.

**`bridge`** stays compressed. The median machine had its rows in after 24 s, and the two slow ones after 77. They also kept the acknowledgement waiting for 50 s, with their second copies.

**Five hundred load cases** went as 250 batches to 72 helpers. When we stopped, 52 batches had been refined, in 146 to 208 s each, two thirds of it in passes. Only two batches counted as solved.
The coordinator's machine had written 5.7 GB, since each batch touched every page of b and x. In one pass, all machines but the two slow ones idled for 40 s: see [1707](1707-the-merged-changes-on-256-machines.md).

## One site over 1 Gbit/s

Most senders had finished after about 240 s, with 7 GB on each of the site's workers. Their cores were the limit, since each makes, sends, receives and writes. So the aim of 240 s is out of these machines' reach. The run showed three bugs.

| | cause | change |
|---|---|---|
| Two senders were still at it after 530 s. We lifted one link's cap for 35 s to go on | All their connections in use led to one far site, and their own had been idle for over 140 s. A bad spell of its workers had made it look too slow, and a site that gets nothing cannot recover | The site with the quickest part so far is never closed. On an imaginary clock, with a stall of 19 s, the old rule needs 119 s, and the new under 74 |
| `status` said 28% when about 90% had arrived | Only parts at their dealt homes counted | Every home copy counts |
| No fine copy, so ten passes from disk took 102 s | The cost model divided the rows among all workers, and sent all sketches over the links | It knows when one site keeps them |

None of the three has been run again on these machines.

**A wrong guess.** The log said "248 workers", so we took it that the job had not stayed in its site. It had: the others only read.
