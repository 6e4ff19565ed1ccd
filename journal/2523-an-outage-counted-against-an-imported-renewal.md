# An outage counted against an imported renewal

**Found by** reading the fix of [2511](2511-an-outage-counted-against-imported-pins.md).

**How it showed.** A pin was renewed while the later survivors were down. After a long outage and an import, the renewal had run out.

**Cause.** Only the pins of jobs that the cluster did not list were lengthened.

**Fix.** A pin that the imported workers changed after the two sides parted is lengthened before the two are compared. So is that of a listed job whose ending only they knew.

**Test.** `LostKnowledge.AnOutageDoesNotCountAgainstARenewal*`. The second case has none.

**Cost.** None.
