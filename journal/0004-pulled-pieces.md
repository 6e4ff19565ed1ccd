# Pieces are pulled, and multipliers flow down a chain

**Problem.** The engine needs flow control, must survive lost messages, and must replay. Pushing needs a mechanism
for each.

**Choice.** Everything exchanged is an immutable piece with a name (`lu/piece.hpp`). A worker asks for the pieces
of its next few steps, and the answer comes when they exist, so it costs no more latency than a push. Memory is bounded by
the window, a lost message is asked for again, and a replay is just a tile with an old step. Pushing was not built.

**The multipliers' broadcast.** At first each worker asked the panel's holder for the whole piece. On 16 machines
that was fine. On 64 the timeline showed ordinary workers busy a quarter of the time. One holder sent 16 MB to seven
others at once through a 120 MB/s link, so the next panel waited about a second for a step of 0.3 s.

Now the piece is cut into stripes, each sent as soon as it is formed, down a chain in the order in which the workers
will hold the panel. A worker that asks late goes to the origin, so that the chain does not fetch everything again.

| `dam`, n = 64,000, 64 machines; one run each | factor, s | solve, s | commit |
|---|---|---|---|
| whole pieces from the origin, OpenBLAS | 87.8 | 100.3 | near `baseline` |
| the same with oneDNN, and 18 tile moves | 98.8 | 138.7 | `dd5e527` |
| stripes down a chain, 3 tile moves | 55.4 | 70.6 | `237eaa8` |
| the same with d = 256, not 512 | 66.8 | 82.2 | `237eaa8` |

These runs differ in more than the broadcast (see 0006), so they do not isolate its gain. A smaller d loses there
because a step costs 0.17 to 0.25 s even with no arithmetic left. On one machine it costs 0.09 s.

**Still open.** All holders of a column block move in step, since each needs the others' winners. So a paused worker
stops its column after one step, whatever the window. That, and not the depth of look-ahead, is why pauses hurt. A lagging
tile could compute just its winners' rows ahead of its trailing update; with updates several steps deep, that would
decouple the sites. That was built later, and the diagnosis was only half right: see 0160 and 0161.
