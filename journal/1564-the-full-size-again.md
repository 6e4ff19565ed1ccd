# Short waves, patches and the sweep day on 256 machines

**Questions that one machine cannot answer.** It cannot hold these matrices, and has no slow machine for the others to wait for.

1. Do the new rounds shrink `valley-top`'s root at n = 105,000, which took 88 of its 151 s?
2. What do load cases and patches cost on a `dam` of 250,000?
3. Does the sweep day's busiest quarter of an hour, 3.1 TB with faults, give every answer within 15 minutes?
4. What do models of 250,000 and 1,000,000 unknowns, and a sweep, take with faults?
