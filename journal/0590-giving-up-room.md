# When the disks shrink under a deferred burst

**Problem.** [Room for parity on demand](0531-room-for-parity-on-demand.md) assumed that the disks never shrink. A review granted five dense jobs on 8 workers and took one site away for good. Repair of the copies
used the room that they shared for parity. The first job's parity filled the disks, the other four waited for it, and nothing had ended after 1,500 s. Only uploads could have their claims taken back.

| option | |
|---|---|
| Count parity in every claim again | Gives up the burst's gain, and only moves the loss at which it hangs |
| Let the first job run without parity | It still needs room for x and for its copies |
| Make the latest job an upload again | The id would come free under a client that has done nothing wrong, while all its input can be read |
| **Take its claim back, and leave its id bound** | Its matrix becomes a cache, and the request for lost parts, which every client answers, brings it back |

Full disks are measured, and must last 20 s, in which caches are evicted. The claims' sums would not do: they count parity that is half stored twice. One job always keeps its room, unless an acknowledged job may need it.
No new upload starts while a queued job waits to come back. A check of the input acknowledges nothing if the claim has been taken back since, as with a commit.

**Measured in the simulator,** five jobs on 8 workers, of which 2 or 3 are lost before or during the commits. The review's case ends in 75 s, and one job gives way. Of 400 runs, dense, low-rank and mixed, some with
disks shrunk by a fifth as well, all ended within 160 s. In 106 a job gave way, and never more than three did. On 8 local workers with real clients, the case passes in 81 s. Nothing was run at full size.

**Wrong guess.** At first only queued jobs gave way. One run in 120 then hung with four jobs that were solved, had lost parts, and had no room to be sent them again. Those now give way too, and keep their x.

**Left alone.** A job that has given way needs its client, or its id comes free as after any loss. A client gives up after sending its parts six times.

## A job that fits only compressed

The same review found that such a job gave up low rank because dense would be *quicker*, and then failed because dense did not fit. It now stays, and gets the tighter rungs too. The sample still comes first.
