# A gauge under load

**Problem.** The first day with TLS had answered 6 jobs after 22 minutes, where the day before it had answered 12. The one core that we looked at was two thirds idle. The queue told
a job of n = 44,373 that it would start in an hour, and had given the large ones d = 256 in place of 512. With every worker pausing, twice the steps is nearly twice the time.

**Cause**, by reading; we stopped the day and did not extract the figure. The cost model took a worker's bandwidth from the first message that lasted 20 ms. The first, of
256 KiB, opens a bulk connection, and with a handshake on a busy core that alone lasts longer. The best of six readings counted, but a busy day makes all six bad, and
a new coordinator starts with none. A model that thinks bytes are that dear chooses narrow panels, whose pieces are smaller.

**Options.**
- *Measure only when idle.* A coordinator that takes over in a busy day would never measure.
- *Learn it from finished jobs.* Only a healthy job that ran alone teaches the model, and such a day has none.
- **Send every size, take the best, and keep the best ever in etcd.** Load can only lower a reading.

**The price.** If the network really becomes slower, only the corrections from finished jobs follow it.

In the next day the large jobs had d = 512 again. The model still knows nothing of pauses, under which 1,024 would probably be better.
