# One or two bf16 products instead of three

**Question.** One product would be up to three times as fast as the split on AMX. It is also the only way that bf16 could
beat FP32 on AVX-512, where an instruction does twice the work.

**Measured.** Passes over the input until the answer is accepted, with the reference LU, d = 512 and one seed. The split
kernel rounded M, or both M and A12, to bf16 first. All were solved.

| matrix | n | three products | two | one |
|---|---|---|---|---|
| dam | 4,100 | 4 | 6 | 7 |
| dam | 12,000 | 4 | 8 | 8 |
| bridge | 4,100 | 4 | 7 | 8 |
| bridge | 12,000 | 4 | 7 | 8 |
| thin-walled | 4,100 | 4 | 10 | 11 |
| thin-walled | 12,000 | 5 | 11 | 17 |

**Choice.** Three. At n = 32,000 on 16 workers the products take about 5 s, and four more passes would cost what one
product saves. Two products are nearly as inexact as one. At n = 250,000 the arithmetic weighs more, and pieces sent as
bf16 would halve the bytes, so `dam` might gain there. But the passes grow with n, nothing in the survey tells
`thin-walled` from `dam`, and an attempt that fails is repeated in FP64. The slowest job is what counts.
