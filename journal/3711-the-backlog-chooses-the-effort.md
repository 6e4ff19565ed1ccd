# The backlog chooses the effort

**The problem.** Coding pays on a slow line, and may cost time on a fast one. The form must be chosen before the first byte, when nothing is known of the line. A matrix that does not compress may lose 3% at most.

**The form** is chosen in three steps, each dearer than the last. The times are for n = 16,000, whose raw upload takes 2 CPU-seconds.

| step | CPU-s | raw if |
|---|---|---|
| the size | 0 | under 1 GiB |
| 48 rows: has a column a near multiple among the others? | 0.02 to 0.16 | fewer than a third have |
| the order, and 12 tiles | 0.7 to 3.5 | they save under 15% |

Without the second step, `random` would pay 0.53 CPU-s, a quarter more. With it, `random` took 2.10 and 2.00 CPU-s against 2.00 and 2.15 with `--coding raw`. The 14 boundary-element families that were tried all pass it.

The limit of 1 GiB is a judgement. At n = 16,000 the elastic models take 29 to 43 bits for 3 to 4.4 CPU-s per GB, and a smaller matrix has too few strips to spread over a cluster.

**The effort.** The first design, `soonest`, predicted each effort's time from the cores and the line's speed. But a line that is not full cannot be measured, the cores may be shared, and the cluster may be the limit. The queue of coded slabs knows all three:

| slabs that wait | effort |
|---|---|
| over 15/16 of their memory | polished |
| over an eighth | plain |
| less | the cheapest: plain if it costs under 4 CPU-s for each GB that it saves, and otherwise none |

**My wrong guess.** At first it also polished whenever over 4 s of slabs were waiting, so as to begin sooner on a slow line. At the full size, on 256 machines, a sender of eight Zen 3 cores was then 97% busy polishing, at 7 CPU-s per GB, and sent 170 MB/s on an idle line. The likely cause is that a strip goes to one worker, and so waits for seconds whatever the line does. Time in the queue is latency, and only a full queue shows that the cores would idle. The price is that the first 2 GiB on a slow line are not polished: about 2% more bytes at n = 48,000, and 0.2% at the full size (calculated). The requests in flight were doubled too, so that this latency does not fill the memory.

Where two efforts straddle the line's speed, the queue settles at a threshold and mixes them, which no single choice could do. The 4 CPU-s are an estimate of what a byte costs the client, a worker, its twin and the parity together. By that rule a large `dam` is always coded, and a noisy kernel or a processor without vectors only while the line is busy.
