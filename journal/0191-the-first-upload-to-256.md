# The first upload to 256 machines collapsed

**What we saw.** n = 200,000 at `3dbdbb0`, with no faults. 64 machines had taken the same bytes a worker without trouble, and 256 workers on one machine
had taken a small job. After 270 s we stopped it:

- Most disks held 6 to 8 GB, where 5.2 were due, so blocks were being encoded twice.
- Seven workers were dead. The one whose kernel log we read had been killed for memory, at 3.2 GB.
- Live workers were marked down dozens of times, and most clients had ended with exit 3 at least once.
- The kernels had been under TCP memory pressure, and had dropped packets for it.

**Causes, from reading the code.** There was no time to try them one by one, so we do not know their shares.

| | change |
|---|---|
| A fragment's receiver fetches it from a neighbour with the whole block. If it asks late, the neighbour reads all 16 MiB again, with no limit on how many such reads run at once, and the reply keeps the block in memory. That is 2 requests a block on 16 workers and 30 on 256, and a slow worker gets slower by it. | Cuts take turns, and reply with a copy. Codes that need more than 16 fragments make no detours. |
| Six puts in flight, [our own change](0190-when-everyone-pauses.md) of an hour before, are 300 MB. A 138 KB fragment fits any connection's window, so all of it goes to the kernel at once, and the pings wait behind it. | Three. |
| A put waited 0.9 s before it paid for a second code, whatever the load. | It also waits for twice the usual transfer. |
| Linux allows TCP about 250 MB on these machines before it economises. | `tcp_mem`, in docs/deploy.md. |

**Result.** The upload took 234 s. No worker died or was marked down, and the disks held 5.3 GB. Without the detours it sends 2.59 times the matrix
between sites; with them, 64 machines had sent 2.3.

**What was left.** Nearly all machines were done by 220 s. At least 15 slow ones had a worker that missed a health check by seconds, so their clients gave up, and
on the next try sent their whole share again. Two of them, both with voters, did so twice and finished last. A client that is pinned to a worker has nobody else to ask, so it now
waits 20 s for it. With that, n = 250,000 took 262 s while every worker paused, and no client gave up. A share that is sent again after a failure is still sent whole.

**Wrong guess.** We took the 64-machine run as proof for the store, since it had the same bytes a worker. But the calls a block, and the connections
a worker, grow with the code's width.
