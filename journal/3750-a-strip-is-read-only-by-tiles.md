# A strip is read only by tiles, in the stored order

## The problem

The solver took a part for up to 64 consecutive rows and 16 MiB, and read it whole. A part of a coded matrix is a strip: up to 768 rows, scattered in the user's numbering, and 1 to 1.5 GB raw at n = 250,000. A worker has 4 GiB.
A tile's rows can be decoded only from the top, so each batch of whole rows costs a decoding of the strip.

## Options

| | what became of it |
|---|---|
| **Decode a strip into whole rows, and change no pass** | Built first, in batches of a twentieth of the memory. By count, that is 5 to 7 decodings a pass at the full size. Deleted once nothing called it: a coded source now refuses whole rows |
| **Give every kernel lists of rows and columns** | Not built. Each worker would gather x in every pass, and every kernel would change |
| **Number rows and columns by their stored positions inside a pass** | Chosen. A tile is then a rectangle of a permuted matrix, so the kernels stay as they were. The coordinator gathers x once and scatters the results. A raw part is one tile, so most passes have one code for both |
| **For the dense method, a layout with lists of rows** | Not built. It would put about 750 kB into etcd and into every worker's plan |
| **For the dense method, factor the rows in the stored order** | Chosen. The layout is unchanged, and the coordinator maps the winners to the user's rows |

A strip's digest, as workers are told it, is the names of its slabs, 70 bytes each. So no worker reads the manifest, and every message that named a part names a strip. Lost input is still asked for slab by slab.

## What it costs

Eight workers on four cores of a machine whose other cores were overloaded, with the stores in memory. The figures are the workers' CPU-seconds, user and system. Each is one run, unless two are given.
There `codec_bench` decodes `dam` of 18,000 at 0.77 CPU-seconds a GB, and `dam` of 24,000 at 0.70. Small matrices have high ranks: at 250,000 it is 0.4.

| `dam` 18,000, 2.6 GB | measured | decoding alone |
|---|---|---|
| one load case, five passes | 11.6 | 10.0 |
| a hundred load cases, by the cut's tiles | 37.7, 38.6 | 10.0 |
| the same, with tiles joined to 12 MiB | 32.1, 32.2 | 10.0 |
| a transposed system with stated scales, factored anew, with sizes in long double | 50.5 | |
| the same, with sizes in FP64 wherever they are in range | 45.6 | |

With tiles of 512 columns, 23% of the hundred load cases went on converting and adding up the tiles' sums in long double, and 15% on the products themselves.
The joined tiles' width depends only on the strip, never on who shares the pass, or twins would give different bits.

From the commit to the answer, `dam` of 24,000 (4.6 GB), in seconds on those four cores. One decoding of it all is 0.8 s on them.

| phase | measured | floor | how the floor is counted |
|---|---|---|---|
| scales | 0.23, 0.22 | 0.1 | two round trips; the survey has done the rest |
| largest entries | 1.7, 1.5 | 0.8 | one decoding |
| compressing | 15.9, 15.9 | 2.4 | three decodings, with no sketching |
| rounds and root | 3.5, 3.1 | | no pass over A |
| refining | 7.9, 8.6 | 2.4 | three decodings, without the triangular solves and fine products |

Compressing is far from its floor. That build still decoded a strip about seven times for it, which has since been mended: see journal/3771.

## The dense method

`dam` of 12,000, stored raw and coded, solved with panels of 768 and of 640:

| | raw | coded |
|---|---|---|
| bytes between sites | 1.2 GB, 1.2 GB | 1.2 GB, 1.2 GB |
| CPU-seconds | 19.0, 18.4 | 24.2, 23.9 |
| seconds | 8.9, 7.8 | 9.8, 9.7 |

**So it is slower where the raw rows are in memory,** by its five or six decodings. Those grow as n², and the factoring as n³. The loader has since saved one, by taking the rows' sizes from the survey. That was not timed.
A strip's rows are shared among the groups of its site in the raw parts' heights, since whole strips would leave groups uneven. The strips take turns, a few rows each, or one strip would use up its site's slack and spill into another's.

## The scales

A column's scale depends on every row's, and a row's on all its slabs. So one decoding cannot give both. The home measures the rows while it checks each slab, and decodes the strip again as soon as it is whole.

**At the full size that first failed:** the scales took 16 s, and only 16 of 163 homes had nothing to do. I had kept the raw rule, by which a pass's readers take out of their surveys the parts that were dealt to others. That is cheap with 120 parts each. With three, one moved strip cost two decodings at its twin and two at its home.
The deal of that build moved many strips, since it shared them among all workers rather than the team. I inferred the cause from that and from the timeline. Now the scales are asked of a strip's home, whoever reads it later. It has not been run at the full size since.
A strip that has had a slab by way of another worker is not surveyed, and costs two decodings.

## What else went wrong

- The compressors asked for a part's rows in the stored order, and the reader answered in the user's. Every low-rank attempt then failed the gate, and the dense rung gave a right x. So the tests require that the *first* attempt solves.
- I took a patch's entries in one part for small. But neighbours are patched together, and neighbours share a strip, so they can be gigabytes. Past an eighth of the memory they now come in windows of columns. Such a strip fetches them again in every pass.

## Not done

Passes on the tiles' factors alone, without their residuals. At these sizes the factors are nearly half of the bits, and the last two passes must be exact anyway.
