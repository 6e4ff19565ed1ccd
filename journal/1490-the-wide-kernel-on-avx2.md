# A hundred load cases got slower: the wide kernel on AVX2

**Problem.** On a quiet machine, a hundred load cases of `dam` 48,000 took 46 to 49 s, against 31 to 35 at `35cd599` ([1390](1390-the-aims-on-one-machine.md)). About 30 s were in three passes.

**Our wrong guess** had been that helpers asked the second copies too early ([1342](1342-many-load-cases.md)).

**The cause.** That machine has no AVX-512, and the kernel of [1341](1341-what-an-exact-pass-costs.md) had been timed only with it. We compiled it with the AVX2 clones alone.
It loaded its registers by `memcpy`, which GCC 12 turns, for AVX2, into moves of 16 bytes through the stack. A load through a `may_alias` pointer is one instruction.

| seconds for one worker's rows, the best of three on a busy machine | 6 columns | 100 |
|---|---|---|
| n = 48,000, AVX-512 | 0.13 | 0.89 |
| AVX2 | 0.88 → 0.22 | 7.69 → 1.46 |
| complex, n = 105,000, AVX2 | 0.52 → 0.13 | 5.86 → 1.11 |

**To find more of the kind,** look in the `.arch_x86_64_v3` clones for `vmovdqa %xmm` into the stack. Vector types of 64 bytes show them too.

## The arithmetic of whoever refines

The search alone, at n = 250,000 with a diagonal stand-in for the system, by `perf`:

| | share before | change | after |
|---|---|---|---|
| directions past the last multiple of eight went to the packed matrix product, which pads them | 50% | the streaming kernel takes one to eight | gone |
| the gate compared in 80 bits | 8% | in FP64, if all scales are within 2¹⁰⁰ and all norms within 2²⁰⁰; or else as before | a ninth of its time |

Two columns took 0.83 s, and take 0.21. On the quiet machine, a first solve's arithmetic fell from 0.5 s to 0.1. The largest item left is fresh pages for the directions.
