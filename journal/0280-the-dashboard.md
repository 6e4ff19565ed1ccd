# The dashboard

**The problem.** Forty people leave a tab open, and the worker that serves them is also computing on its one core. The routes that
existed were not made for that: `/v1/jobs` reads every record through the voters' log, `/v1/jobs/{id}` passes through it too, and
`/v1/cluster` asks the wardens on every request.

**Choices.**
- *Poll those routes* (`plain` below). Nothing to build, and the cost grows with tabs × jobs ever run.
- *Push, by WebSocket or server-sent events.* Not built. The cost is in finding things out and not in sending them, and a browser's
  `EventSource` cannot send a token.
- *One copy in each worker, renewed only while somebody asks* (`overview`). It reads hints from one voter, and only the records that
  changed. Chosen.

`bench/run dashboard`: eight real workers, 60 solved jobs, 40 tabs at one worker over HTTPS, 15 s a figure, each case twice in turn, on a
machine that was busy with other work. For "1,000", 992 workers that are down were written into the real etcd, so their lines
are shorter than those of busy ones (`overview_test.cpp` bounds these at 160 bytes). CPU is in percent of one core.

| listed | routes | tabs | their worker | the other 7 | all 8 voters | median poll, ms | kB a poll |
|---|---|---|---|---|---|---|---|
| 8 | none | 0 | 2.1, 1.3 | 16.5, 9.7 | 95, 63 | | |
| 8 | overview, first version | 40 | 9.6, 10.3 | 11.0, 9.7 | 71, 61 | 6, 7 | 18, 19 |
| 8 | plain | 40 | 21.2, 22.3 | 15.9, 12.2 | 100, 93 | 207, 204 | 80 |
| 1,000 | none | 0 | 3.7, 1.1 | 21.9, 8.3 | 89, 52 | | |
| 1,000 | overview, first version (an earlier run) | 40 | 11.6, 10.9 | 12.0, 9.4 | 76, 56 | 7, 7 | 89 |
| 1,000 | **overview** | 40 | **5.4, 5.2** | 9.0, 7.8 | 57, 47 | 6, 6 | 81 |
| 1,000 | plain | 40 | 40.5, 46.0 | 18.7, 17.4 | 86, 76 | 279, 259 | 268 |

The first figure of "none" is the wake of the 60 jobs. On the other nodes the overview is lost in the noise. I had expected the list of
workers to be the cost, and wrote it once for all tabs; but the first version took as much for 8 workers as for 1,000. The time went into
making each job's whole document only to copy a few fields from it. Tabs on 40 different workers would each renew a copy, so
`farsolve dashboard` sends everybody to the first endpoint that answers.

Reading the code again found two costs that 60 small jobs hide: each renewal copied all 300 ended jobs on the loop, and the first read held the whole table in memory.
Boards now share unchanged jobs, and the table is pruned page by page.

**An ending is shown only once the store has its record**, as on every other route. A hint from etcd could otherwise show a result that the
loss of the voters would undo. That delays it by one renewal.

**Growth.** The exact largest element of each step would need a vector in every pulse and a change to the engine's tiles. The coordinator
already hears the largest so far, so it notes that against the log's length, in 64 stretches. Workers answer every 0.25 s (4 s at 1,000),
which is finer than a stretch for any job that is worth watching. The curve is in the job's record, so it survives coordinators and the job's end.

**Stragglers.** The pacer's paces would not do: they are clamped to 1 for a worker that has time to spare, and its windows grow with the
epoch. The meter keeps sums that fade in 10 s, from the same pulses. The engine leaves paused tasks out of those, so a pause is seen instead as a late pulse,
unless all were late, which is the coordinator's own pause. They are asked of the coordinator and not kept in etcd, where 1,000 names would be rewritten
several times a second. The threshold of 60% is a judgement, not a measurement. A worker that was stopped nine tenths of the time, in slices of 5 ms,
showed as 32% in one run: many of its tasks fitted into a slice. With the machine's load above 100 it was **not flagged at all** during one job of 99 s,
presumably because the others waited for a core as well; so the screenshots now stop it for 25 ms at a time (the test [does not](0320-are-the-tests-as-strict.md)). At that load, two healthy jobs (n = 12,000, 8 workers) had paces from 0.45 to 1.34,
and 2 of 176 looks at a worker called it a straggler. The alert wants a straggler for half of a quarter of an hour.

**No framework.** Preact or Lit would bring npm and a bundler into a build that is only CMake, or a copy of their code into the tree. All that the page
needs of them is to change elements in place, which is 30 lines. Since it never parses markup, the policy can forbid that outright.
With 1,000 workers in the replies, redrawing took 16 to 26 ms in headless Chromium without a GPU.

**What looking at screenshots found**, and no test had: with five workers down in a site, the one straggler was hidden behind "and 3 more", so
each kind of trouble now has its own line; and the reasons of failed attempts were squeezed into a quarter of the width.

Chromium drops its requests whenever a network interface comes or goes, which other tests' clusters make happen. The page's polls recover by themselves; the tests open it again.

**Not tested:** 1,000 *live* workers behind the page, and any browser but Chromium.
