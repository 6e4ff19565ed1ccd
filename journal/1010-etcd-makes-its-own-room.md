# etcd makes its own room

**Problem.** Found by reading. etcd forgets old revisions after two minutes, but its file keeps the size of its largest burst. At the quota of 8 GiB it raises an alarm,
and every voter refuses writes until an operator has defragmented the files and cleared the alarm. Nothing did either, and no document said so.

**Options.** Only the last was built.
- Defragment on a timer. A voter answers nothing meanwhile, and timers that start together ring together.
- Replace a full voter. It would be sent the leader's file, with the leader's free pages.
- Let each supervisor look at its own file every 3 s.

**Choice.** Above nine tenths of the quota a supervisor drops the history, defragments, and clears every alarm for space, also that of a member that is gone.
A file that is more than half free pages, and 64 MiB at least, is defragmented at a random moment, ten minutes later on average. If live keys fill the file, the supervisor logs an error, and tries again in ten minutes.

**Tests.** `DatabaseSpace`, on real etcd with a quota of 16 MiB. A file of gigabytes was not tried.
