# The fine copy moves while the last strips are compressed

**Problem.** The copy of `dam` 250,000 is 9.7 GB, and goes to three holders. The first began when the last strip was made, and the others with the root, whose holders let nothing go meanwhile.
So they ended 5 s after the root, and the first products could not pass a paused holder by. Yet half of the workers had finished their blocks 10 s before the last ([4900](4900-from-the-last-byte-to-the-factors.md)).

| option | |
|---|---|
| fill the patches early | The layout states the copy's tolerance, on which the verdict rests, and the last strip may still give up a digit. A later epoch could then find patches that claim too much |
| fill each patch once its own strips are made | A patch has 30 strips, so that is hardly sooner |
| **gather early, and fill as before** | Chosen |

Once half of the strips are made, the coordinator lays the copy out from their sizes. Each holder that has finished its own strips asks all of its patch's compressors at once, and they answer when they have the tiles.
That makes no patch. The order to fill comes when it did, with the true tolerance, and fetches only what is still missing. So a gathering that fails, or a worker of the release before, costs only time.

It is for 48 workers or more, and for patches of up to a twelfth of a worker's memory, as the early filling of first holders was, which it replaces.
`Team.OfManyWorkersMovesMostFineTilesBeforeTheLastStrip` counts the requests on 64 simulated workers, and crashes a gatherer.
