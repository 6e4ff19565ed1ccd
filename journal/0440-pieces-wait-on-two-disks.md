# Pieces of a part wait on two disks, and its home assembles it

**Problem.** The store takes parts of whole rows. An MPI program holds n/P rows, or columns, or block-cyclic tiles, and at 300 GB it cannot
rearrange them first. At n = 250,000 a part is 8 rows, so one of 1,024 column ranges has 15 kB of each of 31,250 parts. The other layouts may take 1.5 times
as long as whole parts.

**Options.** Only the last was built; the costs of the others are calculated.

| | |
|---|---|
| Ranks exchange rows among themselves | It needs MPI, and all ranks at the same moment |
| Store the pieces as they are, and let the solver read any layout | A job's identity, and every reader of the input, would depend on the layout |
| Put each piece into the store, and assemble from there | Twice the whole cost, and 32 million blocks |
| Assemble in the home's memory | Columns that come one after another would hold the whole matrix there |
| One copy on the home's disk | One lost worker loses blocks that were handed over once. We expect a crash in every job |
| **A copy on the home's disk, and one on a backup's** | 1 × the matrix more between sites, on top of 2.2 to 2.6, and 2 × more written |

**Details that matter.**
- A record's digest covers its place and its numbers. So the same bytes serve on the wire, between workers and on disk, a restarted worker needs no index, and
  resuming is asking about digests. Skipping the pieces of any part that is stored would have been simpler, but an id reused with other numbers would then get the old matrix.
- The backup is written before the home. Side by side, the home's word that a part is stored could overtake the backup's copy, and leave it to the commit.
- Any worker takes pieces and passes them on. Otherwise a client pinned to one worker would fill that disk.
- The commit looks for pieces only if the job's entry says that some came, so whole parts pay nothing.
- Overlaps are compared by bits. By value, 0 and −0 would give a part two digests, depending on which came first.
- Assembling what is left can take longer than a client waits for a reply, so it has a request of its own, which is repeated.

**Measured** with `bench/run layouts`: 8 processes and 16 workers in four sites on one 32-core machine, which others were using. The layouts took turns. Seconds
from the first block to the acknowledgement, as median (range), and times that of whole parts.

| n; runs; load | whole parts | n/P rows | n/P columns | block-cyclic | a tile at a time |
|---|---|---|---|---|---|
| 12,000; 3; 72 to 121 | 4.8 (3.4–5.1) | 4.4 (4.2–4.4), 0.92 | 5.0 (4.9–6.5), 1.04 | 5.9 (5.0–9.6), 1.24 | 5.8 (5.8–6.8), 1.22 |
| 10,000; 5; 99 to 154 | 4.2 (3.2–4.6) | 4.6 (3.7–4.9), **1.11** | 5.0 (4.5–5.9), 1.18 | 5.2 (4.3–5.4), 1.23 | 5.2 (4.5–5.2), 1.23 |
| 13,000; 7; 100 to 200; with the change below | 6.0 (5.3–9.3) | 6.1 (4.8–8.9), 1.02 | 7.9 (5.6–9.8), 1.31 | 8.4 (6.2–9.2), 1.40 | 8.4 (5.9–18.2), 1.40 |

**A wrong guess.** For links that are the limit we had calculated 1.39 to 1.46 times. With `--mbit 200` it was 1.69. The backup was always the home's next neighbour, so four
of the twelve directions between sites carried all the backups. A home's parts now take turns among the other sites. n = 8,000, 5 runs:

| backup | whole parts | n/P rows | n/P columns | block-cyclic | a tile at a time |
|---|---|---|---|---|---|
| at the next site | 6.1 (5.3–6.7) | 6.0 (5.6–6.1), 0.98 | 10.3 (10.2–13.2), **1.69** | 10.4 (10.2–10.7), **1.69** | 11.4 (10.5–11.5), **1.85** |
| at each in turn | 5.9 (5.5–6.8) | 6.0 (5.4–6.9), 1.01 | 7.3 (6.9–8.0), 1.22 | 7.2 (6.9–8.0), 1.22 | 7.9 (7.3–8.2), 1.32 |

Seven `farsolve upload` commands and a commit, at n = 12,000, 9 runs and a load near 150, took 4.6 s (3.8–4.9) for files of whole parts, 4.8 (3.6–7.1) for n/P rows, and 5.0 (4.1–8.2)
for those from pipes: 1.05 and 1.08 times. Nothing was measured on separate machines.

**Left open.** The claim on the disks does not count pieces. A piece whose backup is lost gets no new one. A sender that can read its rows again could do without
the backup; it says so already, and nothing acts on that yet.
