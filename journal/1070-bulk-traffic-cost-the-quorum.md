# Bulk traffic cost the cluster its quorum

**Problem.** On 256 machines with 10 Gbit/s between sites, two uploads of n = 250,000 made workers log over 1,100 lost quorums, and the coordinator changed 10 times.
Only 0.1% of segments were sent again, so the suspect was delay and not loss. There were two causes. This entry has the links' queues, and [1071](1071-etcd-waited-for-its-core.md) has the other.

**On one machine.** 16 workers, `--mbit 30 --queue-ms 30000`, and four clients inside one site that upload n = 6,000. One run each, on a busy machine:

| | longest queue, s | lost quorums | changes of coordinator | the upload |
|---|---|---|---|---|
| `35cd599` | 14.9 | 16 | 1 | all four senders ended with exit 3, after 116 s |
| with a window | 0.7 | 0 | 0 | 91.5 s, where its busiest link needs 90.2 |

TCP bounds each connection, but never below a few packets, and a worker has one to each worker of a site. BBR also takes a queue that has stood for 10 s for the link's own delay.
The test in CI, one client with n = 4,500 at 40 Mbit/s, has a queue of 2.5 s without the window, and 0.7 to 0.8 with it.

**Options.** Only the last was built.

| | |
|---|---|
| longer timeouts | real faults would be noticed later, and the queue grows until it passes those too |
| marking the voters' packets | only helps where every router honours the mark |
| a fixed window for each link | 60 MB fill 2 Gbit/s at 125 ms, and are 3 s of a machine's share of 10 Gbit/s |
| counting the store's calls | leaves out the solver and the clients, and takes a slow disk for a slow link |
| **a window for each process and site, of what the link delivers in 0.2 s** | the kernel's count of unacknowledged bytes gives the rate, so the protocol does not change |

**What it costs.** `transport_bench bursts`, 2 Gbit/s, in ms for the fifth burst after a second of quiet. The first row is from entry 0011.

| | 25 ms: 1, 8, 32 MiB | stream, MB/s | 125 ms: 1, 8, 32 MiB | stream |
|---|---|---|---|---|
| no window | 35, 60, 161 | 245 | 187, 194, 260 | 232 |
| a target of two round trips | 38, 68, 162 | 246 | 267, 290, 320 | 236 |
| of three | | | 257, 281, 301 | 236 |
| **and polling until a burst's last byte is acknowledged** | 38, 60, 164 | 236 | 186, 198, 265 | 236 |

On a quiet machine, in four alternating runs of `bench/run solve -n 16000 --pin --mbit 10000`, the upload took 4.3 to 4.5 s without the window and 4.2 to 4.6 with it, and the solve 9.6 to 10.4 and 9.6 to 10.0.
With 1% of the packets lost, an upload took 11.1 s without it and 9.0 with it, and with 10% lost, 17.8 and 20.0: one run each, on a busy machine.

**Wrong guess.** We blamed the target for the slower bursts. But nobody looked at a burst's last acknowledgements until the next burst, so they seemed to have taken a second, and opened nothing.

**What is left.** A sender that joins a busy link takes its queue for distance, aims at up to 0.5 s, and gets more than its share until the queue has once been empty. With ten such senders in the unit test,
the first kept 0.7% of the link. A target that ignores distance would be fair, but would leave a link of 300 ms almost idle. For the same reason a route that gets longer is not believed while connections are open.
