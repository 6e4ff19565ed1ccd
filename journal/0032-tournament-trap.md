# A matrix that a smaller d rescues

**Problem.** The ladder retries with a smaller d, but no known family needed that rung: Wilkinson, Foster and
Wright grow under partial pivoting too. The bound on a tournament's multipliers is exponential in d, so a bad
matrix should exist. It has to work without knowing how the rows are dealt.

**Construction.** Most rows repeat the 96 rows of a Wilkinson matrix whose last column is 2⁻⁶⁰, so every slice
has all of them. The right pivots are in a diagonal block, whose rows exist once each, so a slice has only a
few. It uses Wilkinson rows for the other columns, and each nearly doubles the last column, until that beats
the true pivot there. The merge then finds the other diagonal rows, nothing doubles, and the best pivot left is
2⁻⁶⁰. A narrow panel ends before the doubling gets that far.

**Measured.** Growth in a numpy model of the tournament, over the first max(d, 128) columns; one seed for
d < 128, otherwise the range of three.

| n | slices | d = 32 | 64 | 128 | 256 | 512 |
|---|---|---|---|---|---|---|
| 4,096 | 3 | 1 | 1 | 9e17 to 1e18 | 9e17 to 1e18 | 9e17 to 1e18 |
| 4,096 | 4 | 1 | 1 | 9e17 to 1e18 | 9e17 to 1e18 | 9e17 to 1e18 |
| 4,096 | 8 | 8 | 1e2 | 8e17 to 9e17 | 8e17 to 9e17 | 1 |
| 2,000 | 4 | 9e2 | 4e3 | 1e8 to 1e18 | 2 to 4 | 10 |
| 2,000 | 8 | 3e9 | 4e11 | 5e10 to 2e11 | 2 | 10 |

dgesvx solves it, with a condition of 1.2e7 at n = 4,096. `tournament_trap_test.cpp` repeats the comparison with
the product's own tournament.

**What failed.** With the diagonal rows on top, d = 256 sprang the trap for one seed in three. A column of zeros
takes the slice's top row as its pivot, which would let the beaten row back into the proposal; with those rows at
the bottom, all three seeds spring it. Two slices are too few: only 48 columns double. A slice of a few hundred
rows lacks some Wilkinson row, which breaks the chain; the growth is then erratic, and can be large for a small d.

**On a real cluster** that version did nothing: the first FP32 attempt solved it. The model had left out two things.
The service deals runs of 64 rows, so one slice held most of the diagonal rows; they are now spread through the
matrix. And equilibration doubled the one Wilkinson row without a 1, which made it the first pivot; every row now
has a 1. The table and the condition above are from before these changes. With them, n = 4,099 on eight workers
is abandoned for growth at d = 128 and solved by the smaller d without a shuffle (`test_gallery.py`).
