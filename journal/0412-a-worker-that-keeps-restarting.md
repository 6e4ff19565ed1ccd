# A worker is left out from its second restart, which the roll call notices

**Problem.** One worker that restarted every 2 to 4 s was reported to stall a job for good. At first we could not make it: at round trips of 25 to 100 ms, ten jobs
all ended with at most two recoveries. On a busy machine a restart outlasts three refused calls, so the worker "went down" and was left out for 8 s, by when an epoch had begun without it.
It has to come back *faster*. At 300 ms, or in the simulated world, it "restarted", which shunned it for no time at all: a job of 47 steps was at step 26 after 70 s, and a simulated one recovered 15 times.

- *Shun it where the poll sees the restart.* Three of those seven real recoveries were only "lost the connection", in a call that blames nobody.
- **Each process draws a number, and gives it at the roll call.** That sees every restart, whatever ended the epoch. The first is free, since a worker that restarted once is as good
  as any. From the second on it is left out for two minutes.

The coordinator had the same fault in another form. Its role is a key with its name, so a quick restart kept the role and interrupted every job each time, and with
[0411](0411-blaming-a-job-for-its-coordinators.md) the job got the blame. A process that finds the role already its own now leaves it to the others.
