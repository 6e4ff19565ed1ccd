# A job's story is kept as the audit log is, and the coordinator reads memory and links

**The problem.** A user whose job had stalled had to ask an operator to search 256 nodes' logs, and the lines that mattered were on the
coordinator that had died. The dashboard showed neither memory nor links, and x could be fetched only with a client.

## Where the lines are kept

| option | |
|---|---|
| in the job's record | rewritten every 0.4 s through etcd, and only the coordinator may write it |
| in each worker's memory, like the timelines | a crash erases exactly the lines that explain it |
| search each node's log | it goes to standard error, which the node cannot read, and it has other users' lines |
| **the audit log's rings** | on disk, bounded for each user, copied to another site, and read from all workers already |

So the rings became `ClusterLog`, with two sources. Whatever is written to a `JobLog` goes there. The beginning and the end of the story come from the
job's record, so it has them even if every line is lost. A line reaches its copy half a second after it was written; a worker that dies sooner takes
it along, and the next coordinator's line then names the fault.

Each worker says two things an epoch. With 256 workers and 20 recoveries that is 10,000 lines, so these *details* have a ring of their own, get no copy,
and are left out by default above 32 workers. The dashboard first showed them always: with only 16 workers they filled the panel, and the fault was
out of sight.

The audit log asks 16 workers at a time, for 5 s each. A site of 64 that has just been cut off would cost 20 s, so for a job all are asked at once, for 2.5 s.
Those listed as down are not asked.

## Memory and links

Heartbeats could carry them, but would then write to etcd whether or not anybody looks. If each viewed worker asked all the others, 40 users would keep
10,000 connections open. So the viewed worker asks the coordinator, which has its connections anyway, and which asks at most 50 workers a second. Without a quorum
the worker asks for itself, since that is when the links matter. Traffic is counted where every message passes, in `Rpc`. On a local cluster whose links were
set to 25, 28, 31, 34, 37 and 40 ms, the page showed those figures, or 1 ms more.

## The timeline and x

A trace has up to 30,000 spans for each of 32 workers, which is for Perfetto and not for a page. The worker sums it into 160 bins. It is fetched by itself only
once the job has ended. The page fetches x with its token, checks the SHA-256, and puts a .npy header in front; a plain link would have needed a
cookie, or the token in an address.

None of this has been measured on more than 16 workers.
