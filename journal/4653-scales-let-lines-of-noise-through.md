# Any scales let lines of noise through

**Found by** an independent test of the verdict's options.
**How it showed.** With scales of 1 and 2, a row of 6·10⁻¹⁷ in place of zeros decided x, with no warning.
**Cause.** With stated scales, rows were not looked at. Columns had the same kind of gap, found by reading: scales that are widely spread blur the sizes by which a faint column stands out.
**Fix.** A stated scaling also keeps the exponents that there would be without it. Lines that are suspects in those stay suspects, unless the scales bring them within 2²⁰ of the largest others.
A row is also explained if its own unknown is as large as the row is small, since a force is in the reciprocal unit of its displacement.
**Test.** `StatedScales.ThatExplainNothingLetNoLineOfNoiseThrough`, `StatedScales.ExplainAnUnloadedRowThatIsInTheReciprocalUnitOfItsUnknown`.
**Cost.** One more pass over A for a job with scales. Low-rank factors that the release before has made keep its scales, without those exponents, so their rows are looked at in the stated sizes, unless those span over 2²⁰. An independent check showed that the first version did not look at all (`StatedScales.OfAnEarlierReleaseLetNoRowOfNoiseThrough`).
