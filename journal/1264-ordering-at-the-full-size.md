# The ordering at n = 250,000

**Problem.** It runs on the coordinator's one core, while 255 workers wait.

CPU seconds for `dam`, three alternating runs on a loaded machine:

| | before | now |
|---|---|---|
| matching, ties, graph and METIS | 1.15 to 1.56 | 0.52 to 0.57, and 0.06 to take in the records |
| entries outside the diagonal tiles, of 5 million | 578,807 | 589,358 |
| merging one worker's equilibrations: decode, add; encode | 0.013, 0.009; 0.011 | 0.007, 0.001; 0.003 |

METIS now cuts a graph of aggregates of up to eleven unknowns, and two sweeps smooth the borders. We had expected METIS to take several seconds, and it did not.
The search for a row's largest entries takes 0.088 s for a GB that is in the processor's cache. The order has 1.5 MB, and the scales 2 MB.

**On 256 machines** the phase took 9.3 s before the last row of the table: 3.2 to merge the equilibrations, 2.4 for the pass, and 3.2 until compression began. There, fresh pages and bytes cost
more than arithmetic. The lists now lie in huge pages and are not cleared, which leaves 20,000 faults of about 44,000. The sample took most of another 4.6 s, to fetch 128 MB. So from n = 64,000 the coordinator first
looks at eight rows, of a part that it holds if it can.

**Tried and dropped.** A tree of groups with their contacts, for the skeleton rounds. They find better contacts in the tiles' ranks.
