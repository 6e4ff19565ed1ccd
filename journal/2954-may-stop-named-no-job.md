# `may-stop` named no job whose data was missing

**Found by** an independent check of the operator's tools.

**How it showed.** The one worker of an abandoned upgrade was imported. `may-stop` then said only "29 blocks cannot be read", for as long as its jobs were there.

**Cause.** That worker had whole records, but only fragments of the results. The jobs are rightly kept, since a later import may complete them. But the store answers with sums.

**Fix.** The objection names up to eight of the jobs, and says to import the other workers or delete the jobs. It finds them by asking about halves of the buckets.

**Test.** `Imports.ThatBringAJobWithoutItsX*`.

**Cost.** Only while blocks are unreadable with all workers live: two questions for each halving, for 8 s at most.
