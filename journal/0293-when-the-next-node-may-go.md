# When the next node may go

**Problem.** A restart is a fault that the cluster survives, but only if the previous one is over. `farsolve cluster` cannot say so: its view is seconds old, and a voter
that is killed still shows as live for some seconds.

**Options.** Computing a verdict in the client from that document has the same flaw. Draining each worker first is safe, but moves all its blocks for a restart of a second. A health check
of the restarted node alone needs the script to know which that was, and misses a node that has died meanwhile. Chosen: one worker asks every other node at the time of the question, and
adds the store's count and the running jobs' records.

It does not wait for "no block is in repair", since any upload in progress has such blocks. It asks that each block can spare the workers that are to stop.
It does wait for jobs to get past their last recovery. Nothing would be lost otherwise, but a job could replay for as long as the restarts went on.

**Measured.** The test restarts 4 workers and 8 voters under load, and checks the record of all clients against the promises. It took 68 s and 76 s in two runs on a busy machine, and passed both.
The procedure has not been run at 1,000 workers, where the store's count takes longer after each change; there, name several workers at a time.
