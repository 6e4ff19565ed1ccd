# One reading of each row makes the slabs

**The problem.** A strip is up to 768 scattered rows, 1.5 GB at n = 250,000, and no tile can be coded before the last of them is read. The sender has to take the matrix's sum before it reorders, keep its guard against files that change, feed all cores, and keep several workers busy although a whole strip goes to one.

All times are CPU-seconds for a GB of A, from `sender_bench` and `perf` on four Zen 5 cores of a machine with a load of 60 to 110. They vary by 15% from run to run, so a change was judged by its share of the profile.

## The shape

| choice | taken | not taken |
|---|---|---|
| A by columns | The source offers its transpose, and everything works on *lines*. Each tile is turned in the cache. The guard is the old one, with a checksum for each column | Reading scattered rows out of columns: 768 numbers from each page |
| threads | One ordered list of tasks: a cluster's lines, its tiles, the next cluster's lines. A task waits only for earlier ones, so it cannot deadlock. A quarter of the tiles comes after the next lines | A barrier after each step. A tile on the diagonal costs several others, and 32 cores have only three tiles each at n = 48,000 |
| overlap with the disk | Two clusters if they fit one and a half allowances. The tiles' tasks also tell the kernel which rows come next | One cluster, which kept 2.5 of four shared cores busy where two keep 3.1 to 3.7. The hint was not measured on a cold disk |
| sending | The send queue got lanes: 16 requests for each home, and others pass | First in, first out. A strip has about 100 slabs, so 200 threads would all wait for two workers |
| a slow site | The first slab of a strip may be diverted, and the rest follow it | Diverting each slab, which would split strips whenever a worker paused. For the same reason, all slabs that are late at one worker count as one |
| resuming | A stored slab's tiles are summed and not coded. Each slab is compared by itself | Comparing a strip's stored sums with its rows' sum. It saves 0.2, but gives no verdict on a strip that is partly stored, and by columns most are |

The last cluster's tiles wait until the watch has confirmed all rows. So a mixture of two matrices always has a gap, as with raw parts.

**Memory is over the aim.** It was to fit the old allowance of 2 GiB. But one cluster takes 1.5 GB, and about a gigabyte of slabs must be on the way to keep seven one-core workers busy (calculated). So the bound is the allowance for slabs, and one and a half times that for rows: 5.4 GB at the full size. `dam` 48,000 peaked at 0.9 GB against a sink, and at 1.2 GB raw.

## Tuning, on `dam` 250,000 with its generation

| change | before | after |
|---|---|---|
| the first version | | 3.2 in all |
| The example computes one row without the other two of its point. The order puts x, y and z in different strips, so each was computed three times | 1.15 for generating | 0.5 |
| The mesh is fetched one run ahead. Its 8 MB pass once for every row | 16% of the profile | 8% |
| A strip's stores pass the cache by | 8.1% | 6.4% |
| A line's three sums and its check share one pass, in pieces of 64 kB | 12.8% | 13.2% of a smaller whole: about 0.03 less |
| all of those together | | **1.84**, of which 0.2 is the first touch of the memory |
| The example leaves out supports and loads in runs of elements that have none | 2.5 times the prediction's kernel | 2.3 times: it waits mostly for memory |
| The sums use 52-bit multiply-adds, and fetch ahead. With masked loads this was twice as slow as before | 1.4 times the cross approximation's kernel | 1.2 times |

The floor is the encoder's 0.65 to 0.8, and about 0.15 for reading and dealing. The sums take 0.25: five passes of 64-bit products, two before the reordering, two after it, and the fingerprint. The fingerprint cannot share the identity's work, since earlier jobs have stored it with other weights.

The whole client took 2.2 for `dam` 105,000, with its generation and TLS to a sink, and peaked at 1.6 GB. On a local cluster behind 300 Mbit/s, `dam` 16,000 went up in 27 s, where its raw bytes need 55.

**A lost order.** I assumed that the stored cut outlives the slabs. An evicted matrix loses both, and a committed job takes no other cut, so `factor` could not be repeated. The sender now finds the order again, in each of the four ways that a first sender may have sampled A, and compares the digest. Letting the job take a new cut would not depend on the processor, and was not built.

**What failed.** At n = 48,000 the whole client takes 3.4, against 1.3 raw, and 21% of that is the cross approximation of tiles of high rank. I guessed that much of it is spent on tiles that are then split. Stopping at rank 160 and going on to the quarters gained about 5%, which is within the noise, for 0.6% more bytes. At rank 96 it cost 4% more bytes. It was not kept.
