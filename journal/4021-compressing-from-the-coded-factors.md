# Compressing from the coded factors

**Problem.** Compressing took 27 s at n = 250,000. The median block waited 6.4 s for its sketches and 7.5 s for its skeleton rows, and worked for 0.8 ([3700](3700-where-the-time-goes-at-the-full-size.md)).
Each round decoded every strip, at 1.7 s a GB on those machines. The second also waited for all who might ask ([3771](3771-one-decoding-a-round.md)), which passed each pause on to a dozen blocks.

## Options

| | |
|---|---|
| send the factors to the blocks, in one round | Not built. A block needs the V of twelve strips, and must recompress 144 pieces for each tile. By count the bytes are no fewer |
| multiply the factors out, and pack the tile as before | Not built. The second round would still cost the whole strip, and so still wait for company |
| **sketch the factors, and hold them** | Chosen |

A reader keeps of each leaf the first terms that the runs need. A sketch is U·(V·Ω), and an entry is a dot product. Ties of columns mix V as if it were rows.
A leaf is decoded exactly if its stated error is too large. The error and the dropped terms are weighed by the solver's scales and by how much the ties magnify them, so penalties and crack faces need no case of their own. On the FP64 rung hardly any leaf serves, and it works as before.
The allowance is the attempt's finest, and not each request's. So a row's bytes do not depend on who else has asked.

The reader holds these *near tiles* in a tenth of its memory, or a fifth if it has up to four strips. Later rounds are then answered at once, each by itself. A noisy matrix, whose factors do not serve, does not fit, and keeps the old rule.

## What each part gains

One block of `dam` 250,000, with 993 rows in 9 strips. AVX-512, a busy machine, slabs in memory, one run.

| CPU-s for a strip | by decoding | now | floor |
|---|---|---|---|
| first round, all rows | 0.48 (0.32 measured here, and 0.16 of packing from 3771) | 0.58 | 0.15, calculated: the factors' decoding, and 1e9 multiply-adds |
| second round | 0.36 likewise, after waiting up to 2.5 s | 0.13 for this block's rows, with no wait | |

```sh needs=time
build/bin/arrival_bench dam --only-rounds
```

**Our wrong guess was that the first round would be several times cheaper here.** With AVX-512 it is not cheaper at all, and a strip that has rows of six blocks pays the second round for each.
Of both rounds, the products with U take 15%, the dot products 8%, the leaves that are still decoded 12%, and fresh pages over 10%. No one part stands out.
Any gain is on machines where decoding costs five times as much, which we did not measure, and in the waiting.

A tile with over 64 terms is decoded. On `dam` 40,000, one run for each limit:

| most terms | first round, CPU-s a strip | second, for one block |
|---|---|---|
| 0: all is decoded, and held | 0.211 | 0.006 |
| 24 | 0.175 | 0.009 |
| 48 | 0.167 | 0.011 |
| 160 | 0.172 | 0.019 |

A lower limit holds more memory. The first table was taken with 160. With 64 it reads 0.64 and 0.10.

| first sketches | MB fetched in both rounds | tiles fetched whole |
|---|---|---|
| 48 samples | 190 | 29 |
| 56, as before | 166 | 22 |
| 72 | 163 | 18 |

That is another block, in a worse order, and no reason to change the width. The fine copy stays: many right-hand sides need it, and twenty products at every reader would cost more than moving it.

**Pauses.** A compressor used to wait 2.5 s for a silent reader, since a twin needed 3.4 s to decode. It now waits 0.3 s. A twin that has held its own strips begins at once. Neither was timed alone.

**The fine copy's moving** began after the rounds, and the first product waited for it. On 48 workers or more, each patch's first holder is now filled during the rounds, and gives way to their tasks. The other two follow as before.

## At the full size it was slower

One run at 5664b7c5, on 222 machines with AVX-512, with pauses and a crash: **36 s, against 26.** The median block waited 6.1 and 4.3 s, against 6.4 and 7.5.
That build had the held tiles, but still waited 2.5 s for a silent reader, and filled all patches after the rounds.

| seconds | what | how we know |
|---|---|---|
| 3 | The coordinator stood still while it gave out the analysis | 141 blocks began 3 s after the first 68 |
| 14 | The median block. Bytes now bound it, and not decoding: these machines move about 50 MB in a CPU-second, and each takes in and sends 135 MB. So the floor there is near 6 s, and the arithmetic adds 3 | the machines' counters |
| 12 | A tail of a dozen blocks. Two readers had no idle time, and lost 30 to 50% to their hosts. They answered pings, so they counted as late only after three times the mean and 15 s more, a slack reckoned for decoding. The blocks' twins then waited for the same readers | the counters; the slack fits the blocks' times |

So once three quarters of a block's readers have answered, the others now get 1.3 times as long and half a second, and then their twins are asked. That is for 32 workers or more. It had not run at the full size when this was written.

The next step is fewer bytes. In the block above, the 22 tiles that are fetched whole are about half of all. A third round of wider sketches for them would save about a quarter (calculated), and meet more pauses.

## Two codings

Bits used to depend on the cut alone. Now a slab that is coded anew gives other rough tiles.

| option | |
|---|---|
| record the codings in the attempt, and begin again when one changes | It would throw away all work for a slab that nobody needs to compress again |
| **leave it to the digests** | Chosen. A task's digest covers all its results, and a panel's all its bits. If a strip is compressed again from other bytes and two histories arise, the attempt gives way to the next low-rank rung, or the root keeps one history |

A test crashes both holders of one coding at twelve moments. Three of them gave two histories, and all gave x by low rank.
The stated error is the sender's claim. A false one spoils only the factors, and the gate still sees every exact entry.

## Checked

Each family was solved at n = 8,000 on four workers, coded, with sketches and a fine copy, before and after. The attempts and passes were the same, and the factors' bytes within 0.01%.
They were `dam`, `bridge`, `thin-walled`, `cracks`, `slit`, `coil`, `bearing`, `layers`, `inclusions`, `footings`, `conductors`, `penalty-ties`, `unmatched-ties` and `contact-springs`, and the complex `helmholtz`, `antennas`, `valley` and `tunnel`.
At that size ranks are high, and compressing was no quicker: 36.2 s in all after, and 33.4 before, with the limit of 160 terms and on a machine too busy to tell 10%.
