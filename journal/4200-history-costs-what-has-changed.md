# History costs what has changed

**Problem.** With 3,000 stored jobs, `cluster` was still counting minutes after a total restart, idle workers were busy, and `list` took 8 s. A year brings 100,000.

**Method.** 3,000 jobs of order 8 on eight workers in four sites, 25 to 40 ms apart, with their data in memory. Each worker had 12,400 buckets. The machine had four times more work than cores, so the seconds are rough, and the CPU-seconds less so. Each figure is one run.

```sh needs=time
bench/run history --workers 8 --jobs 3000
```

| | before | now | aim, with 20,000 |
|---|---|---|---|
| from a total restart to a complete count, s | 69 | 17, of which 8 until there is a quorum | 30 |
| a worker's CPU-seconds meanwhile | 12 to 17 | 1 to 3 | |
| eight idle workers, cores | 0.61 | 0.38, ten seconds after that count | 1 |
| `list`, s | 9.1, 8.4 | 4.3 | 1 |

## What each change gave

| change | gain |
|---|---|
| The collector and the notifier walked through every bucket each second. Now the local store tells them which have changed, and the collector keeps the others in the order in which they fall due | Those walks were over half of an idle worker's profile, and are no longer in it |
| A scanner asked the voters about each bucket, and then all workers, four buckets at a time. Now it first *glances* at 256 in one call to each worker. One that has all its copies and parity, and no surplus, is safe whatever its retention, so the voters are not asked | Nothing by itself: 59 s |
| A round of inspections ends when the list of workers grows | With the glance, 59 s became 17 |
| Each page of `list` read the records of all matrices, which is quadratic. Now it reads those of its own jobs, and passes over the stretches between | Half, at three pages |

**A wrong guess:** that the inspections were merely slow. A worker that has just started knows only itself. So it took all 12,400 buckets for its own, found each of them weak, and inspected them all before it looked at the list of workers again.
A round does not end when a worker only goes down or comes up. Each round begins at the first name, so a worker that flaps would starve the last ones.

The glance could not use the call that counts tombstones, since that pins what it is asked about. Every bucket would then seem new to its collector, which would ask the voters about all of them.

## What is left

- `list` still reads every record from the voters, in about seven confirmed readings for 1,000 jobs, and sends 3 kB of JSON for each. A second for 20,000 needs a table that each worker keeps up by its changes, and a short form of the document.
- Each job has four buckets of two files on every worker. Small results do not share files, so a start and the routine check of the files still cost what is stored.
- The coordinator takes an inventory of each stored matrix after a change of workers, and a founding reads every record.
- Nothing was run with 20,000 jobs.
