# Polished factors are orthogonal

**The problem.** Behind 1 Gbit/s only fewer bits help, and the cores have time. Factors are 40 to 55% of a tile. The rest is the noise of the entries, which no predictor removes.

Bits a number at the polished effort, on 32 to 48 random tiles each:

| | `dam` | `helmholtz` | `tunnel` | `valley-top` |
|---|---|---|---|---|
| before | 10.72 | 14.77 | 9.91 | 16.50 |
| a second sweep of least squares | 10.73 | 14.77 | 9.93 | 16.55 |
| a tenth of the price for a term | 10.74 | 14.78 | 10.01 | 16.46 |
| steps half a bit finer; coarser | 10.72; 10.77 | 14.79; 14.81 | 9.93; 9.90 | 16.51; 16.54 |
| U made orthogonal | 10.57 | 14.51 | 9.81 | 16.23 |
| V made orthogonal | 10.54 | 14.46 | 9.77 | 16.14 |
| **both** | **10.42** | **14.30** | **9.76** | **16.08** |

A cross's vector is longer than its part that is new. Taking the rest out shortens it, and lets its partner be rounded more coarsely. That gains more than the zeros in the pivots' rows, which are lost.
The sweep that follows mends the rounding of the transformation. The format and the decoder are as they were.

It added a fifth to the time. Triangular solves by [bundles](4380-crosses-come-in-bundles.md) took about that off again: they had been 16% of polishing.
The plain effort does without, since there the cores are the limit.

**The floor.** A singular value decomposition would not do much better, since the product of the singular values is that of these lengths (reasoned, not tried). The parameters sit at a flat optimum. More needs another format.
