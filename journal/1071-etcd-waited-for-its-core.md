# etcd waited for its core

**Question for 256 machines.** One machine showed that deep queues cost the quorum, and that [a window](1070-bulk-traffic-cost-the-quorum.md) prevents it. It could not show that this was the only cause where
a voter also shares one core with a worker, a client and the network's tunnel, and serves 256 workers. With the window, does any worker still lose the quorum at the full size?
A smaller cluster has less load on each voter, and 64 machines never showed the fault.

**They all did.** `day --burst 250000`, rows from every machine, 10 Gbit/s between sites, with pauses. Each machine timed a connection to another site every 2 s, and read etcd's `schedstat`.
Then we changed the voters' niceness, and nothing else, and uploaded again on the same machines.

| during the upload | round trip between sites, s: median; 99th percentile | etcd's threads in 10 s: ran; waited for the core | lost quorums | changes of coordinator | first byte until the job starts, s |
|---|---|---|---|---|---|
| the window alone | 0.04; 0.09 to 0.16 | about 1; 6 to 19 | 2,093 | 6 | 337 |
| **and voters at niceness −15** | 0.04; 0.11 at most | about 1.4; 1 to 6 | **0** | **0** | under 170 |

So the queues were short, and our first guess was at best half of the story. etcd needed 15 to 23% of the core during an upload, and the voter's proxy 8%. The tunnel runs at niceness −10,
the host took up to a quarter, and the rest was shared equally among the voter, the worker and the client. Each call that timed out then made a new TLS connection.
The first job was verified after 528 s; it lost no quorum in its solve and parity, which came after the change. We ended the second after its upload.

**Choice.** A voter sets its niceness, and that of its session if it leads one, since Linux may divide a core among sessions first. Making workers nicer would need no privilege, but they would then yield to every
other program too. We did not run the niceness without the window on 256 machines, so we do not know that the window is needed at 10 Gbit/s. On narrower links it is.

**What it costs.** In one sample, the worker and the client on a voter's machine each had 4% of the core. Each part still costs a read of etcd, which four voters confirm.

**Question for the closing run.** Is `dam` of 250,000, sent by one site's 64 machines over these links, with pauses and a crash, verified with no lost quorum? There the three links out of that site are full
for minutes, which they were not here, and the counts of parts, senders and workers are those of the full size. One machine has neither the 1.6 TB of disk nor the voters' load.

**The closing run**, at `a34158e`. The job started 220 s after its first byte and was answered at 421 s. By 430 s it was acknowledged and x was fetched; the exact time of the acknowledgement was in the record that we did not get.
The logs of 251 machines have **no lost quorum and no change of coordinator**, and none of their commands had to be repeated. One request to open the upload was refused as unavailable, and its client carried on.
While the links were full, a new connection between sites took 0.04 s at the median. About one in a hundred took over 0.2 s, and the longest 2.1 s.

**What failed.** The independent check has no result. Two machines vanished within seconds of the answer, and three more some nine minutes later, when idle. No other had less than 2.1 GB of memory available.
`bench/machines day` waits for every machine's residuals before it prints any, and we gave the machines back before we saw why it was silent. No machine reported a failed check, but that is not a verification.
The benchmark should give a lost machine's rows to the others, as `bench/machines run` does, and x should be fetched before the machines go. The run has to be repeated.

**The run repeated**, at `ef72ace` with `--seed 4`, on other machines. **It was verified, with no lost quorum and no change of coordinator** in the logs of all 256 workers, and no command was repeated.
The job started after 185 s, was answered at 400 s and acknowledged at 404 s, and x was fetched by 407 s. The rows, generated again, gave a componentwise error of 4.6e-17 against a bound of 5.6e-9,
and a normwise one of 2.2e-27. The gate had said 4.7e-17. The check took about 25 s.

The solve took 215 s: 71 loading, 80 factoring and 51 refining. The crash came 18 s into the ordering of the unknowns, which began again 3 s later, so it cost about 21 s.
The job's status reports only 1.1 s of lost work for it; we did not look into why. The first estimate of the time left was 39% too short.

**Why machines vanished is still unknown.** None did this time, but we kept them for only a minute after the answer. We had suspected the check's memory. By its code it holds 4 MiB of rows and a few vectors,
and in samples 3 s apart no machine had less than 2.1 GB available, so that is unlikely. Seen from its host, with the page cache, the fullest machine did hold all its memory during the refinement, and the median one 71%.

`day` now gives a lost machine's rows to another. A machine is lost when its connection closes, or answers none of TCP's probes for 60 s; a limit on the check's own time would also drop slow machines.
The run above did not have this change. It was tried on one machine only, with a killed participant, and with one connection whose link was taken down, which was given up after 62 s.
