# What is left of the weakened tests

**Found by** independent readings of the tests' history. [2208](2208-three-tests-of-uploads-had-been-weakened.md) and [2256](2256-three-tests-of-jobs-had-been-weakened.md) restored others.

## Restored or mended

- Seeds 17562041 of `*SixDigits` and 17570042 of `*OnBadLinks` are replayed again, and pass.
- In seed 166 of the rivals, an exact system was once refused as rounded. Which rival wins depends on every timer, so `RefusesNoneOfTheSoundSystemsThatWereOnceRivals` gives each an id of its own. The refusal came back, and [2673](2673-two-exact-systems-were-called-rounded.md) mends it.
- The "endless" jobs of `test_queue.py` and `test_jobs.py` were not. Their 4,000 rounds mostly wait for the links, so on a starved machine they can end before the jobs beside them. They are now held before their refinement. That could be the failure of the small jobs in [0657](0657-the-watchdogs-socket-held-up-the-loop.md), but its message was not kept.

## Fairness

The benchmark of [0953](0953-three-jobs-ahead-of-a-light-user.md) counted jobs that started *or ended* while the light user's waited, by their coordinators' times.
If a busy user's two jobs end together, the light job and the busy user's next are let in by one write, and either coordinator may be first. That counts three, where the promise counts none. It fits all that was noted, but we did not reproduce it.

Epochs do show the order. `SmallJobs.AtMostTwoOfABusyUsersStartWhileALightUsersWaits` counts by them on whole workers, with no allowance. The benchmark keeps its half second.
The scheduler's test leaves out brief jobs that were running before the light user came, since nothing is pre-empted. It counts every one that starts later.

## Excuses of the simulation's client that stay

| it accepts | because |
|---|---|
| a refused patch or load case, if its base was cancelled and never acknowledged | that matrix was never promised. Earlier, any cancel was an excuse |
| "not found" for a cancel, if another client has deleted that id | the job is gone. Only rivals withdraw one id twice |
| "x is not determined" for `unsupported-noisy`, and no other refusal | that body floats, and only noise holds it, so this is the right verdict |
| a second attempt, if the first one's numbers were altered, or a sequential replay's factors are too rough as well | both are checked, and one attempt could not give a right x |

## Not mended

`SmallJobs.OneTakesUnderASecond` holds for its seed, but for only 39 of seeds 1 to 80. The slowest of its eight jobs takes 0.87 to 1.07 s, with a median of 1.000.
At 6eb1987f it held for 40, with 0.86 to 1.13 s and a median of 0.998. So nothing has become slower: the limit lies at the median of what the seeds' links give. Meeting it on every seed needs some three fewer round trips between the sites. The test is unchanged.

The single failures of [0777](0777-the-suite-overloaded-a-slow-host.md) and [0822](0822-a-load-case-across-rebuilt-voters.md) are still unexplained.
