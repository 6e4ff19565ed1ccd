# What the first days showed

The figures are in [docs/results-queue.md](../docs/results-queue.md).

**One job held up fifteen.** In the first run of 30 jobs, one needed three attempts, because recoveries had damaged its factors (the gate refused
them). A load case on its matrix waited at the head of the queue, and nothing could pass it: a job passes only if it ends in half the time that the
running ones have left. That rule keeps room for the job that waits, and this one had no use for room. Now any job may pass such a one, within
the turns between users. The slowest job went from 239 to 103 s, but the damage did not recur in the second run, so that is not the rule's own gain. A unit
test pins the rule.

**Not explained.** In the second run a load case was told that its matrix had been evicted, seconds after that matrix's job had ended, with the disks about
half full and several of the eight workers down. Either claims evict too much when workers are missing, or a part that cannot be read for now is taken for gone.
The same run's slowest jobs all span one minute in which the voters could not be reached, while the machine's load rose past 500.

**Homes that all moved.** Part p's home was the p-th of the *live* workers, so one crash moved nearly every home, and machines that generate their own rows would
have sent them all away. Found by reading, while writing the day. Now only the missing worker's parts move. The gain was not measured.

**Room to spill.** Claims kept room for half of one job's tiles. Half of every job's was too much: three uploads that used to fit a test's disks no longer
did. Running jobs fit the memory together, so the claim is now what half of the workers could not hold of them, and at least the old amount.

**Clients without a bound.** With an uploading client for every user on every machine, a day that fell behind started more and more of them. A machine now runs three.

**A larger day did not finish.** n = 24,000 on 16 pinned workers with 92 GB of disk, arriving over 150 s, was stopped after 320 s. The cause was not found.
