# With two workers, `may-stop` let the only copy go

**Found by** a tester of the operator's tools.

**How it showed.** The disks of two workers were replaced one after the other, by the runbook. The second `may-stop` exited 0 while the first disk was still empty, and x was lost.

**Cause.** One worker of a cluster that can spare none was always allowed to stop, whatever the state of the blocks.

**Fix.** Only if no block lacks a copy. **Cost:** such a restart waits for repair.

**Test.** `test_of_two_workers_the_second_may_stop_only_once_the_first_has_its_copies_again`.

**Attacked** by a tester: it held on a real cluster.
