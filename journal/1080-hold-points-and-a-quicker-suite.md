# Hold points, and a quicker suite

The suite took 27 to 48 minutes, and its fault tests raced their jobs: narrow panels and long round trips were to make a job last until the fault.

## Hold points

A file in the folder of `FARSOLVE_HOLDS` holds a job at a step or in a phase.

| option | verdict |
|---|---|
| a route of the API, or a key in etcd | Not built. It would need the quorum that half of the tests take away, and it would be there in production. |
| a file in each worker's data folder | Not built. A wipe would release the job. |
| a file in a folder that the environment names | Chosen. It outlives every fault, and costs a test of a null pointer when it is off. |

A held job is at rest, which would be an easier target than a running one. Three things make up for that. The engine stops with updates
pending. The checkpoint stays a step behind the log. And the job beside it runs on, so that messages are on their way.
[An independent check](1110-are-the-replaced-tests-as-strict.md) found one moment that no point reaches, x half stored, and gave it a test of its own.

## The build

Parsing took 4.2 of the 6.3 s for `job_table.cpp`, so the standard library, protobuf and spdlog are now precompiled once. On 32 cores, with little in the cache,
the program and the libraries then took 22 processor-minutes. That is one run, and there is no like-for-like figure from before.

- GCC refuses a precompiled header if `-fno-math-errno` differs, so that flag is now global. Files with `-ffp-contract=off` use no such header, so nothing can change their rounding.
- With the header, GCC 12 gave two false warnings about `std::string`. Both lines were rephrased, and no warning was turned off.

## Tests that depended on the machine

| test | cause |
|---|---|
| two tests of Ctrl-C | A shell's background job ignores SIGINT, and so did the clients. |
| split products | `dam` of 6,000 goes low rank, which splits nothing. The test failed only where most workers gain from splitting. The first guess, that the job had only some of the workers, was wrong. |
| no alert on a healthy cluster | By reading: the machine's own disk was over 90% full. The workers now have a size of their own. |
| `may-stop` for a worker that is down | On a disk with less than half and less than 16 GiB free, a cache has one copy, and `may-stop` now rightly objects. Shown on a small file system. The same cure. |

## The schedule

The tests on real clusters now run 11 at once on 32 cores, not 7, with the fault trials first. The node's unit tests have 24 shards, not 4.

| run, with a warm cache | lint, unit tests, simulation and sanitizers, minutes | tests on real clusters, minutes |
|---|---|---|
| 1,090 tests, 6 at once, under a load of 50 to 80 | | 29 |
| 1,230 tests, 11 at once, beside an audit | 6 | 16 |

**The aim of 15 minutes is missed.** The cluster tests' own times add up to some 10,000 s, and only three of the first run's took over 100 s, so the order gains little.
What is left is to run more at once, and to let more tests share a cluster. We tried neither: hosts that withhold half of their processors have failed the suite before.

## On a clean machine

These runs were on a minimal Debian 12, as an ordinary user, on a busy host.

| | commit | cores | minutes | outcome |
|---|---|---|---|---|
| `scripts/test` | 1dafb77 | 12 | | hung in a unit test; run by hand, 5 cluster tests failed |
| `scripts/demo` | 9cce97a | 16 | 5 | solved |
| `scripts/test` | 9cce97a | 16 | 14, without the sanitizers | 3 fault tests failed, for want of delays |
| `scripts/test`, already built | 1e1ba22 | 16 | 19 | passed, with 84 of 626 Python tests and 4 unit tests skipped |
