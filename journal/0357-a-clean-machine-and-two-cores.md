# A clean machine, an ordinary user, and two cores

**Problem.** The two commands had only ever run as root, on 32 cores, on a machine where everything was installed.
[docs/testing.md](../docs/contributing.md) has the runs. No package was missing. What failed were things that root and many cores had hidden.

| found | why | now |
|---|---|---|
| `scripts/test` never ended | this kernel lets only root put a filter on a TCP socket. The failed `ASSERT` left only its own function, and the test waited for ever | those four tests skip, and ctest has a time limit |
| five tests could not reach etcd | `local exec` refused a cluster without namespaces | it just runs the command |
| three fault tests missed their job, in the second run only | without delays a job of narrow panels may end before its fault | such tests skip without root |
| the demo reported "0 rounds", so it showed no tournament between sites | on a small machine it took n = 3,000, which stays in one site | n = 4,000 |
| the demo installed 2.0 GB | one list held the tests' packages too | 1.3 GB |
| the README's `estimate` lost the quorum on two cores | 16 workers rehearsed beside their voters and the tests' shared cluster | a page that starts a cluster runs alone. The rehearsal is as heavy as before |
| the next tests crawled | that page's cluster outlived its failure | it is stopped |

Running the tests through sudo would have skipped nothing. But it would ask for a password long after the user has left, and run as root what they
started as themselves. A user namespace might give the links without root; it was not tried.

## Where the suite's time goes

**Wrong guess:** the fault tests mostly wait for timeouts, so more of them could run at once. Five samples used 1.3 to 2.9 cores each. In one, the workers'
loops had 41% of the samples; kernels, the links and the command line 35%; etcd 19%. Nothing stood out, so two cores cannot be made fast without dropping tests.

**Waste that went,** with no test's workload changed:

- xdist hands out runs of consecutive tests, twenty at first, so one process could get twenty fault tests. They are now dealt singly.
- The shared cluster started with the first file and idled beside every later test. Its tests now come last.
- Every command started a thread of OpenBLAS for each core. `farsolve --version` cost 56 ms of processor time on 30 cores, and 28 with one thread.

The machine was too busy to time the whole suite before and after.

## What still fails on two cores

- The job that is restored from a snapshot has d = 3, and did not reach 70% in the test's 180 s. On many cores that test takes 210 s of processor time,
  more in the engine's maps and `malloc` than anywhere else, and about 1% in the product kernel. Cheaper bookkeeping for tiny tiles would mend it. The test is left as it is.
- The storm kept every promise, but only 7 of its 17 jobs ran across sites, and it demands half. That was [the test's own fault](0326-a-storm-that-failed-by-chance.md); its replacement has not been run on two cores.
