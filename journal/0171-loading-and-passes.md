# Loading, and the passes over the input

**Problem.** At n = 32,000 on 16 workers, loading took 3.1 s in FP32 and 5.7 s in FP64, and each residual 0.45 to 0.65 s.

**One pass instead of two.** The survey read the whole input only to find the scaling. But a row's exponent needs only that row,
so the survey now deals R·A to the tiles as it goes, and the columns are scaled in place afterwards (0.05 s). Rounding R·A to FP32
first loses what underflows. If any column's exponent is over 64, the tiles are therefore dealt again. A reader no longer waits for each
part's holders: up to 48 MiB are under way, so one paused holder does not stop the others' rows.

**That gained almost nothing**: 3.2 s and 4.4 s. I had blamed copies and checksums. The profile, in seconds a worker, FP32:

| clearing fresh pages | scaling and transposing | reading | survey | sockets | checksums | into the tiles | idle |
|---|---|---|---|---|---|---|---|
| 1.50 | 0.19 | 0.24 | 0.12 | 0.13 | 0.12 | 0.09 | 0.46 |

That is 170 MB/s a core for touching memory. This virtual machine hands its free pages back to its host, which fits the slow first
runs of [journal 0120](0120-first-timings.md).

**So a worker touches the memory while the job is being uploaded**, once it has stored a part, and if it holds no other factors. The
precision is not known then, so it touches an FP64 share, up to a quarter of its memory, and frees what the plan does not need. (Touching
an FP64 slab too, as the runs here did, raised the peak to 1,143 MB of the 1,168 allowed.) In
back-to-back runs in FP64, loading took 2.25 s against 4.39, and the upload 11.9 s against 12.35: the cost overlaps, and has not merely moved. A
job that waits in the queue for more than 30 s, or behind another, does not gain.

**Residuals** copied each 16 MB part from the page cache, checked it, and multiplied it: three trips through memory. Seconds for 512 MB on a
busy core, two tries each:

| | read | checksum | multiply |
|---|---|---|---|
| whole parts | 0.36, 0.33 | 0.08, 0.08 | 0.10, 0.12 |
| two rows at a time | 0.32, 0.32 | 0.01, 0.01 | 0.07, 0.08 |
| mapping the file | 0.20, 0.15 | 0.14, 0.11 | 0.16, 0.12 |

Mapping is no faster, and turns a failing disk into a signal. So the store shows the rows to the product half a megabyte at a time, and checks
the sum at the end; a part that fails is fetched from elsewhere and multiplied again. In the cluster a pass fell from 0.52–0.68 s to 0.22–0.33 s, in
different runs.

A part used to be read in the site of its row group's first tile. After tiles had moved, one worker took 0.64 s for a pass and another 0.25.
Now it is the site of most of the tiles, unless that reader is a tenth over its share. Vectors spread along a tree of two levels
instead of up to five, since any relay may be paused.

| n = 32,000, 16 pinned workers, seconds | load | after the factorisation | all but the factorisation |
|---|---|---|---|
| `dam`, before | 3.1 | 7.5 | 10.8 |
| `dam`, after | 1.4 | 2.9 | 4.5 |
| `random` in FP64, before | 5.7 | 5.1 | 11.1 |
| `random` in FP64, after | 2.4 | 2.7 | 5.3 |

The aim was 4 s. These are single runs, while a load of 50 to 100 ran on the cores that carry the emulated links.
