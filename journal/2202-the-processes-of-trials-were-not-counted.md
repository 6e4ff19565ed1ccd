# The processes of trials were not counted

**Found by** reading, with [1853](1853-a-models-data-killed-workers.md).

**How it showed.** Three users' trials took 200 MiB each on a worker of 600 MiB, beside its own 256.

**Cause.** Before its trial nobody knows what a model takes. Counting its limit would make every small model wait for any large job.

**Fix.** A trial is counted at a 64th of the worker's memory, at least 16 MiB, and four of those fit beside any job. A process that takes more is killed, and the trial waits for four times as much.
The watcher looks at the resident size every 5 ms. A lower limit of address space was considered, but a program can see that, and large arrays that are never touched would count. A model's own b is counted at what its trial took.

**Test.** `test_trials_take_no_more_memory_together_than_their_worker_has`.

**Cost.** A large model is opened up to three more times. A process can pass its count by what it touches between two looks. The trials with which a running job settles a dispute count as small, or they would wait for that job.
