# An audit with several users and large jobs

**Problem.** The earlier runs on separate machines had one user, no encryption, and n up to 4,000: most jobs were over in a second or two, so
few faults met a factorisation. Sharing, revocation, quotas, progress during a fault and the reported errors had no rule.

**Options.**
- *Add the new stories to the storm's users.* That would change what every seed does, the test suite's storm included.
- *One history for all users.* Each user has ids of their own, so every rule would have to learn about owners.
- **One history for each user, checked by the old rules as they are, and one more for accounts.** Only `load`, `final` and `check` changed.

Two rules are applied only by `check`. `resumes.attempt` would blame a test that flips bits in memory, where a second attempt is right.
`resumes.advances` is a limit on time, which a test on two shared cores must not have.

**What failed.** All three failures of the rehearsals on one machine were the audit's own.
- `accounts.stranger` fired six times: the pattern that forges a token expected double quotes, so the stranger had the guest's real one.
- A run with the storm's faults broke five rules, 93 times. `zombie_coordinator` picks a job from a list, and was given the admin's, which has everybody's
  jobs. It read them 43 times and cancelled two, as an admin may. The next run gave it an ordinary user's.
- That run stopped after 14 minutes, because a file vanished while a paused worker's disk was being copied. SIGSTOP does not stop a call that
  has begun. The copy is now made again. The cluster was restarted on its disks for the final phase, and no rule was broken.

`resumes.served` also rejected the checker's own example of a sound history, which read x 21 s into a split.

**Wrong guess.** That a cluster whose nodes are all live says how many workers it can lose. Under load the report is often "still counting", and
four of seven planned wipes were skipped in the first rehearsal. The runs now ask up to four times, and wipe no more workers than the report allows.

**On separate machines** ([the counts](1120-the-log-of-past-audits.md#the-finished-system-on-separate-machines)) the rules missed the first real fault. A worker spun for
three minutes, jobs went on without it, and the next planned kill cured it. We saw it only because a wipe was skipped for a node that was not live. That
gave `resumes.rejoins`, which then found a second such worker. Both were restarted by the plan before we had a stack: stop the faults first, and then look.

`resumes.advances` raised one false alarm in twelve faults, when long jobs were the only ones that clients watched. It is left as it was for the repeat.
