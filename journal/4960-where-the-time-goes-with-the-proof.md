# Where the time goes with the proof of products

**The questions, which only separate machines can answer.** What do `dam` of 250,000, one load case on it and a hundred wait now that every product is proved, and in which steps? A strip's size and the number of pauses that a step meets cannot be scaled down together, so it takes all 256 machines.

**Method.** That of [4210](4210-where-the-time-goes-from-coded-tiles.md), at 42adf2db, with seed 50, no cap, pauses and a crash. Each figure is one run. These machines had AVX-512, and their hosts stole only 4%, so they are quicker than [4461](4461-where-the-time-goes-at-the-end-of-the-round.md)'s: the gain over that entry is the machines', and not the code's.

## The main job

**The answer came after 330 s, 73 s after the last byte, and the acknowledgement 47 s later.** A took 81.1 GB. No worker held over 1.41 GB, and x passed the check.

| seconds | measured | limit | how the limit is counted |
|---|---|---|---|
| upload | 257 | 195 | The sender's eight cores were in user mode for 76% of a sample of 3 s |
| last byte to answer | 73 | 23 to 25 | As in 4210 and 4461 |

| phase | machines | began | half | 90% | last | computing | sending | on disk | idle | stolen | one task: median; slowest 1% | the last machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| upload, with early parity | 256 | 0 | 254.0 | 255.3 | 256.1 | 8% | 17% | 0% | 70% | 4% | | stopped |
| scales | 221 | 259.6 | 260.4 | 261.2 | 266.9 | 11% | 26% | 0% | 58% | 6% | 0.12; 1.61 | 4.1 times as busy |
| largest entries | 220 | 267.3 | 267.8 | 268.2 | 269.8 | 17% | 16% | 0% | 64% | 3% | 0.41; 2.35 | stopped |
| compressing | 244 | 271.6 | 283.2 | 286.9 | 293.2 | 18% | 27% | 0% | 50% | 5% | 11.15; 18.50 | waited for others |
| moving the fine copy | 239 | 292.2 | 300.9 | 303.7 | 306.7 | 10% | 26% | 0% | 58% | 6% | 4.88; 10.38 | waited for others |
| skeleton rounds | 246 | 292.4 | 294.8 | 295.9 | 299.1 | 15% | 26% | 0% | 54% | 6% | 0.25; 1.35 | stopped |
| the root | 74 | 297.2 | 299.2 | 300.4 | 302.9 | 11% | 28% | 0% | 55% | 5% | 0.00; 0.06 | stopped |
| first near pass | 221 | 306.8 | 308.1 | 308.8 | 310.1 | 30% | 19% | 0% | 48% | 4% | 0.76; 2.75 | stopped |
| triangular solves, one stretch | 28 | 310.2 | 319.3 | 319.8 | 321.1 | 10% | 12% | 0% | 76% | 2% | 0.00; 0.03 | stopped |
| second near pass | 216 | 315.2 | 316.2 | 316.6 | 317.4 | 27% | 22% | 0% | 47% | 4% | 0.63; 1.32 | stopped |
| the gate's pass | 221 | 320.1 | 323.9 | 326.2 | 327.3 | 38% | 15% | 0% | 43% | 4% | 2.87; 6.43 | stopped |
| the rest of the parity | 256 | 256.6 | 366.6 | 367.8 | 369.3 | 11% | 17% | 0% | 67% | 4% | | stopped |

During the solve the workers computed for 12%, sent for 19% and idled for 66%. The proof does not show: a task of the gate's pass takes 2.9 s, where it took 2.7.

## Load cases

All with pauses, and all checked. Single ones took **43.7, 39.7 and 35.1 s,** and a hundred **137.** The second single one:

| seconds | what |
|---|---|
| 4.7 | until its commit had ended |
| 6.3 | finding the parts, which asks every worker |
| 8.0 | 12 triangular solves |
| 6.3 | 12 products with the fine copy |
| 5.4 | two near passes |
| 4.2 | the gate's pass |
| 3.5 | from the answer until the client had x |

| phase | machines | began | half | 90% | last | computing | sending | on disk | idle | stolen | one task: median; slowest 1% | the last machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| one: first near pass | 222 | 18.4 | 19.8 | 20.4 | 21.4 | 31% | 15% | 0% | 52% | 2% | 0.90; 2.50 | stopped |
| one: products, one stretch | 172 | 22.0 | 31.1 | 31.1 | 32.7 | 7% | 7% | 0% | 85% | 1% | 0.06; 0.44 | stopped |
| one: the gate's pass | 220 | 31.6 | 34.1 | 35.1 | 35.7 | 49% | 10% | 0% | 39% | 2% | 1.91; 3.94 | stopped |
| a hundred: first chains | 234 | 17.2 | 32.9 | 33.4 | 36.4 | 32% | 18% | 0% | 47% | 4% | 0.11; 1.34 | stopped |
| a hundred: first near pass | 209 | 33.8 | 41.4 | 44.6 | 50.0 | 24% | 32% | 0% | 36% | 8% | 5.34; 13.36 | 2.3 times as busy |
| a hundred: second near pass | 209 | 63.5 | 69.1 | 71.0 | 73.7 | 23% | 32% | 0% | 36% | 9% | 3.90; 8.25 | 1.7 times as busy |
| a hundred: the gate's pass | 209 | 82.4 | 93.6 | 97.2 | 109.8 | 38% | 22% | 0% | 33% | 7% | 9.64; 22.32 | 2.2 times as busy |
| a hundred: a second exact pass, for 14 of 50 batches | 207 | 112.3 | 117.5 | 120.3 | 126.2 | 37% | 15% | 0% | 44% | 4% | 4.25; 10.99 | 2.3 times as busy |

The workers idled for 81% of the single load case, and for 62% of the hundred, during which they moved 154 GB.
