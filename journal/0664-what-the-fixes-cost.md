# What the fixes cost

**Measured** on an idle virtual machine with 32 EPYC cores: `dam` of 32,000 on 16 pinned workers in four sites, 0cc5034 and 50e9911 in turns, three runs each. numpy checked every answer.
The command is `bench/run solve -n 32000 --example dam --pin --scratch /dev/shm`, and again with `--method dense`. The fixes from 0750 on, and those of the hangs, came later and are not in these figures.

| seconds | 0cc5034 | 50e9911 | medians |
|---|---|---|---|
| low rank: upload | 8.1, 4.6, 4.7 | 5.9, 5.9, 5.9 | +25% |
| solve | 9.2, 8.8, 8.6 | 8.7, 8.7, 8.7 | the same |
| from the first byte to the answer | 17.9, 14.0, 13.7 | 16.2, 16.2, 16.2 | **+16%** |
| dense: upload | 14.8, 8.5, 8.1 | 9.1, 8.6, 8.8 | +4% |
| solve | 28.8, 28.5, 25.5 | 29.6, 31.5, 29.3 | +4%, within the scatter |
| from the first byte to the answer | 44.1, 37.5, 34.0 | 40.1, 41.6, 39.6 | **+7%** |

The first run of 0cc5034 was the machine's first. About 1.1 s of the cost is outside both the upload and the solve, which fits [the first pass over A](0617-input-that-changes.md). The low-rank upload's 1.2 s were not traced.
Memory and the bytes between sites are as before. A small local cluster takes about a quarter more processor time, mostly at the voters. Nothing was measured on separate machines, or at the full size.

**Measured again at 3fdf80e**, which has nearly all of the fixes, in the same way, after one run of each that was not counted:

| seconds | 0cc5034 | 3fdf80e | medians |
|---|---|---|---|
| low rank: upload | 4.8, 4.8, 4.8 | 6.2, 6.0, 6.1 | +27% |
| solve | 8.8, 8.5, 8.7 | 8.7, 8.5, 8.3 | the same |
| dense: upload | 8.6, 8.4, 8.4 | 9.6, 9.0, 9.3 | +11% |
| solve | 26.6, 27.7, 25.2 | 30.1, 27.8, 29.1 | +9% |
| both commands whole, with the clusters' starts and the checks | 95, 95, 94 | 108, 103, 105 | **+10%** |
| their processor time | 1,232, 1,229, 1,198 | 1,447, 1,378, 1,434 | +17% |
