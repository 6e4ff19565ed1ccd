# A deadly job stopped half of a small cluster

**Known** from [1859](1859-a-deadly-job-was-retried-for-ever.md): where nothing restarts workers, a job that crashes its coordinators took one after another.

**Cause.** A harmless job whose coordinators are killed leaves the same record, and must be retried ([0638](0638-a-harmless-job-is-paused-for-good.md)). Only the dying process knows the difference.

**Fix.** While a worker coordinates a job that has lost a coordinator since its last checkpoint, SIGSEGV, SIGABRT, SIGILL and SIGFPE make it say so and execute itself again. Such a job stops one worker, and then fails by the old count.
The first crash stays an ordinary one, with its core file.

**Test.** `test_deadly_jobs.py` crashes three coordinators of four workers.

**Cost.** The later crashes leave no core file.

**Left.** SIGKILL cannot be caught, so for the kernel's killer the argument of 0638 stands. A worker that only computes for the job does not restart itself. The service files cover both.
