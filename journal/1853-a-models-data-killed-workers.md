# A model's data killed workers

**Found by** an independent check of models.

**How it showed.** Workers of 1,000 MB were killed by two models with 250 MB of data each, and by a dense job that followed one such model.

**Cause.** Only the scheduler counted a model's file, and only while its job ran. Trials, a model's own b, files that were passed on to other workers, and idle models were counted nowhere.

**Fix.** `ModelFiles` counts each file, twice for its sealed copy, from before its fetch until its last reader lets go. A file that no running job has is a guest, and gets what the jobs' planned peaks leave.
For room, idle files go first, then idle models with their processes, then cached factors. A guest that still does not fit waits. One that a new job crowds out is stopped, and begins again later.
A worker without room passes no file on, and the asker reads the store. A file that most workers could never hold is refused when its job is opened.

Counting each trial's process at its limit was considered. Every small model would then wait for any large job. Those processes are the kernel's first victims, so they cost a trial and no worker.

**Test.** `test_large_data_waits_for_memory_and_gives_it_back`, under a real cap.

**Cost.** Models whose files take over a sixteenth of a worker's memory may wait for their acknowledgement, also behind a trial that hangs. The full 256 MiB need workers of 768 MiB.
