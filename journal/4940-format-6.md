# Format 6, and the upgrade from the real release

**The problem.** Three fixes store something that format 5 would misread.

| feature | what format 5 would do | before the finish |
|---|---|---|
| a restored job that waits for its owner ([4941](4941-a-restored-job-ran-again.md)) | take the pause for a retry that is due, and run the job | its restore exits with 4 |
| an idle load case that leaves a cache ([4944](4944-idle-uploads-decided-what-was-evicted.md)) | leave its use of the matrix behind | it holds the matrix, as before |
| the note of a drained worker that has left ([4943](4943-drained-workers-brought-an-old-state-back.md)) | keep the note while the worker is a member again | none is written |

The other new fields need no gate: users' numbers, a renewal without its matrix, and the time of an owner's last word on a pin. Format 5 may ignore them or leave them stale. Nor does the proof need one.

**The test.** Until now the rolling upgrade ran only against `farsolve-next`, which is this program with another number. That cannot show a request that the real release does not understand.
`test_mixed_releases.py` now founds a cluster on the real 186af844, and uses that release's client for the audit's load. It upgrades two sites of four, takes them back, upgrades all and finishes.
A dense job runs through all eight moves, and after each a coded low-rank job is solved, and a load case on the one before. Then the record is checked against every promise.

**Why CI does not run it yet.** `FARSOLVE_EARLIER_RELEASE=1 scripts/test` builds 186af844 from the git history, and runs it.

| | processor time | on four busy cores |
|---|---|---|
| building 186af844 | about 70 minutes, by the figure for this program | not timed |
| the upgrade under load | | 181 s |
| the three other tests | | 46 s |

On 32 cores the build would add about three minutes, and the tests run beside the others.

**Not chosen.** Keeping the program in the repository, as the disks of earlier releases are: it is a large binary, bound to this system's libraries.
