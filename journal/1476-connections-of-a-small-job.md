# The connections of a small job, and of a large cluster

**The problem.** Each part of a tiny matrix entered at its home, and each home then sent fragments to every worker.

Giving such a matrix one home would have changed where it is solved. Instead the client hands its parts to one worker for each MiB, and the homes stay.
Small puts that start within 5 ms leave in one turn of the loop, so they share a packet to each peer and an fsync there. That needed no new message. A folder's own name is synced once, and not with each file.

`random` of 100 on 64 workers, one run each, side by side on a shared machine. The counts are the sites' kernels', and include etcd's and about 13 connections a second that an idle cluster opens.

| | `8b63768c` | after |
|---|---|---|
| connections opened by the first job | 2,194 | 168 |
| by the second | 60 | 169 |
| the workers' CPU-seconds for the first; the second | 9.1; 2.8 | 3.3; 3.0 |
| TCP segments of the first | 53,870 | 25,408 |
| one worker's fsyncs for a job | 27 | 18 |
| idle CPU-seconds in 5 s, with the lookouts' probes | 1.44 | 1.49 |

The second job enters at another worker, which opens its own connections.

## Does the store grow with the square of the workers?

We logged the first message between each pair of 128 workers, over their start, `dam` of 8,000 and the next 20 s. There were about 3,000 of 16,256 possible: 815 for writes, 1,121 for the eight repair scanners and those who ask them, and 183 for rows.
Each is a few workers calling all. By reading, three things did grow faster, and are changed. **Their gains are not measured, and 1,000 workers were not run.**

- A read that is told no holders asked every worker. Past 32 workers it now asks the block's usual home at each site first.
- After a hint, all workers asked the voters about a bucket within one second. Past 64 they spread that over N/125 s.
- Each new bulk connection copied the list of workers to find its site.

Parity still needs a connection from each writer to every worker.

## What failed: a leaner OpenSSL

A handshake costs both ends 1.0 to 1.3 ms together here, of which the curves need 0.4. We guessed that the rest was OpenSSL 3.0 matching all its decoders against all its kinds of keys, for each certificate.
A provider that passed on only those that TLS 1.3 meets (`6c3e41ad`) took 0.96 to 1.10 ms, against 1.04 to 1.27 in alternate runs. That is too little for an oddity in this place, and it is gone.
One connection for both directions would halve the handshakes, and was not tried.
