# TLS between nodes

**Problem.** A one-core worker moves 15 GB in a job, and may hold four connections to each of 1,000 peers.

**Options.** Asio's TLS stream ([0010](0010-tcp-against-grpc.md); in the tree until 655a739) keeps buffers for every connection and makes a system
call for every record of 16 KiB. This kernel has no TLS of its own. A record layer of ours would save OpenSSL's copies, but is cryptography that we
would have to keep. We gave OpenSSL a BIO that gathers records in one block for each thread, which an idle connection does not hold.

CPU-seconds per GB for both ends, by `transport_bench loopback`, with payloads of 16 MiB, in alternating runs on a busy Xeon:

| bytes to a system call | |
|---|---|
| 16 KiB | 3.02, 2.69, 2.39 |
| **128 KiB** | 2.32, 2.17, 2.23 |
| 512 KiB | 2.42, 1.89, 1.75 |

A connection whose socket is full holds one block, so 512 KiB could take 136 MB in an upload to 255 peers, for a gain within the noise. That variant also
changed keys every 256 MiB, which is the only run that the change of keys has had; the product does it every 64 GiB.

The cipher is AES-128-GCM: 3.9 GB/s on the Xeon, beside 3.6 for AES-256 and 3.4 for ChaCha20. On an idle EPYC at 10fea40, both ends, three runs:

| | clear | TLS |
|---|---|---|
| CPU-s per GB, payloads of 1 MiB | 0.44 to 0.70 | 1.34 to 1.41 |
| CPU ms for a new connection, 255 at once | 0.09 to 0.10 | 1.58 to 1.65 |
| KiB for an idle connection | 35 | 73 |

So meeting 255 peers, both ways and at both priorities, costs a worker about 0.8 s. Sessions are not resumed: it would not help a first meeting.

**Wrong guesses.**
- The first handshakes took 7.3 ms on the Xeon. We expected OpenSSL 3.0's slow parsing of keys, but that was 13% of a profile. The system's configuration
  prefers P-384, which has no fast code here. Naming the groups gave 2.3 ms.
- We thought that a block is always drained at once. A reader that wants only a request's head leaves the rest waiting: 2,000 connections that each sent 5,000
  requests took a worker from 107 to 303 MB. A read now takes about what was asked for, and keeps only the remainder: 169 MB.

**Lost.** Our frames check their sizes, so that a damaged one is not waited for. TLS cannot: a flip in a record's length shows only once that many bytes have come.
