# Metrics and logs

**Who reports the cluster?** If every worker did, 1,000 scrapes would each read etcd and call the wardens. If only the coordinator did, someone who scrapes
one worker would see no jobs, and the series would move at each takeover. So any worker will, from the dashboard's copy, and the example scrapes
four for the cluster and all with `scope=worker`. A worker that is cut off would report every other site as down, so without a quorum it
reports nothing of the cluster, and the rules take the least alarming of the reports.

**Gauges for jobs, not counters.** A counter of solved jobs would live in the coordinator and restart with each new one. "Ended in the last hour" is read
from the job table, and is the same at every worker. The price is that there is no histogram of solve times.

**prometheus-cpp** writes the text. Its registry and its own HTTP server are not used: the values are read at the scrape, and the page must be behind the
API's TLS and tokens. The probes that tests already count became `farsolve_events_total` for nothing. One catch: an event has no series until it first
happens, so `increase()` misses the first damaged block, which is the one that matters. The rule compares with an hour ago, or with zero.

**What only a real Prometheus showed.** `promtool check config` passed the first configuration, and the scrapes worked, but service discovery got 401 from all
four workers. In 2.42 `authorization` does not default to `Bearer` there. The example now says so.

Three alerts are tested with a real fault: a cut site fires one, and makes two more pending. The others wait for minutes or hours, so they are tested on made-up series, and
the real scrape shows only that every series that they name exists.

**No alert for failed jobs.** Most failures are singular models, which are the user's to mend.

**Logs.** spdlog 1.10 has no fields, and its patterns do not escape JSON. A formatter of our own writes the line. The job and epoch reach it through a
thread-local pointer that lives for one call. A context for each fiber would tag more lines, but would touch every switch of fibers for the sake of nine
messages. The keys are `ts`, `level` and `msg`, as in etcd's lines, which share a voter's log.
