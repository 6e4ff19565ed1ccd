# A check of the solve from coded tiles found one false refusal, and no wrong x

An independent check of ec95a2c9 to e96305c5, on local clusters on four busy cores, with the thresholds for low rank, sketches and rounds lowered. Each x and product was checked with numpy.

| tried | size | found |
|---|---|---|
| coded against raw: 30 examples, and 34 matrices with noise, spikes, holes, extreme scales or one soft motion | n = 2,500 to 3,000 | The same verdict in all 64, and the same backward error to a factor of two |
| a kill, wipe, pause, cut or power cut at a held point of solves, load cases, transposes and patches | 26 jobs, n = 3,000 to 6,000 | All right, each with one result |
| six of eight workers wiped under a job that is not acknowledged, in six phases | n = 4,500 | All right, in one attempt. The slabs seem to have come again with the same bytes |
| early parity, forced on: a fault in the upload, then all stop at the acknowledgement and a minority stays away | 24 trials | 21 right; three waited (below) |
| one matrix as an array, `Blocks`, an iterator, or overlapping raw and coded senders; then the same and other numbers under its id | about 180 jobs | **One false refusal** |
| a restore beside other numbers under the same ids, with patches, shares and deletions; 60 damaged backups | | Nothing revived or changed; all 60 refused |
| the upload that is ahead on a line of 20 Mbit/s is frozen or killed | 2 | The other has the whole line after 4 s |
| the outside audit, with coded uploads | 16 faults, 163 answers | No loss and no wrong x; two alarms (below) |

**The false refusal.** A cut is stored before the record names it, under the number after the last slab. Another sender's raw part may have that number. If it came in between, the cut passed for its second version, and the run was refused for good.
Two versions of a raw part have one size, so the store now compares that too. Reading the record again would leave a shorter race. With two senders that start together, 3 runs of 12 were refused, and now 0 of 48.

**The auditor of the root** excused a whole attempt, skeleton tasks included, once a band was altered on its way. It now excuses only that step.
The two campaigns with rounds pass, but only 2 of their seeds were seen to alter a band. A variant that alters multipliers in every scenario did so in 20 seeds of 120, and that auditor raised no alarm. Two of its seeds failed for recovering in a scenario without faults, which the variant itself causes.

**Open.**

- The audit saw `lost_work_s` of 23.5 with a budget of 15, as in [4063](4063-waiting-is-no-lost-work.md). The coordinator died just after two batches of 14 s had ended. They were redone from their iterates in 4 s, so the figure seems too high.
- Three workers were added to eight, and 3 s later all lost power, and half or more of the first eight stayed away. The cluster then waited for those. When the cut came after 30 s, it went on.
- Once, `antennas` took 30 passes coded and 10 raw. In eight more runs, without sketches and rounds, they differed by one at most.

**Not shown.** At these sizes few of a model's leaves serve a near product, so only the smooth kernels, coded in a tenth of their bytes, can have tried those hard. Only those 16 kernels, the six wipes, the line and the audit ran after the last changes to near passes. No run showed a slab coded anew with other bytes.
