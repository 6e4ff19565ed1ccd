# Uploads one after another

**Problem.** The three uploads of a burst on 256 machines ended after 289, 370 and 424 s. Until the first ended no solve could begin, and then all wanted to.

**Options.**
- *Grant one claim at a time.* A single client at 1 Gbit/s would hold the cluster for an hour. To pass it we would have to know whether it is slow by itself or shares our bottleneck, and
  only an experiment across all workers could tell.
- **Order the parts that already wait at each worker** ([0213](0213-six-uploads-at-once.md)). A worker reads four at a time and each client offers 16, so where the workers are the
  bottleneck, serving the oldest upload first is enough. Where they are not, nothing waits, and nobody is held up. No message is added: the order comes from the job's time of creation.

**What it needed besides.** An older upload whose bodies crawl holds all four places, so a line that moves at under 2 MB/s is dissolved for 20 s. A waiting upload touches its claim, which would otherwise lapse.
An upload that sends a worker five times its share loses its place, so that sending parts again and again starves nobody.

**Limit.** Uploads from one site over a slow link still share it, if their parts go to workers at other sites: each worker then sees only slow clients.

**Measured** once on 64 machines, all pausing: uploads of 64,000, 85,000 and 75,000 that began together ended after 44, 81 and 108 s. We did not time them without the line.
