# Uploading while every worker pauses

**Problem.** Of W workers that each stop for 2 s in 30, W/15 are stopped at any moment, and a code's slack is W/32.
Everything that treats "silent for a second" as "absent" had only been tried on 16 workers, where that rarely matters.

**1. Blocks seemed unprotected.** Found by reading, and confirmed on 256 simulated workers: 17 of 20 inventories of 60 fully
protected blocks listed some as unprotected, and two listed 59. A commit refuses such parts. Now an inventory that finds
a block wanting asks again, and gives the silent the whole failure timeout; wardens always do. We had also expected puts to pay for
a second code, and wardens to repair sound blocks. Neither happened in that simulation: the disks held 4.51 times the blocks
before and after, page rounding included.

**2. The client gave up on its worker at every pause.** On 64 machines with n = 125,000, every machine's `upload` ended with exit 3
between one and three times, and the upload was not done after 300 s, when we stopped it. The client allowed 1 s of silence and then 1.5 s for a
health check, which outlasts a pause that begins with the request. But a part waited half a minute for its turn, with a check every
second, so one check always began with the pause. The part was then sent again while its first put went on. Later checks now get 3 s.

**3. Too few puts in flight.** In the same run the cores were about half idle. 144 MiB allowed two parts at a time, and each waited for the slowest
of 62 holders. We raised the allowance to a tenth of the worker's memory, which was six parts. That was [too much for 256 workers](0191-the-first-upload-to-256.md), and it is now three.

| 64 machines, n = 125,000, all pausing | written to a worker's disk, MB/s | upload, s |
|---|---|---|
| before 2 and 3 | 28 | over 300 |
| after both, on other machines | 52 in the first minute | 241 |

We did not measure the two apart. Without pauses the same upload took 173 s.

**What bounds it now.** A gigabyte in and a gigabyte out cost these machines 3 to 9 CPU-seconds in a test with bare sockets, nearly all of it in
their tunnels, and the same with BBR as with CUBIC. A worker moves 3.1 times its share each way.
