# A false all-clear from the wardens

**Problem.** `test_repair_makes_a_second_minority_safe_to_lose` failed once, and **an acknowledged job's matrix was gone.** Three of eight workers were wiped and restarted at once.
Half a second later `farsolve cluster` said that protection was complete and that any three might be lost, so the test wiped three more. Nothing had been repaired.
Six of eight is beyond promise 1, but an operator, or a rolling restart, acts on that report.

**Cause,** from the logs' times and from reading. A warden withholds "complete" until it has told the others that it has started. It made an exception for a cluster of one worker,
and judged that by its own list of workers. For a moment after its start every worker's list has only itself. With an empty disk it then found no block amiss, and said so. The others had
not yet heard of the restart, and answered from their last survey.

**Options.**
- *Make the test wait until the workers are listed as down.* That hides it.
- *Drop the exception.* A lone worker would be "still counting" for long after each start.
- **Let the asker say whether it is alone.** A unit test holds three wiped workers before their first look at the directory; it fails without this.

**Left.** The report is still a memory of the last survey. With more than eight workers most are no wardens, and the report can miss the loss of such a worker's disk until the worker is
marked down or has announced its start: seconds, and longer in a large cluster.
