# Where the time goes at the full size

**The question, which only separate machines can answer.** On 256 one-core machines, with pauses and a crash, how long is each phase's tail, and what do the machines do before it? On one machine the workers share cores, a page cache and a disk, so neither shows.
It takes all 256 and one sender: raw, the matrix and its parity need 2 TB of disk.
