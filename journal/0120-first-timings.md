# What the first timings at n = 32,000 showed

The figures are in [0350](0350-earlier-timings.md).

**The first large run on a fresh machine is slow.** On three machines it took 61.2, 59.9 and 64.9 s, with uploads of
14 to 18 s. The fastest later runs took 45.7 and 46.4 s, with uploads under 10 s. Memory that the guest touches for
the first time is the suspect. I timed faults as fractions of that first run, so three aimed at 90% missed their job.
I also took 59.9 s for a regression at first, which it does not prove.

**Tiles move on a healthy cluster.** At a65524a, five of six runs moved tiles before any fault, first at a step from
9 to 13, and four of them again within 10 s. The sixth was the fastest. That does not say whether the moves cause the
slowness or answer cores that really are uneven: it needs alternating runs with moves turned off. At c12959c a
healthy run sent 2.76 times the matrix between sites; its log was not kept, but another run of that commit moved
tiles at step 8.

**A fault can go unrecorded.** Two runs at c12959c lost workers and were solved, with no entry in `recoveries`. The
one log that I read has no line saying that an epoch ended in a fault. The likely cause: the epoch had ended in
order to move tiles, and the next muster left out the dead without comment.

Commit bb3eb67 answers the last two points. It has not been timed yet.

## Measured again, at b5c42c1 and 27f0c7e

With moves made harder (bb3eb67), all five healthy FP64 runs with default settings sent 1.64 times the matrix and
moved no tiles. Crashes cost 1.09 to 1.28 times the fastest healthy run on their machine, site cuts 1.37 to 1.63, and
every fault that fell was in `recoveries`. [The results](0350-earlier-timings.md#faults) list each run.

- The pacer is still too eager. In 8 of the 20 pinned runs it logged, before any fault, that it meant to move tiles.
  In only two did tiles move. Why the others came to nothing was not looked into.
- Healthy runs still differ by a quarter (46.2 to 58.4 s) with no tile moved, so moves were not the whole cause of the
  slow runs above.
- Aiming a fault by the clock failed twice: one meant for 90% fell at step 59 of 125, and one came after its job.
- A build without checkpoints took 48.8 s against 46.2 and 58.4 s with them: the noise hides the cost.
