# Noise in place of zeros was scaled up as a unit

**Known** from 1040 and 1261. A column of cos 90° gave an x of 10¹⁶ with no warning, and so did such a row.

**Cause.** Equilibration makes any line as large as the others. The low-rank method's matching also raises columns that an interface hides.

**Fix.** Such a column has the bits of one in units of 6·10⁻¹⁷, so we choose the verdict that returns no wrong x, where that costs no ordinary system.
Lines count as noise if they lie 2⁵¹ to 2⁶³ under a larger set, with no sizes in between, and are at most twelve, or sparse. Stated scales explain a column, and a load as small explains a row. Any number of columns that the matching has raised so far count too, if their entries do not fall off.

**What failed.** A tenth of all columns was too many: `thin-walled` has only 24 to 48 tractions, at 2·10⁻¹⁴, and a smaller body would have been refused. Matrices of order 4 and 5 in random units met the rule by chance, so five lines must be alike, or two columns if there is no third size. The simulation met it with 35 columns over twenty orders, so those must also lie close together.
A lost dominant diagonal scales its own row up, and hid the column. Forbidding the matching to raise so far refused `layers` with smaller tractions.

**Left.** Many full columns at that size are taken for a unit, since a sound model has the same bits. Noise of 10⁻¹⁵ or more lies among those tractions, and counts as a unit. A lone constraint with a load of 0, in units of 10⁻¹⁷, is refused.

**Mixed units still need `--scales`.** A beam on three rollers with cos 90° is free to slide. Take its horizontal equations and forces in units of 6·10⁻¹⁷, and it is a well-conditioned beam on leaning rollers.
So the same bits are a floating model and a sound one in mixed units. A search for scales would solve both ([0791](0791-noise-taken-for-units.md)), so we keep the refusal.
Likewise any limit on an estimate lets two methods differ beside it. Each x that either returns has passed its own verdict.

**Tests.** `noise_lines_test.cpp`, and `test_noise_in_place_of_zeros_does_not_hold_a_body`. **Cost.** One pass of one column, if the sizes suggest noise.
