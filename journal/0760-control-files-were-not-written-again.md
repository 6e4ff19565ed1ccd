# An emptied disk did not get its control files back

**Found by** a tester of the core.

**How it showed.** Three of four workers' folders were emptied under the running processes, one at a time, each after an all-clear. Then the voters were lost and rebuilt. The three founded a new cluster:
a solved job was denied, its id got a second x, and a user was lost.

**Cause.** The lineage, the roster, the bookmark and the accounts are read when a worker starts, and written only when they differ from what it remembers having written. Repair restores only the store.

**Fix.** `DiskMonitor`, through which all four are written, keeps their bytes. With its test every 10 s it reads them back, and writes again one that is missing, damaged or old.

**Test.** `DeadDisk.ThatIsOnlyEmptiedOrDamagedGetsItsControlFilesBack`.

**Cost.** Four small reads in 10 s on each worker. An all-clear does not wait for them, so it can be up to 10 s early for these files.

**Attacked** by a tester: it held on an emptied folder. The file that marks the folder's format comes back only at the next start.
