# Bulk traffic cost the cluster its quorum

**Problem.** On 256 machines with 10 Gbit/s between sites, two uploads of n = 250,000 made workers log over 1,100 lost quorums, and the coordinator changed 10 times.
Only 0.1% of segments were sent again, so the suspect was delay and not loss.

**Question for 256 machines.** One machine can show that deep queues cost the quorum, and that a window prevents it. It cannot show that this was the only cause there, where
a voter also shares one core with a worker, a client and the network's tunnel, and serves 256 workers. With the window, does any worker still lose the quorum at the full size?
A smaller cluster has fewer connections a machine and less load on each voter, and 64 machines never showed the fault.
