# Text and packed integers are judged by the digits that they have

**Replaced in part:** [3100](3100-what-every-entry-shows-counts.md) reads the digits from the numbers in the workers, whatever the file.

**Problem.** A floating body saved with eight digits is held by its own rounding. It counted as float64, so it was solved, 19% to 120% from its motion ([1130](1130-a-check-of-the-verdict-and-the-readers.md)).
We had left that to `--entry-error`, since short text may be exact. But a wrong x by default is a bug.

| option | why not |
|---|---|
| every text counts as float32 | too lenient for `%g`, and too strict for twelve digits |
| the digits of the longest number, always | `[1 1; 1 1.0001]`, typed by hand, is refused |
| a default for `--entry-error` in the client | it is part of a job's input, so the same numbers from .npy would be another job; and senders of shares could not state it |
| judge the values in the workers, whatever the file | would also catch text that was converted to .npy, but takes exact test matrices of short numbers for rounded ones, and costs 50 ns an entry by our estimate |
| **a source states its relative rounding, where it stated only "float32"** | |

A text's rounding is half a unit in the last digit of its longest number. It counts as exact if it has fewer than eight different numbers of four digits or more, or only whole numbers that are written in full.
Only A is judged so: loads are often typed, and their rounding cannot hold a body. netCDF's packing leaves an error of one size in every entry, which adds up over a row, so it counts √n·2⁻ᵇ.

**What is left.** Text of three digits or fewer, HDF5's scale-offset filter, and numbers that were rounded before they were saved as float64 still count as float64.
With a fixed number of decimals, small entries have larger relative errors than we state, and if most round to zero their sum can exceed it.

Two tables of loads that were misread are now refused: a later column that counts its rows, and a count above one value too few.
