# Access that was ended outlived an import

**Found by** an independent check of `recover`, and in [1110](1110-are-the-replaced-tests-as-strict.md).

**How it showed.** After a forced recovery and an import, a former reader still fetched x. A newcomer with a removed user's name got that user's jobs.

**Cause.** An import ignored the records of shares, and the names of removed users.

**Fix.** The last record of a job's shares in each generation is kept, marked so that it never counts. So an import can find where the two sides parted, and ends just the shares that its workers ended since. It writes the outcome before it succeeds.
Taking only the readers that both sides have was simpler, but would drop shares that were confirmed after the recovery. The first version kept those records unmarked, and a forced recovery that lost only the latest would have gone by them.

A removal that the imported workers know is completed, and the name is spent. If the name has a new token by then, that user stays, and the imported jobs under it become the first admin's.

**No fix is possible** for the time between `recover --force` and the import. Take two runs that differ only in a revocation, made while the surviving workers were down. Their surviving disks are the same, bit for bit.
So the recovery revives that token in one run, or ends every token and share in both, the admin's too.

**Tests.** `AnImport.EndsTheSharesThatItsWorkersEndedAndNoOthers`, `AnImport.GivesNoJobOfARemovedUserToWhoeverHasOrTakesTheName`.

**Cost.** One small block for each generation in which a job's shares changed.
