# An element's error passed for a smooth field

**Found by** an independent test of the core, which read the change of [4400](4400-neighbours-and-coordinates-in-any-order.md).
**How it showed.** A floating plate whose elements' moduli were rounded before assembly got an x, often with no warning.
**Cause.** Sums counted as a field, and no noise, if more neighbours had like ones than chance gives: about a third. The nodes of one element share its error.
**Fix.** It takes three pairs in four again, as before 4400. The lower limit stays for the kind that it was made for: full lines, whose sums are tiny on one side only, as those of boundary elements on contact springs are.
*Setting aside each line's largest entries,* to see whether the sum is still tiny, failed: a contact spring is in hundreds of a row's entries, and all six shuffled models were refused.
**Measured** with `solve --here`, six draws each: plates of 9, 16 and 36 nodes an element, in 4 and 8 digits, got an x in 29 of 36 draws, and now in none. `contact-springs` at n = 1,200, shuffled independently, is solved in the same five of six.
**Test.** `NumbersWithAllTheirDigits.DoNotHoldAPlateWhoseElementsWereRoundedBeforeTheirAssembly`.
**Cost.** None was seen in the unit tests' sound systems.
