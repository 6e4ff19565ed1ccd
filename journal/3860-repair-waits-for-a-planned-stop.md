# Repair waits for a planned stop, until any other fault

**The problem.** Patching 256 hosts one at a time takes 512 commands and 13 hours (calculated, with 3-minute reboots). A site at a time needed 66 names. And repair began 30 s after any stop, so each reboot rebuilt data that was about to return.

**What it gains.** 16 workers on two busy cores, one pinned matrix of 50 MB, and one site stopped for 90 s. One run each.

| | bytes between sites in the 90 s | workers that may still be lost |
|---|---|---|
| `may-stop --site` | 129 MB | 7, once repaired |
| with `--for 20m` | 15 MB | 4 |
| the floor: an idle cluster, with all four sites | 20 MB, from 10 s | 7 |

So the hold leaves only the idle traffic. Repair cost over twice the matrix's size, for one site of four. It was not measured at 256 workers.

**How a further fault is known.** Only the last design was built.

| design | why not |
|---|---|
| a longer grace for every absence | real faults would wait too |
| a flag in each worker's record, as for a drain | 64 writes for a site, and a command that is killed leaves half of them |
| the coordinator watches, and ends the hold | it may be at the site that stops, and it misses a quick restart |
| **one key, with the time and the disk marks of all other workers** | |

A worker's mark already changes when it restarts, returns or loses pieces. So any reader can tell that something has happened since, though nobody saw it. A reader's view may be older than the key, so it asks the voters again before it writes that the hold has ended. The marks are taken before the verdict and compared after it, so a fault during the check is not planned away.
If the key cannot be read, or is lost with the voters' database, repair goes ahead. A release that does not know the key does the same, so it needs no gate.

**What never waits.** A kept block that one more loss would put out of reach, and the input of an unacknowledged job. Nor does a kept block that is weaker than the absent workers explain, as when one of them returns with an empty disk. Caches do wait with one live copy, since the other is on a disk that is only switched off.

**What failed.** The test that repeats the command with half of the site down waited for ever. `may-stop` wants repair to owe a cache no copy, and the hold kept repair from making it. Now it skips the copies that are held off, and still moves every last copy. `PlannedStop.CanBeRepeatedWhileSomeOfItsWorkersAreDownAlready` fails without that.
I also expected small results to lose tolerance with a site, but they are copied so widely that 10 of the 12 workers left could still go. The tests use a pinned matrix instead.

**What it does not do.** It reserves nothing: a second operator's `--for` replaces the first, whose stop then counts as a fault. Running jobs still recover from the stop as from a crash, new jobs may start on the site until it stops, and alerts fire.
