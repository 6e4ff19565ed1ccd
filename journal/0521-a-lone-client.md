# A lone client that fills its link

**Problem.** One 8-core client sent a file of n = 40,000 to 64 one-core machines at 438 MB/s. Plain TCP from it gave 859 MB/s with 16 streams, and 986 with 64. Its cores were 72% idle.

**Cause.** 256 MiB hold 16 parts, and each kept its buffer until the reply. That took 0.6 s, of which sending is a small share: the rest is the worker's digest, the second copy's way to another site, and two fsyncs.

**Options.**
- *More memory.* 48 parts are 768 MiB, and the libraries promise 256.
- *Reply before the second copy is down.* The client would no longer know that a part is stored.
- **Give the buffer to the next part once the body is sent.** A try that fails reads its rows again, which a file, an array and a generator can. Pipes and pieces keep their bytes as before.

So 48 parts are under way on 16 buffers. The socket may hold only 1 MiB that is unsent. Otherwise the parts would merely have moved into the kernel, and a slow link would have three times the streams.

**Measured** once each: the upload took 29.2 s, and then 14.0 s, which is 917 MB/s. The client's peak was 275 MiB.

## On links of 1 Gbit/s

One job from 16 machines of one site took 105 s, where the 1.0 matrices that must leave the site need 87. Three jobs from three sites did worse: 96 to 128 s, where the busiest link needs 88.
Streams that we looked at sent 20 to 40% of their bytes twice, one had fallen to 2 Mbit/s, and the last hundredth of an upload took 25 s or more. A link then carries hundreds of streams, and with packets of 60,000 bytes even their smallest windows overfill it.
So some of this belongs to that network. We did not build a limit on the streams, or a second try beside a slow one.
With 48 parts under way, their uploads took 87 to 128 s, so that does no harm there.

One sender exited with 3 there. A request was given up 45 s after its first failure, and on such a link one more try takes that long. A heavy request is now tried five times at least.
