# What the first days showed

The figures are [at the end](#a-small-day).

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

## A small day

```sh
bench/run day -n 10000 --workers 8 --length-s 180 --set disk_mb=3000
```

Unpinned, on a machine with a load of 90 to 550, so the times say little. **These two runs did not pass.**

| | first run | second run |
|---|---|---|
| verified independently | stopped before the check; the service solved all 30 | 29 of 30 |
| slowest job, s | 239 | 103 |
| median job, s | | 23 |
| factorisations an hour | | 349 |
| workers killed | | 22 |
| most of a busy user's jobs ahead of a light user's | | 2 |
| a worker's most memory by thirds of the day, GB | | 0.89, 0.74, 0.52 |

The 30th was a load case, refused because its matrix was reported as evicted.
That is [fixed](0302-caches-and-turns.md), and a smaller day (`-n 6000 --length-s 120 --set disk_mb=700`, with disks nearly full) then verified 30 of 30, once.
