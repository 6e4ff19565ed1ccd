# A restore adds one job at a time to a cluster that serves

## The problem

There was no backup. An operator who copied the data folders of a running cluster got the same x back, but a removed user's token worked again, and a later job was unknown without a word.
Copies of folders are also 4 times the data, and fit only the same workers.

## Options

None of the first three was built. They were ruled out by reading the code.

| option | against it |
|---|---|
| A snapshot of etcd, and of the disks | The two are not of one moment, and going back revives tokens and deleted jobs |
| Only the users' routes: fetch x, and submit again | No route gives A back, and none can enter a result. A solved job would be solved again, to other bits |
| Put the records into the store, and found a generation as `recover --import` does | It reuses the most. But a founding stops the cluster, and until it comes the collector drops every matrix and b, 5 s after their last write |
| **Records and blocks, entered job by job** | It needs a hold against the collector |

The last shares the import's rules as functions: `continues`, `only_adds_to`, `as_kept_aside` and `import_users`. Its check of the input is the commit's own, and its record is the usual one.

## Decisions

- **Consistency needs no snapshot.** Blocks never change, so a record with the blocks that it names is consistent by itself. If a job ends or is deleted while it is copied, its later record is taken. The users are read last, so every job has its owner.
- **One format for all sources.** Raw, coded, patched and computed matrices are all blocks. The worker lists them from the manifest or the listing, so the client knows nothing of them, and a coded matrix stays coded.
- **Blocks first, then the record.** The other order could have used the pause for missing input and needed no hold. But a killed restore would leave acknowledged jobs without their data.
  The hold is a key in etcd for each bucket, read in the round that the collector makes anyway.
- **A job without its matrix claims none.** Entering an acknowledged job writes its matrix's record as whole, since a commit has always just checked it. So the draft of a restored job can say that it has not looked, and such a job is entered as with `--keep none`.
- **An open upload keeps its id.** The import overrules it, but there the senders have already been cut off by a founding. Here the job is left out, with exit 4.
- **A job that was unfinished runs again under its id.** If it had been solved in a cluster that is gone, its owner may have other bits. Nothing can know that. A new id would not help: the owner would submit the old one again, with the same effect.
  So the restore names those jobs, and the promises say where they end. While such a job runs, a later backup still gives it its first x.
- **The warning about later ids is always printed.** A restore that is repeated after a kill no longer finds the cluster empty.
- **A backup fails if one job's data cannot be read.** A backup with holes would pass for a whole one.
- **Two files,** since thousands of small ones each cost a sync. A killed backup starts anew; a killed restore goes on.

## Figures

3,000 solved jobs of n = 40, on 8 workers and 8 voters in four sites, with round trips of 25 to 40 ms. All shared four cores, on a machine whose load was 75 to 87 on 32 cores, and the data was in memory. So the wall times are upper bounds.
Each row is one run. The workers' processor time leaves out etcd's.

| command | wall | client's CPU | workers' CPU |
|---|---|---|---|
| submitting and solving them, 16 at a time | 482 s | | |
| `backup`, twice | 3.5 s, 2.9 s | 0.5 s | 2.9 s, 2.5 s |
| `backup --pinned`, with one more job of 72 MB | 4.4 s | 0.7 s | 3.9 s |
| `restore --check` of that | 0.3 s | 0.2 s | |
| `restore` into an empty cluster | 156 s | 2.3 s | 132 s |
| the same again, with nothing to add | 45 s | 0.7 s | 23 s |
| `restore` of the pinned backup after that | 44 s | 0.9 s | 22 s |

Afterwards all 3,001 results had their former digests. The index takes 1.1 kB for a job.

A restore costs 44 ms of the workers' time for a job, and that bounds it here: 132 s on four shared cores. A job takes three inventories, two writes with parity, and several rounds of the voters.
The floor is the two writes. Sending a small x with its record, and asking about many buckets in one round, should come near that. Neither was tried, since a restore is rare.

## Left

- Every backup is a full one, and jobs with matrices are copied one after another, eight blocks at a time.
- A job that has come back without its matrix does not get it from a later backup with `--pinned`.
- The blocks of a restore that is never repeated go after `upload_expiry_s`, but for the x of the at most 16 jobs that were under way.
- The audit log, jobs' logs, saved factors and the marks against late requests are not saved.
