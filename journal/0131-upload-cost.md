# What an upload costs

**Bytes between sites.** Upload and solve may send 4 times the matrix. The solve takes 1.66. On 16 workers the
upload took 2.375: a whole copy, and 11 fragments of an eighth.

| option | times the matrix | |
|---|---|---|
| hold back the slack's fragment until someone is slow | 2.25, calculated | stores less protection |
| the second copy's holder encodes for its site | 2.0, calculated | a pass over the block for each fragment |
| its neighbours fetch only the fragments that are plain stretches of the block | 2.188, measured | chosen |

The same pieces end up on the same disks. The sender still makes each checksum, and sends the bytes itself if the
holder does not deliver in half the time after which a worker counts as slow. No more parts are in flight than
before, and fewer bytes queue on the long links.

**Time.** 16 workers on one disk, 25-40 ms, with a load of 100 to 190 on the 32 cores. Single runs.

| n | | to the acknowledgement, s | workers' CPU-s per GB | client's |
|---|---|---|---|---|
| 12,000 | before | 7.0, 6.8 | 16.5, 15.6 | 3.5, 2.8 |
| 12,000 | after | 4.9 | 16.0 | 2.8 |
| 12,000 | after, on tmpfs | 5.3 | 14.0 | 2.7 |
| 16,000 | before | 8.8 | 11.4 | 2.5 |
| 16,000 | after | 9.5, 8.6 | 11.6, 12.1 | 2.5, 2.4 |

The time did not change beyond the noise, and tmpfs is no faster: these runs waited for a core. The profile at
n = 16,000 is flat. The kernel zeroes page cache for the home copies (9%) and new buffers (7%), copies to and from
sockets and files (10%), and we take CRC-64s (5%). We kept the page cache, since loading reads those copies at
once, and the second SHA-256, since the store trusts a digest ever after. Checking finiteness without a branch
went from 2.0% to 1.6%.

**What bounds n = 32,000.** It was not run. At 14 CPU-s per GB it needs under 4 s of 32 idle cores, and 6 s of the
links. But 3.75 times 8.2 GB take 28 s on a disk that writes 1.1 GB/s, and 44 s if the home copies' 0.35 GB/s
through the cache does not overlap with the rest. So 20 s is out of reach on one such disk. The rate above would
give 34 to 38 s, against the 42 s that are 1.5 times the disk's limit.
