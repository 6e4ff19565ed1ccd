# An epoch that is given out again

An independent tester found that epochs repeat if one backup of the voters is restored twice: `recover` raises only the restored counter. That job was solved correctly.

**For the same job** an epoch repeats too, and that is not harmless. Another tester wiped the voters twice with the coordinator frozen, recovered `--without` it, and woke it.
In 5 runs of 5 the job had one epoch in both lineages, and the woken worker's messages reached the new sessions and ended the new epoch. In a run with three jobs they also reached other jobs' sessions.
Every x was right in those runs, but the old coordinator also passed etcd's fence, and that later gave a wrong x: see [0991](0991-an-old-lineage-solved-another-job.md).
A fence ends the job's session whatever its epoch, and tiles are adopted by their history. A lower epoch is refused only until the worker has heard nothing for a minute.

**For another job** a worker could have two sessions with one epoch, and requests name only the epoch. So the old job's session could answer for the new job, products with A included.
We did not produce a wrong x that way, but nothing ruled it out.

**Fix.** A fence ends any other job's session that has its epoch.

**Test.** `AnEpochThatIsGivenAgain.IsNotServedByTheSessionOfTheJobThatHadItBefore` sends such a fence to a busy worker.

**Cost.** None while epochs are unique. 0991 keeps them from repeating.
