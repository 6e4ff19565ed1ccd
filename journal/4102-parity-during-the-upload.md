# Parity during the upload

**The problem.** At the full size the acknowledgement came 70 s after the answer, which all went to parity. Before that, the workers had idled for 83% of an upload of minutes ([3700](3700-where-the-time-goes-at-the-full-size.md)).

| option | why not |
|---|---|
| a full put of each slab | 256 messages and fsyncs for 2 MB, and the sender waits for them |
| parity beside the solve | it takes the cores and links that the answer needs |
| the acknowledger begins before the commit | it works by inventories, which ask every worker about 42,000 slabs |
| **each home sends batches of its own slabs, in the upkeep's class** | |

**When.** A home cannot tell whether the line is the limit, but it knows whether it has time. It waits 4 s, until the slab's second copy has gone, and until its cores are idle. It begins nothing after the commit.
No claim counts this parity, so it goes only if it fits twice beside all claims, and if the disks are empty enough for a cache to keep it.

Nothing relies on it. The home does not even ask where the second copy went: it plans as a put would, and the acknowledgement's inventory finds what is lacking.

**Measured** once each: `dam` of 12,000, coded to 600 MB, behind 100 Mbit/s, on 16 workers with 200 Mbit/s between the sites. The machine's load was about 80, so for this run the workers ignored its idle time, and heeded only their own.

| seconds | upload | solve | answer to acknowledgement |
|---|---|---|---|
| before | 50.1 | 12.7 | 4.6 |
| after | 50.3 | 10.2 | **1.2** |

The solves differ by noise. The floor is the last 4 s of slabs, and two inventories.

**Costs, none of which is measured at the full size.**

- The inventories of the commit and the first epoch now meet a fragment of every slab on every worker, as a load case's always did.
- Parity that was sent before a site is cut off must be completed block by block, and not in batches.
- A job that ends with `--keep none` has got its parity in vain.
- A job's `wan_bytes` leaves it out.

On one machine, a sender that keeps all cores busy switches it off, as it should.
