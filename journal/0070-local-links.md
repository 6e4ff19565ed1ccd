# The links between local sites

**Problem.** Tests and benchmarks need real delay and caps on everything between sites, etcd included, at
2 Gbit/s on each of twelve directed links. The development kernel has no netem (`tc` answers "Specified qdisc
kind is unknown").

**Choice.** A network namespace for each site, and one pair of devices for each pair of sites. That shape suits
both mechanisms: a veth pair with netem, or two TUN devices with one thread a direction. A thread owns its link's
queue, so no packet passes between threads. A TCP proxy was not tried: it would end connections at the proxy
and hide what windows, slow start and retransmission cost.

Measured with one Python sender a link, 3 s each, on a shared 32-core machine. CPU is the keeper's, which
includes the kernel's TCP work on the packets that it delivers.

| case | Mbit/s a link | CPU-s per GB | round trip on the 40 ms link, idle and loaded |
|---|---|---|---|
| one link busy, MTU 60,000 | 2,001 | 2.4 | 41.0, 42.3 |
| all twelve busy | 1,967 | 2.6 | 40.8, 78 |
| all twelve, MTU 1,500 | 1,009 | 7.2 | 41.1, 124 |
| one link, Linux's default TCP buffers | 562 | 3.5 | 41.5, 40.7 |
| one link, 125 ms | 1,992 | 3.1 | 126.3, 130.4 |

So: large packets, and 64 MB buffers, which docs/deploy.md asks of operators too. Saturating every link takes
7.7 cores, which is why `--pin` keeps the links off the workers' cores.

**Wrong guesses.** That checksums were a large part of the cost: turning them off with a virtio header gave 2.8
(one link) and 2.3 (twelve) CPU-s per GB, within the noise, so it was dropped. That malloc's trimming was:
turning it off as well gave 2.9 and 2.3. A profile shows wake-ups (30%), the copies (29%) and page allocation (10%).

**What failed.** The first cut between clients and a site was a blackhole route. The test found a datagram sent
during the cut arriving after the heal: ARP had failed, and the host had held the packet. The clients' cable now
has no ARP.

The netem link is chosen only if a trial of the very same `tc` command succeeds. It has not run on a kernel with netem.
