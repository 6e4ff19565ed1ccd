# What a second reading of the late changes found

**A link that refuses.** A worker takes three refused connections for the coordinator's crash, and deposes it at once.
Every cut in the lab and the simulation is silent, so nobody had tried a link that fails fast, as with "no route to host".
With such a link between two sites that both reach the voters, its ends deposed each other 96 to 248 times on six seeds,
and on three the job did not end. Waiting for a missed heartbeat would have cured it, at a cost to every real crash.
Instead a worker reports no second crash until the first is borne out. Now there are at most four takeovers, and the job ends.

**Moves had dropped out of the simulation.** Once a move had to promise a fifth of the time left, 2 of 1,000 seeds moved
a tile, one each, which was still enough for the check that the path ran. Five mixes of slower workers and longer jobs moved none
in 24 seeds each: in so small a system no worker is saturated by trailing updates. So the threshold became the setting
`least_move_gain`, and seeds with stragglers move even at a loss: 194 tiles in 33 seeds. The test asks for 20 seeds.
A new campaign cuts a worker's power between the two epochs of a move. It strikes in 21 of 24 seeds, and all 21 fail if the
coordinator does not compare the two crews.

**Tests had shrunk to one site.** Since small jobs stay inside a site and run side by side, fault tests that named no panel
width solved on one or two workers, and jobs meant to wait behind another had ended before the fault. They name a width again,
and those that need a queue set `max_running_jobs = 1`.

**Refusals.** The simulation excused any `invalid` refusal if the service's own list of workers lacked the memory. It now wants the
words "too large", and counts the machines itself. That flagged seed 527, where the refusal was right: a worker was gone for good
and the voters were new, so nobody knew of it. Only that case and a drain are excused.

**Found.** The stricter check failed on seeds 1190 and 1292, beyond the usual thousand. New voters do not know the workers that
happen to be down, so until those return, a job that needs their memory is refused as too large (exit 2), where exit 3 would be
right. No acknowledged job is affected. [Since fixed](0152-recovery-hears-everyone.md).
