# Uneven scales hid a term

**Found by** reading [the check of a tile's factors](4503-false-factors-were-believed.md).

**How it showed.** That check let terms cancel if some number of the leaf was nearly as large, in the sender's scales. A sender could give one row a scale of 2⁻⁶⁰. In the other rows, 2⁶⁰ − 2⁶⁰ then swallowed a term of 1, under a stated error of 2⁻¹²⁷. A near pass would have found that term, where A has zeros.

**Fix.** Whoever reads factors raises their stated error to the rounding of their terms. The rule on arrival is gone. This also covers slabs that were never checked.

| option | |
|---|---|
| Compare with each row's and column's largest number | A sender can make one large entry in each |
| Refuse a slab whose stated error is under its terms' rounding | Honest encoders state 2⁻¹²⁷ where the prediction is exact |
| A format in which the encoder states it | The reader has the terms anyway |

**How much to raise it.** We coded nine tiles of each example at n = 12,000, and of a matrix of Capytaine's. Of 270 close leaves, the smallest stated error was 2⁻⁵⁵ of the sum of its terms' sizes. So the floor is 2⁻⁵⁷ of a bound that is up to four times that sum, and changes none of them. The old rule allowed 2⁻⁶⁸.

**Cost.** Near passes read little but factors. My first version looked for each vector's largest number afterwards, and made that 8 to 17% slower. Now the loop that converts the integers also ORs them.
In CPU-seconds for a GB of A, best of eight alternating runs on a busy machine: `bridge` 0.137 before and after, `dam` 0.106 and 0.114, `helmholtz` 0.105 and 0.108. One program's runs differed by more than that.

**Test.** `CodecFormat.TermsThatCancelAndSwallowAnotherAreNotTakenForTheEntries`, which replaces that of the refusal, and has its case too.
