# A load case took the protection from tiles that were set aside

Found by an independent tester.

**How it showed.** A dense job was set aside as it refined. A load case reused its tiles and ended, and a third job needed the memory. The tiles were dropped unsaved, and the job lost 32 s with a budget of 20.

**Cause.** `FactorCache::take` cleared `set_aside` for whichever job took the factors, and put that job's name on them. So [0651](0651-a-job-set-aside-drops-all-tiles.md) was incomplete.

**Fix.** Dense tiles stay set aside, under their job's name, until that job takes them again. A load case that fails or is paused no longer drops them (`give_up`).

**Tests.** `SetAside.AJobKeepsItsWorkAlthoughALoadCaseHasUsedItsTiles`, which lost all tiles without the fix, and `FactorCache.ALoadCaseThatFails…`.

**Cost.** As in 0651, also after a load case. If the load case is set aside too, the tiles are saved only for the first job.
