# Voters compare their logs

The rest of [0841](0841-a-frozen-leader-led-old-disks.md), which an independent tester showed with real etcd.

**How it showed.** The voters had gone back in time, and five had gone on from there. Then all eight restarted together, three of them with the lost history.
One of those won the election. No etcd answered, and `recover` could not run.

**Cause.** A late voter gave way only if it saw the others commit in an earlier term, which takes a leader. And terms cannot tell a voter that lags from one with another history.

**Fix.** The logs can. Each supervisor reads etcd's log files (`CommittedLog`), which needs no running etcd, and tells the others which entry it has *committed* at an index.
A voter sets its files aside, and is replaced, if a majority of all the voters contradict it: by another entry at the same index, or by terms that fall as the index rises.
It asks before etcd starts, and every 5 s while it runs, since it may have started before the others or never have stopped. If it has won an election meanwhile, the others hold another.

- *No healthy cluster is held up.* Within one history no two voters contradict each other, however far they lag and however old an answer is. Entries that are not committed do not count,
  and records must pass etcd's own checksums. A voter that is silent, or of an earlier release, contradicts nobody. So this rule never makes a voter wait for another. That was too little at a cold start: see [0960](0960-two-histories-were-spliced.md).
- *No minority can erase or alter a job.* It takes five voters in good standing, which could commit without this one anyway. Old disks that have only fallen behind contradict nobody,
  so a late voter can still bring the true history back. Whichever history stays, the workers' bookmarks judge it as before.

**A second cause.** At such a restart the late voters also remembered later ticks of the three old disks, which then condemned themselves, although a majority had long taken them in.
That left no quorum either. A voter's tick now leaps to the time of day, in milliseconds, once its etcd has first committed after a start. Ticks still only rise,
and a disk is checked before it leaps, so a wrong clock can only leave things as they were.

**Tests.** `CommittedLogs`, and in `Witnesses`: `ALostHistoryOfTheSameTerm…`, `NoDiskGivesWayToVotersThatOnlyLag…`, `OldDisksThatAMajorityHasTakenIn…`, and
`ADiskWithALostHistoryDoesNotVoteWhileTheOthersHaveNoLeader`, which was expected to fail. Its voters now have logs: without them it was the honest case, in which the vote must be given.

**Cost.** A supervisor reads up to 128 MB of log once, and then what is added, and keeps 1.6 MB. It makes seven small calls every 5 s. A start takes one more round to the others, 2 s at most. Two new messages.

**What is left.** If the power fails within about a second of the new history's first commit, two or more of the five may not have recorded it, or some have not leapt. The voters can then end up four against four, or with
the three old disks condemned. No history has a majority then, and etcd changes its members only with one, so no voter's giving way can help. They have to be rebuilt as in docs/control.md, and no job is lost.
Giving way to fewer than five would let two halves discard each other. `ALostHistoryDoesNotVoteThoughPowerFailedDuringTheOthersFirstCommit` is expected to fail.
A voter with the lost history that never stopped could still win an election: see [0963](0963-two-histories-are-kept-apart.md).
