# A product lost its small terms

**Found by** an independent test of `multiply`.
**How it showed.** With X from 10⁻²⁵⁰ to 10²⁵⁰, entries of A·X were zeros. So was an entry of 10⁻²⁹⁵ in a row with a penalty of 10³⁰. With A near 10²⁰⁰ and transposed scales, the product never came.
**Cause.** It was put together from the gate's products, which are in the solver's scales, with one unit for each column of X. Terms underflowed or overflowed in those.
**Fix.** It is formed in no scales: X goes as it is, and the readers use exponents of zero. Only the column that checks the others has weights.
*Cutting X into bands of sizes* would need no new request. But an entry that underflows in R·A is lost whatever X is.
**Test.** `PlainProduct.IsAsAccurateAsAPlainLoopWhateverTheSizesOfItsTerms`, `test_no_term_is_lost_beside_a_huge_one`.
**Cost.** A sum that overflows on its way is now refused as too large, as it is infinite in a plain loop. An entry whose terms add up to over 10³⁰⁷ is not checked. The speed was not measured.
A worker of the release before refuses the new request. The product then comes from the scaled one, as it did, and has the bug until that worker is upgraded.
