# False factors were believed

**Found by** two independent tests of coded uploads.

**How it showed.** One tile of zeros carried factors of rank 1, and stated that they were within 2⁻¹²⁷ of it. A floating body was solved, with a motion that its sender chose. A matrix of condition 3 failed five attempts.

**Cause.** Near passes and the compression take a tile's factors for its numbers if its stated error is small. Nothing checked that. The one random vector that guarded the verdict has a seed that the sender knows.

**Fix.** The worker that decodes a slab on arrival measures each leaf's error, with the encoder's own code, and refuses a slab that states less.

That is not quite enough. The prediction is one chain of roundings, in which two huge terms that cancel can swallow a third. A product takes the terms in another order, and would see it. So the terms may not add up to over 2¹⁶ times the leaf's largest number, unless the stated error covers their rounding.

An independent test of this fix found a third way. Near passes take a line whose factors are all zero for zeros, and ignore its scale. Under a scale of 100, a true error of 2⁻⁴⁰ hid real entries, and a floating body was solved. Such a line must now be zeros. At the smallest scale an honest encoder can leave entries there, so near passes count that line's error instead.

**Tests.** `CodecFormat.ACheckRefusesAnEntryThatZeroFactorsHideUnderALargeScale`, `CodecFormat.ACheckPassesWhatTheEncoderStatesAndNothingSmaller` and `…ACheckRefusesTermsThatCancelAndSwallowAnother`.

**Cost.** All 26 compressible examples at n = 3,000, about 950 tiles, a third of them polished. None was refused. One run on a 2.8 GHz Xeon at a load of 110, in CPU-seconds for a GB:

| | decode | decode and check |
|---|---|---|
| `dam` | 1.04 | 1.16 |
| `bridge` | 0.83 | 0.86 |
| `pile` | 0.30 | 0.31 |
| `helmholtz` | 2.24 | 2.27 |
| all 26 | | up to 12% more |

**Left.** Slabs that an earlier program took, or that came from a backup, are unchecked. The largest number is taken in the sender's own scales, so a sender who makes those very uneven can still hide a term. A format could state the error with the terms' rounding in it.
