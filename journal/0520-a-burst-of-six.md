# A burst of six, and what the voters paid for it

**Problem.** On 256 machines a burst of six had not ended, since twenty machines vanished. We ran the same load a worker on 64 (n = 75,000 to 125,000, all pausing, six crashes),
and sampled every machine every 2 s. All six were verified, the slowest after 509 s.

**Wrong guess: that we ran machines out of memory.** No process was killed and no machine vanished. Of 3,984 MiB:

| on the worst machine | MiB |
|---|---|
| least available | 1,643 |
| the worker | 1,486 |
| three senders at work | 819; one that only stays has 12 to 27 |
| sockets | 529 |
| dirty pages | 209 |

The page cache does fill the rest, so seen from its host every machine is full. That is so in any large run, and most of those lost none. We still do not know the cause.

**What bounded it.** First the claims: the last three uploads waited for room although no disk held more than 8.3 of its 24 GB, and the cores were idle for half of the time.
Then the eight machines with voters. In the first 130 s they were busy for 93 to 122 s and the others for 53 to 87. An upload ends with its last sender, and the third one's ended after 57 to 77 s on the others, and 122 s beside etcd's leader.

**How we found why.** etcd's write-ahead log holds every request that needs a quorum, reads too. We counted those of the first 320 s by their keys.

| entries of 40,000 | from | now |
|---|---|---|
| 4 × 4,300 | Senders that wait for room. They took turns to measure the disks, but only after three other confirmed reads, and all who came meanwhile did those too | The turn comes first |
| 10,400 | The collectors, which had every answer but `keep` confirmed. Deferred parity and caches made those the usual answers | Confirmed only before something is dropped or evicted |
| 4,400 | Every worker touching every upload whose parts it takes or keeps waiting | Left out if a voter nearby shows that another has just done so |

The first and the last grow with the number of workers, and the first also with the voters' delay, so it feeds itself. In the simulation, 64 senders that ask for 80 s now cause 840 entries and not 2,355.
In the first 14 minutes of [the day](../docs/results.md), which is another load, etcd took 6% of a follower's core, against 10% in the burst. The burst itself was not run again on 64.

**Options not taken.** Fewer rows for the voters' machines would hide the load and not remove it, and a sender's share is the user's choice. etcd's own linearisable reads would bypass the log, but version 3.4 can answer them with stale data after a pause.

**Also found.** Each poll of a sender that stays was in the audit log, 2,586 in four jobs, where it would have pushed that user's real entries out.
