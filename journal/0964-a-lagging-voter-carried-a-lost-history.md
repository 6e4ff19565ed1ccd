# A lagging voter carried a lost history

Found by an independent tester, who tried to break [0963](0963-two-histories-are-kept-apart.md) with real etcd.

**How it showed.** As in 0963, five voters went back in time and were recovered, while the old leader was frozen. One more voter had been frozen before the histories parted.
One of the five was killed, the lagging voter woke, and 0.4 s later the old leader. The four elected the lagging one, which by then held the lost history.
Where the terms coincided the logs were spliced, and **a confirmed write to etcd read as its lost value on all eight**. The two jobs of that run kept their results.

**Cause.** A voter that only lags contradicts nobody, so both sides let it in. It then took the lost entries, and kept its connections, which were checked only once.

**Fix.** While etcd runs, its supervisor compares logs with each other voter's every 0.5 s (`VoterWitness::wait_for_contradiction`), and on a contradiction
its proxy closes that voter's connections. The gate refuses new ones. A voter that has just heard from a leader waits 3 s or more before it stands for election, so this comes first.
Each voter has a fiber of its own, so a silent one delays no other. Silence and errors close nothing: slow supervisors must not stop a healthy cluster.

**Tests.** `AVoterThatLaggedIsPartedFromOnceItTakesALostHistory`, `NoVoterIsPartedFromForLaggingOrSilenceOrAnError` and `HangUpOnAnAdmittedCallerAndOnNoOther`.
The few lines of the supervisor that join the two were checked only by running the tester's case again, which depends on timing.

**Cost.** Each supervisor makes 14 more small calls a second, and answers as many. For each it looks at the end of its log.

**What is left.** It is a race, with a margin of about 2.5 s. If the supervisors cannot compare logs for that long while their proxies still pass messages,
the lagging voter can be elected as before. `AVoterThatLaggedAndTakesALostHistoryIsPartedFromThoughItShowsNothing` is expected to fail.
Closing on silence would mend that, at the price named above. The window around the first commit, in 0963, is also still there.
