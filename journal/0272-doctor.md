# What the doctor measures, and whom it blames

All pairs of 1,000 workers would be a million transfers. Instead each worker sends to two neighbours and pings one worker of each other site, and each link is loaded by the four fastest
workers of its ends. Two neighbours, so that a slow card does not make its sender look slow; the fastest, so that a slow machine is not taken for a slow link.
On links of 2 Gbit/s and 25 to 40 ms, 11 of 12 read 1.7 to 2.05 Gbit/s and one 0.99. On links of 50 Mbit/s and 200 ms, they read 18 to 50, since TCP was still starting. So a narrow link is measured twice.

Fixed limits alone would miss a machine at a fifth of its peers' speed, and medians alone a cluster that is slow throughout. It uses both. Healthy machines of ours differ by a factor
of two, so the limit for kernels is 0.4 of the median.

**False alarms.** With 96 workers on 32 busy cores it took 12 s, and called 11 sound workers slow, all just under the limit. Suspects were measured again, but their better
readings raise the median, and that put others under it who had had no second chance. It now goes on until nobody new is suspected: two runs, on a still busier machine, took 25 and 18 s and blamed nobody.
Before that change, a worker that shared its core with ten
rivals was the only one named.

**Beside jobs** it measures no speeds: they would be wrong, and would slow the job. A forced run beside a small job caused no recovery.

It was a POST at first. A worker without a quorum refuses those ([0240](0240-tokens-without-a-read.md)), just when a doctor is wanted. It changes nothing, so it is a GET, and without a quorum
it ignores `--force`.
