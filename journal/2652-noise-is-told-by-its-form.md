# Larger noise, and noise in many lines, passed for a unit

**Left open** in [2301](2301-noise-in-place-of-zeros.md). An independent check added an equation in tiny units that was refused if it had the only load, and a stand-in's program that could not vouch for its numbers.

**Cause.** Only the lines' size and number were looked at.

**Fix.** A line in other units keeps its form: it is sparse, or falls off, or keeps its sign, or peaks on the diagonal. Noise is flat, and changes sign at random. One pass reads three faint lines and three usual ones.

| faint lines | count as noise |
|---|---|
| random, where the usual ones have a form | from 2⁻⁴⁰ down, in any number |
| random, like all others | from 2⁻⁴⁸ to 2⁻⁶³, up to a quarter of all |
| a few of any form | from 2⁻⁴⁸, where it was 2⁻⁵¹; rows without a load as before |

A faint column among only two other tractions is now seen too. A lone load explains its row if it is tiny itself. The stand-ins read `FARSOLVE_ENTRY_ERROR`.

**No verdict serves the rest.** Multiply some columns of a regular A by s. That is a sound system with those unknowns in units of s. It is also the singular one whose coefficient for them is zero, and came out as s.
The bits are equal. For s = 2·10⁻¹⁴ and many columns that fall off, the first is `thin-walled` in SI units, and from 10⁻¹² on it is any steel part. Refusing the second refuses the models that the service is for, so we solve both.
Likewise an unknown in units of 10⁻¹⁶, or an unloaded equation in those, is cos 90° times an ordinary one. There we refuse.

**Tests.** `FaintNumbers`, and `test_a_program_can_vouch_for_its_numbers`. `test_noise_that_has_the_form_of_the_other_columns_holds_nothing` is expected to fail. The rates are in [2653](2653-rounded-frames.md).

**Cost.** One pass of six columns for a matrix with columns under 10⁻¹², unless the fine copy shows that they fall off. A certificate spares later solves that. For such rows, one in each solve whose loads do not explain them. It was not timed.
