# Thin strips filled a worker's memory

**Found** by a test that sent 1.5 MB of valid slabs, in strips of three rows of a matrix of order 24,000. The kernel killed their home.

**Cause.** A strip's survey takes 15 bytes for each column, however few rows it has, and the latest matrix's surveys stayed however large. A solve also gathered all its strips' scales before it added them up.
A review found the opposite fault in the same lists. Cuts, weights and surveys were dropped by a count of unknowns, whether in use or not, so seven large uploads at once would each have decoded their strips again and again.

**Fix.** All five lists are `KeptItems`, on [the ledger](4800-one-ledger-of-memory.md). An item stays while it is held, and for two minutes after it was last found. Each kind takes at most a sixteenth of the memory, which at 4 GiB is the cuts of 48 matrices of order 250,000. A strip is surveyed on arrival only once its survey has room, and eight at a time. Otherwise a solve makes it, adds it and drops it.

**Tests.** `test_surveys_of_very_thin_strips_kill_no_worker`, which loses a worker at 42adf2db, and `Ledger.KeptItems*`.
