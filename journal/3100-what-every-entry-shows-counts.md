# What every entry shows counts as its error, and the statistics go

**Replaced in part:** [3110](3110-the-guesses-that-were-not-needless.md) restores some of the tests for noise and rounding.

**The problem.** Rounded numbers that were saved as float64 decided x in silence: a cantilever of six members in four digits, or a beam without supports in seven.
At the same time 32 of 180 exact frames were refused, 13 of them only now and then, and a sound coupling of finite and boundary elements by 2 jobs of 10.
Both came from one design: 2,800 lines tried to tell rounded numbers from exact ones, by statistics on columns that were drawn at random. Text had a simpler rule of its own, in the client.

**The decision.** Do not try to tell them apart.
- The digits of the longest entry, or that each is a float32, give the error. The existing bound on x decides, and the reason names `--entry-error 0`.
- One place reads the digits, for every format, patch and model: `verdict/look`. It adds a column of ones to the first pass, and unit vectors if the upload has seen short numbers. So it takes no pass.
- Two guesses at a floating body stay, in 130 lines: three entries in four are short, or all rows sum to noise of either sign. The second sees every row.
- Where the bits show nothing, [the result says how many digits it needs](3101-how-many-digits-the-entries-need.md).
- The seed of the probes is a checksum of the matrix's digests. A constant would be as repeatable, but a matrix can be made to fool any one seed.

The guesses now have 1,150 lines, with the count of digits. The line sums' statistics, the near misses, the soft motions, the judge of rounded loads, the test of symmetry and the client's rule are gone.

**Measured** with `bench/verdict_rates.py`, seed 2027 and 12 rounds, which were not used for tuning: beams, frames, nets, trusses and dense matrices of up to 122 unknowns, all sent as float64.

| | systems | before | after |
|---|---|---|---|
| spoiled, and got an x | 536 | 147 | 108 |
| of those, with no warning | | 126 | 15 |
| plain prints and float32 that got an x | 134 | 20 | 0 |
| independent noise that got an x | 66 | 22, 20 in silence | 44, 5 in silence |
| exact, and refused | 240 | 0 | 5, all beams with round data |
| exact, and warned of | 240 | 9 | 65 |
| rounded so that x moves by under 1%, and refused | 293 | 5 | 23 |

With seed 1 and 6 rounds, the old verdict refused 2 of 24 exact frames, and the first version of the new one none.
The 20 engineering families and five boundary-element ones are all solved at n = 1,500. `dam` at n = 12,000 takes five passes, as before. Nothing larger was run.

**Options that were dropped.**
- *An error of 10⁻⁷ for everything* refuses a third of small exact systems.
- *Counting the digits in the upload* would see all entries at any size. But it must record that a part has all its digits too, which is one more write for every job, and it does not serve models. This was not built.
- *The longest entry alone, to the letter,* refused Wilkinson's matrix with one typed 1.0000001. It now takes two different numbers of four digits or more.
- *"Whole numbers are exact", to the letter,* lets the cantilever through, whose entries are like 10580000. Counting any last zero as padding refused Pascal's matrix of order 10. It takes two zeros, or one from six digits on.
- *Only the longest entry's digits* miss a net that was cut to three decimals: its diagonal has seven. So for a body, fixed decimals count by their last place.
- *Small sums of either sign* refused `contact-springs`, whose stiff springs make every true sum look small. True sums fade away from a support, and keep their sign from node to node. Both are checked.
- *Fixed decimals behind a factor* would catch more. But exact values on an even grid are multiples of one number too, so by reasoning a rod with a quadratic coefficient would be refused. This was not run.

**What it costs.**
- Short exact numbers of a sensitive system need `--entry-error 0`. So does a random matrix of order 50 that was rounded to four decimals, which moves x by 0.07%: the bound is for the worst case.
- Some bodies that were refused now get an x, mostly with a warning: those held by noise while a pin or a few true rows spoil the sums, by cut digits in other units, by rounding in half of the rows or fewer, or by a print of three digits.
  A boundary-element body with cut digits may get no warning. [These kinds are refused again](3110-the-guesses-that-were-not-needless.md), and that entry has the later rates.
- A few rounded rows do not show among exact ones. So the commit reads a short patch's first part, and its error counts for the whole matrix. Without that, three rows in six digits put x over 60% off.
- Loads of one or two digits count as typed, however many there are. On a condition of 3·10⁴ they put x 1,856% off, with no warning.
- A float32 file of whole numbers still has the error of its type, and the same numbers as float64 have none.
- Three or more columns near 10⁻¹⁶ times the others, which fall off from their diagonal, now pass for tractions. A steel cube of 2 mm on four corners has them, and so would noise of that form.
