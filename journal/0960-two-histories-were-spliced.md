# Two histories were spliced at a cold start

Found by an independent tester of [0925](0925-voters-compare-their-logs.md), with real etcd.

**How it showed.** Five voters had gone back in time and had been recovered. The other three held the lost history, which was longer and of the same term.
All were killed. Those three started with two of the five, and the rest 1.5 s later. The five then applied some 1,460 entries of the lost history on top of their own.
No harm was seen. But those writes are guarded only by revisions, which both histories use, so one could have overwritten a job's record.

**Cause.** A voter started once any four others answered, and gave way only if five contradicted it. The election came before the next comparison.
Raft matches entries by index and term, so the five took the rest of the winner's log. From then on the last entries agreed, and only those are compared.

**Fix.** A voter starts etcd only once a majority, itself included, are in good standing and have shown a log that does not contradict its own. Until then it waits, and gives nothing up.
One that only lags counts, and so does one that refuses the question, as an earlier release does. One that is silent, or still reading its log, does not.
Two histories could both start only if two or more voters went with both, by having committed nothing of either.

While at most three voters are down or hold another history, the other five are such a majority for each other, so none of them waits.
The rule also mends part of what 0925 left: one voter that has not recorded the first commit no longer lets the lost history start.

**Tests.** In `Witnesses`: `ALostHistoryOfTheSameTermNeverVotes…`, `ALostHistoryDoesNotWinOverTheLast…` and `VotersThatAreSlowToShowTheirLogs…`, which fail without the fix,
and `NoMinorityThatIsDownOrHasAnotherHistoryHoldsUpAStart`. The tester's case holds: the three are replaced without starting etcd.

**Cost.** Where two histories meet and neither has five voters up, no voter starts. They could have made a quorum only by splicing. Four against four now wait, and have to be rebuilt as before.
A start waits until four others have read their logs, as their etcd must too. It asks them even if just four answer, which takes one more round.

**What was left**, until [0963](0963-two-histories-are-kept-apart.md) mended most of it. By reading, and not seen with etcd: voters that have *run on* with the lost history, cut off or frozen, pass through no start. If they reach the five just as those have no leader,
one can be elected in the 5 s before it compares logs, with the same splice. So can a voter of the release before, which compares none.
To prevent it the five would have to wait for a minority, or etcd's own messages be filtered.
