# A load case that shared passes saved an attempt without a log

Found by the simulation, at seed 11 of the jobs that start on one copy.

**How it showed.** Its x had to wait for workers, and the record that said so had an attempt and no log. Other fixes had only shifted the seed's timing.

**Cause.** Such a job copies its driver's attempt just before it publishes, and waiting saves the record.

**Fix.** `JobJournal::save` leaves out an attempt that has no log, as the next epoch would.

**Test.** `Simulation.KeepsEveryPromiseForJobsThatStartOnOneCopy`, unchanged.

**Cost.** None.
