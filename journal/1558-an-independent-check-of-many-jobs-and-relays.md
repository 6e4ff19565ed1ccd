# An independent check of many jobs, relays and recovery

It read the changes of [1460](1460-a-small-job-s-round-trips.md) to [1532](1532-short-waves-take-fewer-digits.md), and ran directed cases in the simulated world. It found no wrong x, no lost job and no hang.

## Mended

**Two processes could run one epoch.** Each of two changes was right alone. A delegate runs the epoch of its appointment without a write, because only one request carries the record. But the router sends unconfirmed packets again through a relay,
and a process that has restarted meanwhile takes them for new. With a link cut 0.1 s into a call and a restart 0.1 s later, the handler ran twice, and the caller saw no loss.
The request now names the delegate's disk mark, which every start draws afresh. Any other process begins an epoch of its own.
The router could not have told: until a first receipt, it does not know which process it has been sending to. **So a packet arrives at most once in each process, not on each worker.**

**A long dense job on a computed matrix was asked for the disk of a stored one,** with its parity: in FP32, nearly three times what its snapshots need.

## What held

| tried | |
|---|---|
| 328 seeds of twenty jobs at once on eight workers: load cases of seven users with up to twelve columns, b of 0, 10⁻³¹⁰, 10²⁰⁰ and 10³⁰⁸, transposes, entry errors, rivals for one id, cancels and deletes. Up to three crashes, power losses, pauses or cuts, mostly at coordinators | Every x passed a check of its own, each id had one winner, and all ended within 38 s. In the 80 seeds that counted, 680 jobs were passengers, 34 kept their delegate when the role moved, and helpers refined 180 batches |
| 48 seeds on 4, 8 and 16 workers: a flapping site sits out, and then another site or a minority is lost | A new job was solved within 15 s, and an earlier x was read whole |
| Three volume kernels without waves, at n = 20,577 | Laplace's and an exponential one were not taken for waves. A Stokes kernel was, and gained: 13 CPU-seconds and 5.6 iterations, against 22 and 3.4 |

One further seed crashed the test itself. The tests' `Cluster` lets a call outlive a crashed worker while its offloaded work ends. A real worker stops its HTTP server first.

## Left open, all from reading

- Passengers get their seats by their columns, but each search then reserves three more. At n = 250,000 with 4 GiB, eight are seated, two search at a time, and all wait for the last.
- Until a job is acknowledged, reading a part of A from a live worker first waits a second for news of its loss. The quick workers that relieve slow readers pay that.
- A load case that asks for the dense method is refused on too small a cluster, even if its factors exist.

Only read, not run: the gate, the middle pass, `PartMender`, early saves, grouped fsyncs, and the rights and quotas of `submit`.
