# Sound links were shown as silent

**Found by** the whole suite, on an overloaded machine. [0657](0657-the-watchdogs-socket-held-up-the-loop.md) had mended one cause.

**How it showed.** In `test_each_workers_memory_and_the_links_between_sites_are_shown_as_they_are`, the dashboard called a link `silent` while a job ran over it. The logs do not say which of these two it was.

**Cause.** Only a worker that had answered one request for its memory within 2 s could probe, or be probed. So one late answer of a site's only worker made all its links silent.
And a worker measured one thing at a time. Its probes of three links took turns within their common 2 s, and one to a dead link kept the others waiting for five.

**Fix.** A worker is asked a second time, and its probes run side by side.

**Tests.** `ResourceMeter.CallsNoLinkSilentForAWorkerThatPausesBriefly` and `CallsOnlyTheLinkSilentThatIsCut`. Before, they showed 6 links of 12 and 9 of 10.

**Cost.** While a frozen worker is still listed as live, a reading takes 2 s longer.
