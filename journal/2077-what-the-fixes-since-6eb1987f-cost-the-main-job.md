# What the fixes since 6eb1987f cost the main job

`bench/run answer -n 24000 --example dam --repeats 1 --load-cases 1 --mbit 10000 --pin --scratch /dev/shm` ran on 32 quiet EPYC cores. The two commits took turns, after one run each to warm up.

| seconds | 6eb1987f | da11c8c7 |
|---|---|---|
| to the answer | 8.7, 8.9, 9.1 | 8.8, 9.3, 8.5 |
| to the acknowledgement | 9.6, 10.1, 10.3 | 9.9, 10.5, 9.4 |
| one more load case | 2.5, 2.4, 2.6 | 2.3, 2.5, 2.4 |
| the workers' CPU | 60, 59, 60 | 59, 60, 58 |

No difference shows, and each run made three passes. Models and soft matrices, whose verdict now takes more solves, were not timed. Nor were the fixes one by one.

The same again for 73027df7, without the runs to warm up:

| seconds | 6eb1987f | 73027df7 |
|---|---|---|
| to the answer | 10.9, 9.3, 9.1 | 9.9, 9.1, 8.9 |
| to the acknowledgement | 13.4, 10.3, 10.1 | 10.9, 10.1, 9.9 |
| one more load case | 2.7, 2.6, 2.6 | 2.7, 2.6, 2.4 |
| the workers' CPU | 77, 60, 61 | 64, 58, 61 |

This job meets neither the parity of waiting pieces, nor saved refinements, nor the determinant's sign. Those are untimed.

And for 6e500fdc, after one run each to warm up:

| seconds | 6eb1987f | 6e500fdc |
|---|---|---|
| to the answer | 8.8, 8.5, 8.8 | 9.0, 8.6, 8.5 |
| to the acknowledgement | 9.9, 9.8, 10.1 | 12.9, 12.8, 12.5 |
| one more load case | 2.5, 2.4, 2.4 | 2.3, 2.5, 2.2 |

The acknowledgement comes 3 s later, presumably because it now waits for the cache's parity. That fix was not timed alone.

And for f94ff8bf, likewise:

| seconds | 6eb1987f | f94ff8bf |
|---|---|---|
| to the answer | 8.9, 8.9, 9.2 | 9.4, 8.9, 8.8 |
| to the acknowledgement | 9.9, 10.0, 10.3 | 13.6, 13.0, 12.9 |
| one more load case | 2.4, 2.4, 2.4 | 2.7, 2.5, 2.4 |
| the host's CPU, for the whole run | 268, 283, 281 | 342, 337, 343 |
