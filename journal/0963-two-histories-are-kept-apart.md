# Two histories are kept apart

What [0960](0960-two-histories-were-spliced.md) left, now shown with real etcd.

**How it showed.** Three voters were frozen. The other five went back in time, were recovered, and solved a job. Then one of the five was killed, and the three woke.
Within 3 s the four followed one of the three. So the danger did not end after 5 s, as 0960 has it: four are too few to make anybody give way, but enough to elect it.

**Cause.** Logs were compared before a start, and to decide who gives way. Nothing kept two running etcds from talking.

**Fix.** Every raft message passes the proxy of its sender or of its receiver, on a connection whose request names the caller. The proxy now holds that request
until its supervisor has compared logs with the caller's (`VoterWitness::may_meet`). It closes the connection if they contradict each other, or if the caller shows nothing. etcd then calls again.

- *It takes no majority and no clock.* Each pair decides for itself, and nobody gives anything up. A voter that wakes is checked before its first message.
- *No connection outlasts a long freeze or cut.* etcd closes one that has been silent for 5 s. But one check was not enough: a lagging voter took a lost history after it had been let in, and with real etcd a confirmed write was overwritten. [0964](0964-a-lagging-voter-carried-a-lost-history.md) checks again.
- *No covered fault stops the others.* Within one history no two logs contradict each other. One that lags, a learner and an earlier release are all let in, and an open connection is closed only on a contradiction.

Stopping etcd whenever a voter loses its majority was the other way, and was not built. A frozen etcd wakes together with its supervisor, and can speak before it is stopped. And slow supervisors would stop a healthy cluster.

**Tests.** `test_voters_that_ran_on_with_a_lost_history_do_not_reach_the_others` is the case above, and fails without the fix. Also `ProxyGates`, and `Witnesses.VotersMeetThose…`.
`ALostHistoryThatNeverStoppedMeetsNoneOfTheOthersAndGivesWay` replaces 0960's expected failure, which asked that the three stop before the five start. It has the same faults, and asks that no two of different histories may connect.

**Cost.** A new connection between two voters' etcd waits for one call between their supervisors. A voter whose supervisor cannot show its log within 2 s gets no new ones.
The proxy relies on etcd's field `X-Peerurls`, and the first test fails if that goes.

**What is left.** A voter that has not recorded the new history's first commit seems only to lag, and must be let in, since that is how a true history comes back. So a lost history that returns within about a second of that commit
gets connections to those that have not, and can win them over or be elected. It is the gap that [0925](0925-voters-compare-their-logs.md) has too, and `ALostHistoryThatReturnsDuringTheOthersFirstCommitMeetsNoneOfThem` is expected to fail.
[0964](0964-a-lagging-voter-carried-a-lost-history.md) leaves a second window. The proxy of an earlier release checks nobody, so all the voters need this one.
