# Zeros and float32 entries travel at their own size

**Problem.** A float32 matrix was widened before it was sent, and the zero blocks of a coupled model took eight bytes each. The sender's link is the floor of the whole job.

| option | |
|---|---|
| store float32 as such | a second kind of part in the store and in every pass, and other digests for the same numbers |
| a general compressor | not tried. It would spend its time on the random digits that nearly all parts consist of |
| **runs of +0, −0, float32 and float64, on the wire only** | the store, the digests and the passes see what they always saw |

Numbers are judged in blocks of 64, by their bits, so neither a caller's flushing of subnormal numbers nor its traps matter. It does not ask what the file's type was: a float64 file of widened
numbers gains as well. −0 has a kind of its own because a negated matrix has blocks of it. A float32 that is subnormal travels as float64.

A block whose first number needs all its digits is not looked at further. For `dam`, which has few zeros, finding that out costs 0.02 to 0.03 CPU-seconds a GB, by `perf`.
A part that would shrink by less than 3% goes as it is.

The decoder is given the plain size, which the worker bounds and counts against its memory before it reads the body. The digest is checked after expanding.

In the tests, a float32 matrix takes 0.50 of its plain size, and one of four diagonal blocks under 0.45, where 0.30 of its entries are not zero: each edge of a block costs up to 63 numbers, which shows at n = 640.
The workers' hashing, disks and passes gain nothing.
