# The final figures on 256 machines

**Questions that one machine cannot answer.**

1. From one host, with faults: how long after plain TCP, and after the last byte, does `dam` of 250,000 have its answer?
2. Now that substitutes can end a pass, what do the solve, load cases and patches take?
3. With the new ledger, does the sweep day's busiest quarter of an hour give every answer within 15 minutes?

The third needs half an hour by itself, so it gets a second set of 256 machines, with its own links and eight senders, for just that time.
