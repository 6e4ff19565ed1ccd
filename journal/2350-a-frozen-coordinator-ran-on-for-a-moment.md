# A frozen coordinator ran on for a moment

Found by the whole suite, in one run of five.

**How it showed.** `test_a_coordinator_that_wakes_while_its_successor_runs_the_job_cannot_publish` found its job solved. The log had no successor: the coordinator had published in its first epoch, and said so when it woke.

**Cause.** The test sent SIGSTOP and lifted the job's hold at once. The kernel gives that signal to one thread, and the others run until that one has a core. One of them saw the hold gone, and sent the write. The service did nothing wrong.

**Fix.** `processes.strike` and `farsolve local pause` return once every thread has stopped. No test's limits or workload changed.

**Test.** `test_no_thread_runs_once_a_pause_has_returned`. A small program whose first thread had to wait for a core passed such a hold in 60 of 60 trials, and in none of 60 with the wait.

**Cost.** None.
