# One clock for the jobs' records

**The problem.** No decision rests on the time of day, but a job's seconds are differences of times that different
workers wrote. With all workers but the coordinator five hours ahead (faketime), and the coordinator killed, a job
that took about 12 s reported `seconds.solve` = 18,011 and `recovery_s` = 18,002. The upload's and the queue's seconds,
and the age of a cached matrix, rested on the same subtraction.

| option | why not |
|---|---|
| cap the gap at a takeover | an outage of an hour is a real hour, and it mends only one figure |
| count the gap on the successor's monotonic clock | it is gone when everything has restarted |
| the median of all clocks | every worker would read every heartbeat, and the median jumps when a site goes |
| **follow the coordinator** | chosen: each heartbeat already reads the coordinator's |

A heartbeat now carries its writer's corrected time, and the correction, which a restarted worker takes over. A worker
corrects itself only when it is over 2 s outside what a fresh heartbeat allows, so sound clocks are untouched, and it
logs a warning. The price: if the first coordinator's clock is wrong, all dates are wrong by the same amount.

**What failed.** Workers set *behind* the kernel's clock never joined. Two of gRPC's threads spun on deadlines that the
kernel took to be past, and the event loop's timers did not fire. A real machine's kernel agrees with its processes, so
the test puts all workers ahead of the kernel, and the coordinator further than the rest.
