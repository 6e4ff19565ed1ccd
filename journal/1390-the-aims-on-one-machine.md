# The new upload and solve on one machine

**Question.** Are the one-machine aims met? 35cd599 and 4c0fafcc took turns three times on 32 quiet EPYC cores without AVX-512: 16 pinned workers, links of 10 Gbit/s, data in memory, `dam` of 48,000 with seeds 9101 to 9103.
A script called the functions of `bench/run answer`, so that a round's variants shared one matrix. numpy checked every answer, with componentwise errors up to 1.5e-15; `pdgesv`'s program checks its own.
[The results](1730-past-runs-on-one-machine.md#the-upload-and-the-low-rank-solve) have the aims, and the runs through each interface.

| seconds | round | client | upload | solve | load | factor | refine | acknowledged | workers' CPU | skeleton rounds | passes | one more (its solve) | a hundred |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 35cd599 | 1 | 38.4 | 21.33 | 15.54 | 5.48 | 4.31 | 5.32 | | 444 | | 6 | 6.4 (3.8) | 34.9 (31.5) |
| | 2 | 28.9 | 11.76 | 15.97 | 6.00 | 5.28 | 4.34 | | 305 | | 6 | 6.8 (4.2) | 31.1 (28.4) |
| | 3 | 27.9 | 11.24 | 15.41 | 5.87 | 4.84 | 4.27 | | 287 | | 6 | 5.5 (3.3) | 33.5 (30.4) |
| defaults | 1 | 22.1 | 6.66 | 14.19 | 5.74 | 2.95 | 4.63 | 27.3 | 192 | 10 | 3 | 7.0 (4.0) | 45.5 (41.8) |
| | 2 | 22.2 | 6.82 | 13.99 | 6.10 | 2.90 | 4.33 | 27.1 | 215 | 5 | 3 | 6.4 (3.8) | 49.2 (45.5) |
| | 3 | 20.4 | 6.41 | 12.90 | 5.42 | 2.32 | 4.46 | 24.8 | 188 | 5 | 3 | 6.7 (4.1) | 45.8 (43.2) |
| `skeleton_levels=0` | 1 | 23.5 | 6.61 | 15.48 | 5.57 | 5.56 | 3.68 | | 230 | 0 | 3 | | |
| | 2 | 23.2 | 6.67 | 15.31 | 5.67 | 5.42 | 3.57 | | 229 | 0 | 3 | | |
| `skeleton_levels=1` | 1 | 20.0 | 5.99 | 12.79 | 5.71 | 2.46 | 4.04 | | 195 | 5 | 3 | | |
| | 2 | 22.3 | 6.76 | 14.28 | 6.09 | 2.82 | 4.61 | | 204 | 5 | 3 | | |
| `fine_copy=2` | 1 | 21.5 | 6.07 | 14.20 | 6.56 | 2.93 | 4.07 | | 212 | 10 | 3 | | |
| | 2 | 23.5 | 6.53 | 15.81 | 7.03 | 3.19 | 4.85 | | 215 | 10 | 3 | | |
| `fine_copy=0` | 1 | 21.7 | 6.45 | 14.23 | 4.30 | 2.58 | 6.66 | 26.3 | 216 | 10 | 10 | 8.7 (5.9) | 111.6 (108.6) |
| | 2 | 21.7 | 6.80 | 13.60 | 4.28 | 2.46 | 6.09 | 25.8 | 202 | 10 | 9 | 9.0 (6.0) | 103.3 (99.4) |
| `--client-mbit 10000` | 1 | 31.6 | 16.22 | 14.10 | 5.70 | 3.12 | 4.50 | | 230 | 10 | 3 | | |
| | 2 | 29.3 | 16.30 | 11.82 | 4.98 | 2.44 | 3.65 | | 217 | 5 | 3 | | |
| in a site, 200 Mbit/s | 1 | 65.0 | 14.00 | 49.59 | 14.62 | 5.18 | 27.49 | | 157 | 10 | 3 | | |
| | 2 | 40.9 | 14.42 | 25.70 | 13.25 | 4.17 | 7.80 | | 144 | 5 | 3 | | |
| | 3 | 43.6 | 15.27 | 27.50 | 14.32 | 4.22 | 8.39 | | 149 | 5 | 3 | | |
| `random` 24,000, dense, 35cd599 | 1 | 23.3 | 5.55 | 16.95 | 0.86 | 12.80 | 3.03 | | 255 | | 7 | | |
| | 2 | 22.4 | 5.94 | 15.47 | 0.84 | 10.75 | 3.62 | | 236 | | 8 | | |
| dense, 4c0fafcc | 1 | 23.6 | 5.68 | 16.79 | 1.11 | 11.99 | 3.38 | 5.7 | 258 | | 7 | | |
| `auto` | 1 | 24.7 | 5.96 | 17.51 | 1.06 | 12.67 | 3.35 | 6.0 | 273 | | 7 | | |

- **The gain is the upload's.** The solve gains a tenth. In round 2, ordering took 1.6 s, compressing 4.5, the skeleton rounds 1.0, the root 1.9, and refining 4.3, of which three passes were 2.1.
- The rounds save 2.6 s of factoring, and give 0.9 back in refining. One level or two cannot be told apart: round 2's default also made five rounds.
- The fine copy costs the first solve about what it saves. It takes a quarter off a load case, and more than half off a hundred.
- **A hundred load cases got slower.** Each helper spent 28 to 30 s of its 38 in three exact passes. The likely cause is that helpers asked the second copies too early, which 267cc841 changed after this run began. It was not timed again.
- The slow run at 200 Mbit/s lost 19 s in refining. Its cause was not found.

**Not measured.** The runs took longer than planned, and a deadline in the script left out the last ones: the variants' third round, most runs of `random`, the acknowledgement at 200 Mbit/s, and hmat-oss at 48,000 and 250,000.

## The figures that these replace

```sh needs=time
bench/run solve -n 32000 --example dam --repeats 3 --seed 7100     # then bridge and random; then --method dense
```

Seconds to solve n = 32,000, at 2c6bc77 and before the method (5eb8ff6), in turn on the same three matrices. The virtual machine had 32 EPYC cores without AMX.

| | before | now | passes | factors, MB | WAN ÷ matrix | aim |
|---|---|---|---|---|---|---|
| `dam` | 27.6, 32.7, 26.2 | **8.4, 8.3, 8.9** | 6 | 169 to 183 | 0.33 to 0.34 | about 9: met |
| `bridge` | 31.6, 30.6, 28.5, on another such machine | **10.7, 10.4, 10.1** | 6 | 227 to 235 | 0.38 to 0.39 | about 9: **missed**, since its ranks are higher |
| `dam`, `--method dense` | as for `dam` | 30.5, 30.6, 26.9 | 4 | 4,096 | 0.93 | as before: 2% more by the means, 11% by the medians, within the scatter |
| `random`, which goes dense | 31.3, 33.7, 31.8 | 29.6, 35.7, 32.1 | 9 to 11 | 4,096 | 0.93 to 0.94 | 5% more: met, 1% |

- The aim is 7 times as fast as HPL, which **was not run again**. Against its [59.3 s on a Xeon](1730-past-runs-on-one-machine.md#beside-hpl), `dam` is 7.1 times as fast and `bridge` 5.7. HPL does the full dense arithmetic, and this method does not.
- From the first byte to the answer, `dam` took 18 to 19 s, and 37 to 44 before. `random` took 40 to 47 s, and 42 to 44 before. The machine's first run, not in the table, solved `bridge` in 11.6 s.
- `dam`'s low-rank runs had a variant that recompresses tiles less often, which is not in the product. Without it, one run took 8.9 s.
- Bytes between sites are within the limit of 0.5 matrices, and miss the aim of 0.1.
- Only `solve` and `submit` see in time that a matrix will go dense. Other senders then upload as `random` did at 1b13e33: in 14 to 15 s instead of 10.
