# Three tests of jobs had been weakened

**Found by** an independent reading of the tests' history.

| test | now |
|---|---|
| `test_a_running_job_says_what_it_is_doing…` | has its slow disks again, from the compression on. It keeps its hold points, and its 600 s |
| kills during refinement fell between two passes | the hold point `reading` stops the readers inside one. `test_lost_refinement.py` kills a reader and the coordinator there, with both methods |
| `PassAuditor` took the scales of any analysis in the run | it takes only those of the very factors that the epoch uses |

Two stay as they are. The simulation excuses a second attempt only if that attempt's numbers were altered, or a sequential replay's factors are too rough as well, and the ladder is meant to go on then.
The day's benchmark does not count a job that starts within 0.5 s of a light user's, since coordinators take those times, and not the scheduler. [0953](0953-three-jobs-ahead-of-a-light-user.md) is still unexplained.

**What failed.** With its former 120 s as well, the first test failed in one whole run of two. The job had one epoch and never stood still, but the disks turned slow before one strip had its rows, which then took 59 s at a second a read. So that limit is not restored.
