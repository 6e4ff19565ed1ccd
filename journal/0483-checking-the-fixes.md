# A second reading of the fixes 0400 to 0431, and of the tests that they changed

Somebody who had written none of them repeated the audit's seven cases on 16 local workers, also at sizes that go to the low-rank method.
Each ran once or twice, on a busy machine.

| case | outcome |
|---|---|
| a site cut, or 9 of 16 live; then 7 others wiped | every job and result survived, also when parity was deferred |
| 4 of 16 live | exit 3. With `--timeout` it **did not say why**; a timeout now names what held the command up |
| an unbalanced floating body, n = 5,520, with noise of 0 to 2e-11 | refused, with the unknowns named. At 1e-9 it is solved, with a residual of 0.012% and a warning |
| `penalty-supports` and `condition-1e12`, also with a random b | solved |
| 13 workers wiped under a low-rank job | paused after 15 s; another job ran; rescued by the same data |
| 1,000 × 60,000 at `memory_mb=1500` | solved; no worker rose above 825 MiB, with file pages |
| each coordinator killed | set aside after five, and solved at the retry |
| load cases at `disk_mb=100` | seven solved. Then the cached matrix was evicted, and the eighth was told so before its acknowledgement |
| protection, with an open upload, a deleted job, and every disk wiped | right each time |
| `--panel-width 1` at n = 8,000; a worker that restarts every 3 s | width 6; one recovery for each job |

**Tests.** Two had lost strictness.

- The simulation let borderline families fail from a condition of 1e13. No seed of 10,000 needs that, so it is 1e14 again. It also
  never checked the residual of 1%, and does now.
- The ladder's test allowed any width above n = 4,096. It now allows only what 1,500 steps need.

| planted | caught by |
|---|---|
| parity for a minority of the live workers | 22 of the simulation's 1,000 seeds, and `minority_test` |
| no limit on the residual | 6 seeds, by the new check; the gallery; `supports_test` |
| no stall is ever noticed | two tests of `paused_jobs_test` |
| no probe of the sites; no checksum of a spilled x | their new tests |
| no lock on the calls to etcd that are in flight | ThreadSanitizer, in spite of the suppression below |

**The sanitizers** built, and the fuzzers found nothing. ThreadSanitizer reported races in the voters, which now use etcd's client ([0423](0423-renewing-keys.md)).
Both sides of each were gRPC copying its own strings. It does that with our instrumented `std::string`, so `called_from_lib` does not apply, and the library is now suppressed by name.

**Left.** In one seed of 10,000 (8882), a job was set aside by chance. Of two workers, one stayed down while the other crashed again and again in the job's refinement, which
is just what a deadly job looks like. It was solved at its retry. The simulation counts that as a failure, so a wide range of seeds can fail by it.
