# Predicting the sweep day from a quarter of an hour

**Problem.** The old predictor played 30 jobs through the service's own schedule, in 560 lines, with rates fitted to runs from before sketches, skeleton rounds and solving on one copy.

**Options.** It could have been taught patches, complex matrices and one copy. But a low-rank job now starts as soon as it has memory, so the schedule decides little: the senders, the links and the disks do.
We replaced it by a fluid model whose rates come from one record. docs/predictions.md lists its assumptions.

- With only the cluster's rates, a lone job went as fast as all senders together: on a made-up record of jobs of 286 s or more, the day's median was 115 s. So no job may now be quicker than the record's quickest.
- Pins matter. Seed 7's quarter pins 1.27 TB, which takes 5.2 of the cluster's 8.8 TB for an hour.
- We first took 7.5 TB to be free for claims. The run on 256 machines showed 1.75: their disks have 24.4 GB free, and the ledger reserves 4.5 TB, mostly for dense snapshots. Small days cannot show that, since their jobs are too short to take any.
- By arithmetic, the sweep sends 6.8 Gbit/s. From one site that is 2.27 on each of its links, with the second copies. So 2.2 Gbit/s cannot carry it, whatever the record says.

**Not checked.** No prediction has been compared with a whole measured day. On a quarter at n = 6,000 on 16 workers, the fitted model's slowest job took 82 s, against 76 measured. Single jobs were up to 70% off, since crashes and not bytes set their times at that size.
