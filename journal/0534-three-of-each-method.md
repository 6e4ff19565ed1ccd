# Three jobs of each method on a worker

**Replaced in part:** [4320](4320-few-large-jobs-at-once-each-on-its-team.md) admits large low-rank jobs by their teams, and gives smaller jobs places of their own.

**Problem.** In the compressed day on 64 machines, three dense jobs held every worker's three places for minutes, and mostly waited for paused workers and recoveries. The cores were 55 to 70% idle, while
low-rank jobs and load cases of under a minute queued for up to 275 s.

**Options.** *More places for all* would let in a fourth dense job, and each crash costs every dense job a replay. *Going by measured idleness* needs figures from all workers at every start.
We **count the two methods apart**. A low-rank job may also pass a waiting dense one if it should end in half of the time that an older dense job has left, where others need a tenth. The passing still stops when the elders end.

**Not measured.** Nor does it help the day's slowest jobs, which were the dense ones themselves: 719 s, with 11 recoveries.
