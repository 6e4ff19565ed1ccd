# Added workers outvoted a return to copies

**Found by** reading ([1800](1800-a-second-upgrade-went-by-the-first.md)).

**How it showed.** With the voters lost too, the history that had been left won by the number of its workers.

**Cause.** Only the count decided.

**Fix.** A history loses if members of it have gone on in another, in which they are a majority. A root records the bookmark that its upgrade began from, so a disk of format 2 that has gone on is told from one that is only old, and stays out for an import.

**Left.** If the added workers start alone, nothing can tell them.

**Tests.** `LostKnowledge.WorkersFromBeforeAReturn*`, `Founding.OfASecondUpgradeWithoutTheVoters*`.

**Cost.** One more call for each history that answers.
