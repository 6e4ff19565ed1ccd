# The office day

**The problem.** The sweep day had one fast line, and the target has six shared ones. The new day takes the place of that one, and of the model that predicted it.

| question | chosen | why |
|---|---|---|
| a wait's yardstick | least-left-first on the line, for the bytes that were sent, with its dead minute | no order has a lower mean. It has no solve, for which the aim adds 60 s |
| who leads | a machine outside the offices | its polls must pass while a line is dead. A wait is by the sender's own clock |
| half by columns | A is the example's transpose, solved with `--transpose` | see below |
| the university's 16 ranks | one sender | not built |
| the sweep day's patches | gone | the office day has none; `bench/run patches` times them |

**A wrong turn.** We first generated true columns. An example computes a run of elements for each entry that is asked of it, so `valley` of 5,040 took 189 s to its last byte, and 14 to 58 s by rows.
The transpose has the cost of rows, takes the coder's path for columns, and has the same x. Its price is that those jobs use the transposed solve.

## The peak, scaled

Eight workers and all senders on four cores of a machine whose load was 85 to 140, with all faults. n is scaled to 12,000. One run each.

| | verified | slowest wait | within 1.15 times the best, plus 60 s | slowest from answer to acknowledgement |
|---|---|---|---|---|
| 72 s, 100 Mbit/s, true columns | 12 of 12 | 197 s | 4 | 7 s |
| 144 s, 50 Mbit/s | 12 of 12 | 186 s, with a best of 134 | 12 | 9 s |

The first was limited by the cores. At this scale 60 s is a wide margin, and only the largest job defers its parity. So these runs check the promises, and say little of the aims.

**The worst in the second:** the two small jobs on the shared line took 48 and 55 s to their last byte, with bests of 12 and 14. A slab there takes seconds, so a turn changes slowly. [4100](4100-uploads-take-turns-on-a-line.md) has the partial mend.

**Still open.** Beside six uploads of 72 MB that are solved densely, on links of 50 Mbit/s, a load case of 1.9 s took 5.0 to 9.4 s, at a load of 100.
By reading, those solves are in its class and keep 0.2 s of queue ([3810](3810-classes-of-traffic.md)). We did not part that from the machine's load.
