# Telling a slow worker from a silent one, and showing `paused`

**Failover.** A cut drops packets silently, and a healthy request may take minutes (a commit that has to protect
a matrix again), so no one timeout suits. After 1 s of silence the client asks the same worker for its health on
a second connection, and moves on if that takes 1.5 s. Together they outlast a 2 s pause. Each command is a new
process that knows nothing, so it finds its first worker by health checks staggered 20 ms apart.

Measured with 16 workers on a heavily loaded machine:

| | seconds |
|---|---|
| `status`, healthy | 0.14 |
| `status`, one site cut | 0.15 to 0.16 |
| `submit` of n = 100, just after a site was cut | 3.2 |
| `submit` refused, just after a second site was cut | 12.8 |
| the next one refused | 1.9 |

The first refusal is slow because at first an outage looks like an election.

**Paused: a wrong guess.** We assumed that a worker without a quorum could still read its nearest voter. Those
reads ask for a leader, so they failed, after 4.5 s each: `status` took 12.5 s, and two tests that cut or wiped
the voters right after an acknowledgement never saw `paused`. Now the worker that acknowledges or ends a job
tells all others at once, and without a quorum a worker asks every voter for what it has, leader or not.
`status` takes 1.8 s, most of it the client's search for a worker that does have a quorum.

An ended job is not shown without a quorum, since it may have been deleted on the other side.

**Under load.** Ten clients, two to each id, ran for 90 s against 8 workers while workers were killed, stopped
and paused, sites cut and voters killed (15 faults). 51 submissions were acknowledged and 24 refused as other
data; none was exit 3, each id had one winner and one result, and numpy accepted every x. The slowest `submit`
took 6.7 s. This was one run of a throwaway script by the code's author, not the independent check.
