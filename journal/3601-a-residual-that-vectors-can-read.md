# A residual that vectors can read

**The aim** was 0.5 CPU-s per GB to decode and 1.2 to encode, which is 4 and 10 ns for a number.

**The roofline,** for `dam` at about 50 multiply-adds a number, on a Sapphire Rapids core of about 3 GHz:

| | limit, CPU-s per GB | measured |
|---|---|---|
| the product, at 16 multiply-adds a cycle | 0.13 | 0.13 |
| storing the numbers: a copy | 0.08 | |
| the code, at about 40 vector operations for 8 integers on two ports, factors included | 0.12 | about 0.2, with the stores |
| decoding | 0.25 to 0.33 | 0.40 |
| the crosses: about 2.7 passes over the factors for each term, from the second-level cache | 0.15 | 0.2 |

**The design.** Interleaved streams with one state for each lane would decode with one expanding load. But the encoder would have to run backwards, which forbids a model that learns, or else scatter. We did not build that.
Instead the symbols and the plain bits are two ordinary streams, and the model learns from the symbols alone. So all of a row's widths are known before a plain bit is read, and the model runs on 32 lanes of 16 bits.

- Reading: a running sum of the widths, one load of 64 bytes, two permutations and two shifts give eight fields.
- Writing: each field is rotated into place, and a running XOR is kept wherever a word ends. That has no branch, for any widths.
- Symbols: a table finds the ones in a byte, and `pext` closes the gaps between eight codes. The AVX2 path avoids `pext`, which is slow on early Zen.

| on `dam`, run in turn on a busy machine | encode | decode |
|---|---|---|
| loops that the compiler vectorizes, for AVX-512 | 1.50 | 0.78 |
| the kernels above, with the next rows prefetched | 1.22 | 0.53 |
| AVX2, loops | 2.27 | 1.26 |
| AVX2, with five kernels of its own | 2.03 | 1.01 |
| at the end, other tiles and a quieter hour: the prototype | 1.24 | 0.50 |
| ours, with 0.9 bits fewer and every bound checked | 1.05 | 0.40 |

**Complex matrices miss the aim.** `helmholtz` takes 146 multiply-adds a number, so its product alone is 0.4 or more. It decodes in 0.97 against the prototype's 0.86, and `valley` in 0.98 against 0.72. They pay that for 5.4 and 3.1 bits.
The smallest 40% of the terms could be taken in float32. By calculation that saves a fifth of the product and a tenth of the decoding, for a second kind of arithmetic in the format. We left it.

**Polishing** first took 3.87 CPU-s per GB on `dam`, since its products streamed the whole residual past each six rows. Keeping one run of columns in the cache, and updating only the rows that are read again, made that 2.95.

**What failed.**
- We guessed that the crosses waited for memory, because they read 512 bytes from each vector in turn. Reading four vectors from end to end took the same 25% of `valley`'s time. They run at about 29 GB/s, by calculation, so the cache is the limit. The new loop stayed, since it is simpler.
- The first AVX2 reader took four fields from one load of 32 bytes. Four fields of 63 bits that start at bit 7 need 259 bits. The property test found it at its fifth seed.
- Random numbers were first estimated at under 60 bits, coded, and found to save nothing: 1.49 CPU-s per GB. The estimate now charges a miss for its sign and exponent, and they take 0.7. A sender that wants less asks for no effort, at 0.2.
