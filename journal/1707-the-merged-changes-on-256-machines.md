# The new refinement and ledger on 256 machines

**Questions that one machine cannot answer.** It has no slow machine to wait for, and its disks hold no burst.

1. Where does `dam` of 250,000 wait now, with pauses and a crash?
2. Do 1, 15 and 100 load cases, and a patch of 100 rows, still wait for slow readers and for the coordinator?
3. What does the model of 250,000 take, and does a sweep of models now run many jobs side by side?
4. Does the new ledger admit a burst of six at once, and is a fourth running job worth having?
5. On the same machines as before, do fewer homes and staggered openings cure the 1,000 workers?
