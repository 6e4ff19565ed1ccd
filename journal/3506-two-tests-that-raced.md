# Two tests that raced

**An answer that outlives its sender.** The test wipes two workers, restarts them, and 0.8 s later wipes every voter. Once, one of the two had not joined again by then.
Since [3200](3200-a-majority-proves-nothing-without-the-voters.md), a cluster without the voters' disks waits for every member's disk or an operator, and it said so. That is the rule, so the test's demand was wrong at that moment.
It now waits until both serve before it wipes the voters. They still lack the lost part, and its assertions are the same.

**MPI on many addresses.** `mpiexec` forwards the end of its input to ranks that may have exited, and dies of SIGPIPE. With `echo` as the program, on two busy cores, that was 5 starts of 900. With an input that stays open it was none of 900. No code of ours takes part.
