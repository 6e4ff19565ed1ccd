# One worker with less memory failed a sound model

**Found by** an independent check of the core. One worker of eight had 1,200 MB, and the model allocated 330 MiB. Its job failed, at the trial or after the acknowledgement.

**Cause.** A refused allocation was the program's fault, though the limit is the worker's own. And any two workers that lacked memory failed a job, however small they were.

**Fix.** It is now a lack of memory, like the kernel's kill. A worker does not count as a witness if half of all have more memory for each thread. It is not asked for the trial, and the job leaves it out, with all that have no more.

**Test.** `test_model_memory.py`.

**Cost.** A model that no worker has room for is tried on four before it fails.

**Left.** The limit on CPU time was one worker's word until [2620](2620-a-slow-worker-failed-a-sound-model.md).
