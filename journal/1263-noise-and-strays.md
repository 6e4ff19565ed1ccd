# Noise loosens the tolerance, and stray entries end the attempt early

**Problem.** Noise above the tolerance leaves tiles dense. Such a model went dense, at once if [the sample](0540-what-the-sample-can-see.md) saw the noise, and else after 1.3 to 1.5 times the dense time.

Percent of the entries / passes, for `dam` at n = 10,000:

| noise | tolerance 3e-4 | 3e-3 | 1e-2 | 3e-2 |
|---|---|---|---|---|
| relative, 1e-3 | 35/5 | 15/8 | 13/11 | 10/16 |
| relative, 1e-2 | 93/4 | 27/7 | 12/12 | 10/17 |
| absolute, 1e-5 | 98/5 | 65/7 | 24/10 | 15/16 |
| absolute, 1e-4 | 100/4 | 100/4 | 95/8 | 66/12 |

**Decision.** The sample measures two floors, and gives a tolerance of up to 3e-2. Relative noise shows once a cluster's rows and columns have one norm: 1e-2 then reads as 9e-3 to 1e-2, where it read as 1e-4 or less.
It still misses noise in shuffled or sparse rows, and under waves. So from n = 10,000, tiles that do not compress get one attempt at 3e-2. Noisy models skip the skeleton rounds.

We did not let each strip choose its own tolerance. Its terms would still hold noise, which we expect the factorisation to take for rank.

**Strays** show in the ordering: large entries outside the 16 blocks that a block has most to do with. One in every third row ends the attempt as `scattered`.

Variants of `dam`, n = 16,000 on four local workers of a loaded machine, by the job's log. These are single runs, and two for strays:

| | attempts | seconds before the last attempt; in it | aim: 5% |
|---|---|---|---|
| relative noise of 1e-2; absolute of 1e-5 | low rank at 3e-2, in 17; 16 passes | 0; 1.8 and 0; 1.9 | |
| relative noise of 1e-1 | dense | 0.1; 6.2, and in another run 0.6; 9.8 | 2 to 6% |
| a stray in each row | `scattered`, dense | 0.6; 8.1 and 0.4; 7.5 | 5 to 7%: **missed** |
| absolute noise of 1e-3 | two tolerances, dense | 2.3; 8.7 | 26%: **missed** |

The last drowns the far field, so its singular values never fall, and the sample cannot tell it from a very short wave.

**Soft springs.** `springs-1e-10` converges, and has a condition of 4e11 at n = 10,000. From 1e11 the verdict asks for FP64, and we left that alone.
