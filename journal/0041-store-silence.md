# Telling a dead holder from a busy one

**Problem.** A 16 MiB write may rightly take many seconds, and a put must still get past a dead worker that the
directory lists as live. A timeout cannot do both. So a worker that owes a reply is pinged, on the urgent
connection, and is replaced when a ping goes unanswered.

**What failed.** With a fixed second for the ping, every simulated test passed. On real sockets and one real
disk, on a machine loaded by other work, healthy workers fell "silent", and blocks were encoded a second time
just when the cluster was busiest. A profile showed the event loops zeroing fresh pages.

`store_bench DIR 16 160 16384`, one run each:

| | taken for silent | between sites | peak memory a worker | put |
|---|---|---|---|---|
| fixed 1 s; encode again at once | 196 times | 2.68 × | 164 MB | 255 MB/s |
| as below | never | 2.38 × | 83 MB | 276 MB/s |

Now a late answer still ends the silence, the patience is 0.9 s plus four times the usual ping, and a put
waits a further 0.9 s before it pays for a second code. It is not cured: on tmpfs at a load average of 53 on
32 cores there were 120 false silences, and 2.43 × went between sites. They cost bytes, never protection.

On the disk, 276 MB/s of blocks is 1.04 GB/s written, which is about all that this one shared disk takes.
