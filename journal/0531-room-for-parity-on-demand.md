# Room for parity, on demand

**Problem.** In a burst of six on 64 machines, three uploads waited for disk, the last for over five minutes, while no disk was more than a third full and the cores were mostly idle.
Each claim counted parity, which a low-rank job hardly ever stores. The reserve for snapshots was four times all memory, though dense tiles can fill only 70% of it.

| option | |
|---|---|
| Claim two copies and hope | Jobs that all turn out dense each store some parity, fill the disks, and wait for ever |
| Drop the reserve for snapshots | Breaks promise 4 for a job that goes dense |
| Store parity for one job at a time | A small dense job would wait behind a full-size one, on empty disks too |
| **Claim two copies, share room for the largest parity, and ask before taking it** | The banker's rule. It costs a job that needs parity a read and a write |

The snapshots' reserve stays, and is now what can really run side by side. By the rule, 256 disks of 32 GiB take four jobs of 250,000 at once, where they took two.
Played on 256 disks of 24 GB, six of 150,000 to 250,000 take about 720 s where they took 830, and six of 250,000 take 1,190 where they took 1,680. **Both are predicted.**

On 8 local workers with disks to scale, six jobs of 12,000 went three at a time, where they had gone two. It took 55 s against 54, since that machine had no core to spare.

**What the tests found.** If no job has parity, the next must be let go whatever the disks say, or a cautious sum could stop everything. At first it went at once, before the last job's matrix had been
evicted, and the disks filled. It now waits 20 s. And a library's upload opens as one that can be read again, and withdraws that with its first block: it now asks for its parity's room then.

This hung when a site was lost: see [0590](0590-giving-up-room.md).

**Left alone.** A finished matrix is evicted within seconds of a waiting upload's asking. A job that goes dense after a low-rank attempt starts without waiting for its parity's room; its snapshots are in the reserve.

## Jobs that fit only compressed

A job was refused unless it fitted the memory in FP64, which on 256 small machines ends at n = 286,000. It is now let in if it may be compressed, and fails with a plain reason at the moment that it would go dense.
Asking for `--method low-rank` instead would have spared a hopeless upload, but most senders name no method until the commit, and that method skips the sample which protects the workers.
`estimate` says "only if the matrix compresses", and a client that means a dense job, or whose own sample does not compress, is still refused before it uploads. No such job has run above n = 8,500.
