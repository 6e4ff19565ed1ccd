# An election could empty a worker's list of workers

**Found by** a reader of the code.

**How it showed.** In a unit test, a registry of eight workers listed only one, and reading it again did not help. Blocks are protected by that list.

**Cause.** After an election a worker forgets the records, and reads them all again. If another fiber had just asked for the latest *changes*, their answer was taken for the whole list.
A single record that was read in between replaced the list too, for a moment. And an answer from a history that was then lost could stay for good.

**Fix.** An answer that was on its way during `WorkerRegistry::forget` is asked for again. Until all records have been read, the old entries stand in for those that are missing.

**Tests.** Three of `AForgottenRegistry`, each of which fails without the fix.

**Cost.** One more call to the voters for each that an election overtakes.
